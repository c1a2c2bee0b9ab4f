package io.bumpless.engine;

import io.bumpless.engine.memory.SequentialFill;
import io.bumpless.engine.state.SnapshotHeader;
import io.bumpless.engine.state.StoredTable;
import java.lang.foreign.MemorySegment;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Fills a new state from a snapshot that arrives in parts of any size. */
final class RestoredStateBuilder extends StateBuilder {
  private static final int MAX_COPY_BYTES = 64 << 10;

  private byte[] header = new byte[SnapshotHeader.PREFIX_BYTES];
  private int nextTableIndex;
  private SequentialFill tableFill = new SequentialFill(MemorySegment.NULL);

  RestoredStateBuilder(long snapshotBytes) {
    super(snapshotBytes);
  }

  @Override
  public void write(ByteBuffer bytes) {
    if (!tryAddReference()) {
      return;
    }
    try {
      if (bytes.remaining() > getTotalBytes() - getCompletedBytes()) {
        throw new IllegalArgumentException("it is longer than " + getTotalBytes() + " bytes");
      }
      while (bytes.hasRemaining()) {
        addCompletedBytes(isAllocated() ? writeRecords(bytes) : writeHeader(bytes));
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException e) {
      throw new ComponentException("invalid state snapshot: " + e.getMessage(), e);
    } finally {
      dropReference();
    }
  }

  private int writeHeader(ByteBuffer bytes) {
    int offset = (int) getCompletedBytes();
    int sizeBytes = Math.min(bytes.remaining(), header.length - offset);
    bytes.get(header, offset, sizeBytes);
    if (offset + sizeBytes == SnapshotHeader.PREFIX_BYTES) {
      int headerBytes = SnapshotHeader.decodeSize(header);
      if (headerBytes > getTotalBytes()) {
        throw new IllegalArgumentException(
            "it is incomplete: the header size %d exceeds its %d bytes"
                .formatted(headerBytes, getTotalBytes()));
      }
      header = Arrays.copyOf(header, headerBytes);
    } else if (offset + sizeBytes == header.length) {
      SnapshotHeader decoded = SnapshotHeader.decode(header);
      long describedBytes = header.length + decoded.getBodyBytes();
      if (describedBytes != getTotalBytes()) {
        throw new IllegalArgumentException(
            "it has " + getTotalBytes() + " bytes, and its header describes " + describedBytes);
      }
      allocateTables(decoded);
    }
    return sizeBytes;
  }

  private int writeRecords(ByteBuffer bytes) {
    if (tableFill.getRemainingBytes() == 0) {
      StoredTable table = getTable(nextTableIndex++);
      tableFill =
          new SequentialFill(table.getNativeWords().getSegment().asSlice(0, table.getSizeBytes()));
    }
    int availableBytes = Math.min(bytes.remaining(), MAX_COPY_BYTES);
    int sizeBytes = (int) Math.min(availableBytes, tableFill.getRemainingBytes());
    tableFill.appendBytes(MemorySegment.ofBuffer(bytes).asSlice(0, sizeBytes));
    bytes.position(bytes.position() + sizeBytes);
    return sizeBytes;
  }
}

package io.bumpless.engine;

import io.bumpless.engine.state.FrozenTable;
import io.bumpless.engine.state.FrozenTables;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a {@link State} as of its opening: a {@link SnapshotHeader}, then the records. Equal
 * states have equal bytes. Any thread may read it while steps go on. The files and transfers that
 * carry a snapshot add the checksums of its records.
 */
public final class Snapshot implements AutoCloseable {
  /** A copy cannot be interrupted by a safepoint, so it must be short. */
  private static final int MAX_COPY_BYTES = 256 << 10;

  /** The header, and also the records if there are no {@link #tables}. */
  private final byte[] prefix;

  private final @Nullable FrozenTables tables;

  /** The offset of each frozen table, then the size of the snapshot. */
  private final long[] offsets;

  private volatile boolean isClosed;

  Snapshot(byte[] prefix, @Nullable FrozenTables tables) {
    this.prefix = prefix;
    this.tables = tables;
    offsets = new long[tables == null ? 1 : tables.getLayout().getTables().size() + 1];
    offsets[0] = prefix.length;
    for (int i = 1; i < offsets.length; i++) {
      offsets[i] = offsets[i - 1] + getTable(i - 1).getSizeBytes();
    }
  }

  public long getSizeBytes() {
    return offsets[offsets.length - 1];
  }

  /** Returns the snapshot header. The snapshot must have been opened with a policy. */
  public byte[] getHeader() {
    Objects.requireNonNull(tables);
    return prefix;
  }

  /** Returns the size of each table. The snapshot must have been opened with a policy. */
  public long[] getTableSizes() {
    return Objects.requireNonNull(tables).getTableSizes();
  }

  /** Returns the memory that preserves overwritten data. Call it from the stepping thread. */
  public long getExtraBytes() {
    return tables == null ? 0 : tables.getExtraBytes();
  }

  /**
   * Copies the bytes at {@code offset} until {@code target} is full or the snapshot ends.
   *
   * @return the count of bytes, or -1 if the snapshot is closed
   */
  public int read(long offset, ByteBuffer target) {
    Objects.checkIndex(offset, getSizeBytes() + 1);
    if (tables == null ? isClosed : !tables.tryAddReference()) {
      return -1;
    }
    try {
      long end = Math.min(getSizeBytes(), offset + target.remaining());
      if (offset < prefix.length) {
        target.put(prefix, (int) offset, (int) (Math.min(end, prefix.length) - offset));
      }
      for (int i = 0; i < offsets.length - 1; i++) {
        long tableEnd = Math.min(end, offsets[i + 1]);
        for (long start = Math.max(offset, offsets[i]); start < tableEnd; start += MAX_COPY_BYTES) {
          int sizeBytes = (int) Math.min(tableEnd - start, MAX_COPY_BYTES);
          MemorySegment part = MemorySegment.ofBuffer(target).asSlice(0, sizeBytes);
          getTable(i).read(start - offsets[i], part);
          target.position(target.position() + sizeBytes);
        }
      }
      return (int) (end - offset);
    } finally {
      if (tables != null) {
        tables.dropReference();
      }
    }
  }

  /** Promises that no read below {@code offset} runs now or later, which saves memory. */
  public void release(long offset) {
    for (int i = 0; i < offsets.length - 1 && offsets[i] < offset; i++) {
      getTable(i).release(offset - offsets[i]);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    if (tables != null) {
      tables.close();
    }
  }

  FrozenTable getTable(int tableIndex) {
    return Objects.requireNonNull(tables).getTable(tableIndex);
  }
}

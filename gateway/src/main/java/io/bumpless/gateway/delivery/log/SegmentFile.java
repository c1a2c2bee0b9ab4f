package io.bumpless.gateway.delivery.log;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the result log: a header, checksummed blocks and, once the file is complete, a
 * checksummed index followed by its position. A complete file is never written again.
 */
final class SegmentFile implements Closeable {
  static final int FORMAT_VERSION = 1;

  /** Where a block is, and which ticks it holds. */
  record BlockLocation(
      int groupId, long firstTick, long endTick, boolean isVacant, long position) {}

  record Index(List<BlockLocation> locations) {}

  private static final Codec<ResultBlock> BLOCK_CODEC = Codec.of(ResultBlock.class);
  private static final Codec<Index> INDEX_CODEC = Codec.of(Index.class);
  private static final byte HEADER_RECORD = 'R';
  private static final byte BLOCK_RECORD = 'B';
  private static final byte INDEX_RECORD = 'I';

  /** A record's checksum, then what it covers: the kind, the payload length and the payload. */
  private static final int PREFIX_BYTES = 2 * Integer.BYTES + 1;

  private final String name;
  private final StorageFile file;
  private long sizeBytes;

  SegmentFile(Storage storage, String name) throws IOException {
    this.name = name;
    this.file = storage.open(name, Storage.AccessPattern.RANDOM);
    this.sizeBytes = file.getSize();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void appendHeader() throws IOException {
    appendRecord(HEADER_RECORD, ByteBuffer.allocate(Integer.BYTES).putInt(FORMAT_VERSION).array());
  }

  /** Returns false if the header is torn or corrupt, and throws if it has another version. */
  boolean checkHeader() throws IOException {
    byte[] header = readRecord(HEADER_RECORD, 0);
    if (header == null) {
      return false;
    }
    int version = ByteBuffer.wrap(header).getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d; this build reads version %d"
              .formatted(name, version, FORMAT_VERSION));
    }
    return true;
  }

  BlockLocation appendBlock(ResultBlock block) throws IOException {
    BlockLocation location = locateBlock(block, sizeBytes);
    appendRecord(BLOCK_RECORD, BLOCK_CODEC.encode(block));
    return location;
  }

  /** Syncs the blocks, and only then writes the index that vouches for them. */
  void appendIndex(List<BlockLocation> locations) throws IOException {
    file.sync();
    long position = sizeBytes;
    appendRecord(INDEX_RECORD, INDEX_CODEC.encode(new Index(locations)));
    appendBytes(ByteBuffer.allocate(Long.BYTES).putLong(0, position));
    file.sync();
  }

  /** Returns null if the block is corrupt. */
  @Nullable ResultBlock readBlock(BlockLocation location) throws IOException {
    byte[] bytes = readRecord(BLOCK_RECORD, location.position());
    return bytes == null ? null : BLOCK_CODEC.decode(bytes);
  }

  /** Returns null if the file has no intact index. */
  @Nullable List<BlockLocation> readIndex() throws IOException {
    if (sizeBytes < Long.BYTES) {
      return null;
    }
    byte[] bytes =
        readRecord(INDEX_RECORD, readBytes(sizeBytes - Long.BYTES, Long.BYTES).getLong());
    return bytes == null ? null : INDEX_CODEC.decode(bytes).locations();
  }

  /** Returns the blocks before the first torn or corrupt one. */
  List<BlockLocation> scanBlocks() throws IOException {
    List<BlockLocation> locations = new ArrayList<>();
    long position = PREFIX_BYTES + Integer.BYTES;
    byte[] bytes;
    while ((bytes = readRecord(BLOCK_RECORD, position)) != null) {
      locations.add(locateBlock(BLOCK_CODEC.decode(bytes), position));
      position += PREFIX_BYTES + bytes.length;
    }
    return locations;
  }

  void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static BlockLocation locateBlock(ResultBlock block, long position) {
    return new BlockLocation(
        block.groupId(), block.firstTick(), block.endTick(), block.isVacant(), position);
  }

  private static int computeChecksum(ByteBuffer record) {
    CRC32C crc = new CRC32C();
    crc.update(record.array(), Integer.BYTES, record.capacity() - Integer.BYTES);
    return (int) crc.getValue();
  }

  private void appendRecord(byte kind, byte[] payload) throws IOException {
    ByteBuffer record = ByteBuffer.allocate(PREFIX_BYTES + payload.length);
    record.putInt(0).put(kind).putInt(payload.length).put(payload);
    appendBytes(record.putInt(0, computeChecksum(record)).flip());
  }

  private void appendBytes(ByteBuffer bytes) throws IOException {
    int length = bytes.remaining();
    file.write(sizeBytes, bytes);
    sizeBytes += length;
  }

  private byte @Nullable [] readRecord(byte kind, long position) throws IOException {
    if (position < 0 || position > sizeBytes - PREFIX_BYTES) {
      return null;
    }
    ByteBuffer prefix = readBytes(position, PREFIX_BYTES);
    int checksum = prefix.getInt();
    boolean hasKind = prefix.get() == kind;
    int length = prefix.getInt();
    if (!hasKind || length < 0 || length > sizeBytes - position - PREFIX_BYTES) {
      return null;
    }
    ByteBuffer record = readBytes(position, PREFIX_BYTES + length);
    return computeChecksum(record) == checksum
        ? Arrays.copyOfRange(record.array(), PREFIX_BYTES, record.capacity())
        : null;
  }

  private ByteBuffer readBytes(long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    file.read(position, bytes);
    return bytes.flip();
  }
}

package io.bumpless.gateway.delivery.log;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.storage.ChecksummedFrame;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One file of the result log. Its checksummed frames are the format version, blocks and, once the
 * file is complete, an index followed by its position. A complete file is never written again.
 */
final class SegmentFile implements Closeable {
  static final int FORMAT_VERSION = FormatVersions.RESULT_LOG;

  /** Where a block is, and which ticks it holds. */
  record BlockLocation(
      int groupId, long firstTick, long endTick, boolean isInactive, long position) {}

  private sealed interface Content {}

  private record Block(ResultBlock block) implements Content {}

  private record Index(List<BlockLocation> locations) implements Content {}

  private final String name;
  private final StorageFile file;
  private long sizeBytes;

  // Reused for each written frame.
  private final ByteSink sink = new ByteSink();
  private ByteBuffer frameBuffer = ByteBuffer.allocate(0);

  /** The codec of the version in the header. */
  private Codec<Content> codec = Codec.of(Content.class, FORMAT_VERSION);

  SegmentFile(Storage storage, String name) throws IOException {
    this.name = name;
    this.file = storage.open(name, Storage.AccessPattern.RANDOM);
    this.sizeBytes = file.getSize();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void appendHeader() throws IOException {
    appendFrame(ByteBuffer.allocate(Integer.BYTES).putInt(0, FORMAT_VERSION));
  }

  /**
   * Adopts the file's version. Returns false if the header is torn or corrupt, and throws if it has
   * a newer version.
   */
  boolean readHeader() throws IOException {
    ByteBuffer header = readFrame(0);
    if (header != null) {
      codec =
          Codec.of(
              Content.class, ChecksummedFrame.checkVersion(name, header.getInt(), FORMAT_VERSION));
    }
    return header != null;
  }

  BlockLocation appendBlock(ResultBlock block) throws IOException {
    BlockLocation location = locateBlock(block, sizeBytes);
    appendContent(new Block(block));
    return location;
  }

  /** Syncs the blocks first, so that an intact index never lists a torn block. */
  void appendIndex(List<BlockLocation> locations) throws IOException {
    file.sync();
    long position = sizeBytes;
    appendContent(new Index(locations));
    appendBytes(ByteBuffer.allocate(Long.BYTES).putLong(0, position));
    file.sync();
  }

  /** Returns null if the block is corrupt. */
  @Nullable ResultBlock readBlock(BlockLocation location) throws IOException {
    return decodeFrame(readFrame(location.position())) instanceof Block(var block) ? block : null;
  }

  /** Returns null if the file has no intact index. */
  @Nullable List<BlockLocation> readIndex() throws IOException {
    if (sizeBytes < Long.BYTES) {
      return null;
    }
    ByteBuffer trailer = ByteBuffer.allocate(Long.BYTES);
    file.read(sizeBytes - Long.BYTES, trailer);
    long position = trailer.getLong(0);
    boolean isInFile = position > 0 && position < sizeBytes;
    return isInFile && decodeFrame(readFrame(position)) instanceof Index(var locations)
        ? locations
        : null;
  }

  /** Returns the blocks before the first torn or corrupt one. */
  List<BlockLocation> scanBlocks() throws IOException {
    List<BlockLocation> locations = new ArrayList<>();
    long position = ChecksummedFrame.HEADER_BYTES + Integer.BYTES;
    ByteBuffer frame = readFrame(position);
    while (frame != null && decodeFrame(frame) instanceof Block(var block)) {
      locations.add(locateBlock(block, position));
      position += ChecksummedFrame.HEADER_BYTES + frame.limit();
      frame = readFrame(position);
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
        block.groupId(), block.firstTick(), block.endTick(), block.isInactive(), position);
  }

  private @Nullable Content decodeFrame(@Nullable ByteBuffer frame) {
    return frame == null ? null : codec.decode(frame);
  }

  private @Nullable ByteBuffer readFrame(long position) throws IOException {
    return ChecksummedFrame.read(file, position, sizeBytes);
  }

  private void appendContent(Content content) throws IOException {
    sink.clear();
    codec.encode(content, sink);
    appendFrame(sink.toByteBuffer());
  }

  private void appendFrame(ByteBuffer payload) throws IOException {
    int frameBytes = ChecksummedFrame.HEADER_BYTES + payload.remaining();
    if (frameBuffer.capacity() < frameBytes) {
      frameBuffer = ByteBuffer.allocate(frameBytes + frameBytes / 2);
    }
    ChecksummedFrame.put(payload, frameBuffer.clear());
    appendBytes(frameBuffer.flip());
  }

  private void appendBytes(ByteBuffer bytes) throws IOException {
    int length = bytes.remaining();
    file.write(sizeBytes, bytes);
    sizeBytes += length;
  }
}

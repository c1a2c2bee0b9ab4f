package io.bumpless.runtime.storage;

import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.storage.WriteAheadLog.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a {@link WriteAheadLog}. A position is a segment number in its high half and a file
 * offset in its low half. Each segment starts with a frame that holds the format version.
 */
final class LogSegments {
  static final int FIRST_OFFSET = ChecksummedFrame.HEADER_BYTES + Integer.BYTES;

  /**
   * Ends each write, and is overwritten by the next. So the last fsynced frame is not followed by
   * zeros alone, and a flipped bit in it differs from a torn write. No frame starts with this byte.
   */
  static final byte END_MARKER = (byte) 0xFF;

  private static final Logger LOGGER = LoggerFactory.getLogger(LogSegments.class);
  private static final int ZERO_BLOCK_BYTES = 256 * 1024;

  private final Storage storage;
  private final String prefix;
  private final int formatVersion;

  LogSegments(Storage storage, String name, int formatVersion) {
    this.storage = storage;
    this.prefix = name + "-";
    this.formatVersion = formatVersion;
  }

  static long toPosition(int segment, int offset) {
    return ((long) segment << 32) | offset;
  }

  static int toSegment(long position) {
    return (int) (position >>> 32);
  }

  List<Integer> list() throws IOException {
    return storage.list(prefix).stream()
        .map(name -> Integer.parseInt(name.substring(prefix.length())))
        .sorted()
        .toList();
  }

  StorageFile open(int segment) throws IOException {
    return storage.open(prefix + segment, Storage.AccessPattern.RANDOM);
  }

  void delete(int segment) throws IOException {
    storage.delete(getFileName(segment));
  }

  String getFileName(int segment) {
    return prefix + segment;
  }

  /**
   * Creates a segment full of zeros, so that syncing its entries updates no file system metadata.
   */
  void create(int segment, int sizeBytes) throws IOException {
    try (StorageFile file = open(segment)) {
      file.write(0, createHeader());
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(sizeBytes, ZERO_BLOCK_BYTES));
      for (int offset = FIRST_OFFSET; offset < sizeBytes; offset += zeros.capacity()) {
        file.write(offset, zeros.clear());
        file.sync();
      }
    }
  }

  /** Passes each entry before the first damaged or missing frame to {@code reader}. */
  @Nullable LogDamage scan(String name, int segment, ObjLongConsumer<Entry> reader)
      throws IOException {
    return scan(name, segment, 0, Integer.MAX_VALUE, /* mayGrow= */ false, reader);
  }

  /**
   * Scans the entries from the one at {@code firstOffset} until before {@code endOffset}, while the
   * log is open. What follows them in a segment may be an append in progress, and is no damage.
   */
  void scanRange(String name, int firstOffset, int endOffset, ObjLongConsumer<Entry> reader)
      throws IOException {
    scan(name, 0, firstOffset, endOffset, /* mayGrow= */ name.startsWith(prefix), reader);
  }

  private @Nullable LogDamage scan(
      String name,
      int segment,
      int firstOffset,
      int endOffset,
      boolean mayGrow,
      ObjLongConsumer<Entry> reader)
      throws IOException {
    try (StorageFile file = storage.open(name, Storage.AccessPattern.RANDOM)) {
      long fileSize = file.getSize();
      ByteBuffer header = ChecksummedFrame.read(file, 0, fileSize);
      if (header == null) {
        return findDamage(file, name, toPosition(segment, 0), formatVersion);
      }
      int version = ChecksummedFrame.checkVersion(name, header.getInt(), formatVersion);
      int offset = Math.max(firstOffset, FIRST_OFFSET);
      for (ByteBuffer entry; (entry = ChecksummedFrame.read(file, offset, fileSize)) != null; ) {
        long position = toPosition(segment, offset);
        offset += ChecksummedFrame.HEADER_BYTES + entry.remaining();
        reader.accept(new Entry(version, entry), position);
        if (offset >= endOffset) {
          return null;
        }
      }
      return mayGrow ? null : findDamage(file, name, toPosition(segment, offset), version);
    }
  }

  long writeFile(String name, List<byte[]> entries) throws IOException {
    int sizeBytes =
        FIRST_OFFSET
            + entries.stream()
                .mapToInt(entry -> ChecksummedFrame.HEADER_BYTES + entry.length)
                .sum();
    ByteBuffer frames = ByteBuffer.allocate(sizeBytes).put(createHeader());
    entries.forEach(entry -> ChecksummedFrame.put(ByteBuffer.wrap(entry), frames));
    storage.delete(name);
    try (StorageFile file = storage.open(name, Storage.AccessPattern.RANDOM)) {
      file.write(0, frames.flip());
      file.sync();
    }
    return sizeBytes;
  }

  private ByteBuffer createHeader() {
    ByteBuffer header = ByteBuffer.allocate(FIRST_OFFSET);
    ChecksummedFrame.put(ByteBuffer.allocate(Integer.BYTES).putInt(formatVersion).flip(), header);
    return header.flip();
  }

  /** An intact segment ends in zeros or at the end of its file, after any {@link #END_MARKER}. */
  private static @Nullable LogDamage findDamage(
      StorageFile file, String name, long endPosition, int version) throws IOException {
    int endOffset = (int) endPosition;
    ByteBuffer block = ByteBuffer.allocate(ZERO_BLOCK_BYTES / 16);
    ByteBuffer zeros = ByteBuffer.allocate(block.capacity());
    long fileSize = file.getSize();
    for (long offset = endOffset; offset < fileSize; offset += block.capacity()) {
      int length = (int) Math.min(block.capacity(), fileSize - offset);
      file.read(offset, block.clear().limit(length));
      if (offset == endOffset && block.get(0) == END_MARKER) {
        block.put(0, (byte) 0);
      }
      if (!block.flip().equals(zeros.limit(length))) {
        LOGGER.warn("Skipping {} from the torn or corrupt frame at offset={}", name, endOffset);
        ByteBuffer tail = ByteBuffer.allocate((int) (fileSize - endOffset));
        file.read(endOffset, tail);
        return LogDamage.inspectTail(name, endPosition, version, tail.flip());
      }
    }
    return null;
  }

  Entry read(long position) throws IOException {
    try (StorageFile file = open(toSegment(position))) {
      int offset = (int) position;
      ByteBuffer entry = ChecksummedFrame.read(file, offset, file.getSize());
      ByteBuffer header = ChecksummedFrame.read(file, 0, FIRST_OFFSET);
      if (header == null || entry == null) {
        throw new IOException(
            prefix
                + toSegment(position)
                + " is corrupt at offset "
                + (header == null ? 0 : offset));
      }
      return new Entry(header.getInt(), entry);
    }
  }
}

package io.bumpless.engine.state;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The header of an exported state file, which one snapshot follows. It holds a magic number, a
 * version, the fields below and its own CRC-32C, big-endian.
 *
 * @param tick the snapshot is the state after this tick
 * @param snapshotCrc32c the unsigned CRC-32C of the snapshot
 */
public record StateFile(long tick, long snapshotBytes, long snapshotCrc32c) {
  public static final int HEADER_BYTES = 32;

  private static final int MAGIC = 0x42535446; // "BSTF"
  private static final int VERSION = 1;

  public byte[] encodeHeader() {
    byte[] header = new byte[HEADER_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(header);
    buffer
        .putInt(MAGIC)
        .putInt(VERSION)
        .putLong(tick)
        .putLong(snapshotBytes)
        .putInt((int) snapshotCrc32c);
    buffer.putInt(computeChecksum(header));
    return header;
  }

  /**
   * Reads a whole file, and returns its header.
   *
   * @throws IllegalArgumentException if it is not an intact state file of this version
   */
  public static StateFile verifyFile(InputStream file) throws IOException {
    StateFile header = decodeHeader(file.readNBytes(HEADER_BYTES));
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[1 << 16];
    long snapshotBytes = 0;
    for (int length = file.read(buffer); length >= 0; length = file.read(buffer)) {
      checksum.update(buffer, 0, length);
      snapshotBytes += length;
    }
    if (snapshotBytes != header.snapshotBytes()) {
      throw new IllegalArgumentException(
          "the snapshot has %d bytes; expected %d"
              .formatted(snapshotBytes, header.snapshotBytes()));
    }
    if (checksum.getValue() != header.snapshotCrc32c()) {
      throw new IllegalArgumentException(
          "the snapshot is corrupt: it has crc32c=%d; expected %d"
              .formatted(checksum.getValue(), header.snapshotCrc32c()));
    }
    return header;
  }

  private static StateFile decodeHeader(byte[] header) {
    ByteBuffer buffer = ByteBuffer.wrap(header);
    if (header.length < HEADER_BYTES || buffer.getInt() != MAGIC) {
      throw new IllegalArgumentException("it is not a state file");
    }
    int version = buffer.getInt();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "it has format version " + version + "; this release reads version " + VERSION);
    }
    StateFile decoded =
        new StateFile(buffer.getLong(), buffer.getLong(), Integer.toUnsignedLong(buffer.getInt()));
    if (buffer.getInt() != computeChecksum(header)) {
      throw new IllegalArgumentException("the header checksum is wrong");
    }
    return decoded;
  }

  /** Returns the CRC-32C of {@code header} without its last field, which holds that checksum. */
  private static int computeChecksum(byte[] header) {
    CRC32C checksum = new CRC32C();
    checksum.update(header, 0, header.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}

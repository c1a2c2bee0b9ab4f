package io.bumpless.worker.snapshot;

import java.util.zip.CRC32C;

/** The checksum of snapshot data, on disk and in transit. */
final class Checksums {
  private Checksums() {}

  static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  static int computeCrc32c(byte[] bytes) {
    return computeCrc32c(bytes, 0, bytes.length);
  }
}

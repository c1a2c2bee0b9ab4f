package io.bumpless.worker.snapshot;

import static io.bumpless.worker.snapshot.ReadableSnapshot.BLOCK_BYTES;

import java.util.zip.CRC32C;

/** The checksum of snapshot data, on disk and in transit. */
final class Checksums {
  private Checksums() {}

  static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** Returns the CRC-32C of each block in that range. Only the last block may be partial. */
  static int[] computeBlockChecksums(byte[] bytes, int offset, int length) {
    int[] checksums = new int[Math.ceilDiv(length, BLOCK_BYTES)];
    for (int index = 0; index < checksums.length; index++) {
      int start = index * BLOCK_BYTES;
      checksums[index] =
          computeCrc32c(bytes, offset + start, Math.min(BLOCK_BYTES, length - start));
    }
    return checksums;
  }
}

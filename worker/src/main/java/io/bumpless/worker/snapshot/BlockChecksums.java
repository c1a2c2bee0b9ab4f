package io.bumpless.worker.snapshot;

import static io.bumpless.worker.snapshot.ReadableSnapshot.BLOCK_BYTES;

import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The CRC-32C of each block of a snapshot, which follows a change without reading the block.
 *
 * <p>A CRC is linear. Replacing some bytes adds the difference between their old and new CRC,
 * multiplied by x^(8n) in the field of the CRC, where n bytes of the block follow them.
 */
final class BlockChecksums {
  /** Polynomials are reflected: the highest bit is the coefficient of x^0. */
  private static final int POLYNOMIAL = 0x82F63B78;

  private static final int[] FACTORS_BY_DISTANCE = computeFactors();

  private final CRC32C crc = new CRC32C();
  private final long snapshotBytes;
  private final int[] checksums;

  /** Starts from the checksums of an earlier snapshot, whose size may differ. */
  BlockChecksums(int[] earlierChecksums, long snapshotBytes) {
    this.snapshotBytes = snapshotBytes;
    checksums = Arrays.copyOf(earlierChecksums, (int) Math.ceilDiv(snapshotBytes, BLOCK_BYTES));
  }

  int[] getValues() {
    return checksums;
  }

  /** Follows a change of {@code length} bytes, which both arrays hold from {@code start} on. */
  void applyChange(long startOffset, byte[] oldBytes, byte[] newBytes, int start, int length) {
    for (int appliedBytes = 0; appliedBytes < length; ) {
      long offset = startOffset + appliedBytes;
      int blockIndex = (int) (offset / BLOCK_BYTES);
      int remainingBytes =
          (int) (Math.min((blockIndex + 1L) * BLOCK_BYTES, snapshotBytes) - offset);
      int partBytes = Math.min(length - appliedBytes, remainingBytes);
      int difference =
          computeCrc(oldBytes, start + appliedBytes, partBytes)
              ^ computeCrc(newBytes, start + appliedBytes, partBytes);
      checksums[blockIndex] ^=
          multiply(difference, FACTORS_BY_DISTANCE[remainingBytes - partBytes]);
      appliedBytes += partBytes;
    }
  }

  /** Computes the checksum of a block from its first {@code length} bytes, which are all of it. */
  void setBlock(int blockIndex, byte[] block, int length) {
    checksums[blockIndex] = computeCrc(block, 0, length);
  }

  /** Allocates nothing, because it runs twice for each written word. */
  private int computeCrc(byte[] bytes, int start, int length) {
    crc.reset();
    crc.update(bytes, start, length);
    return (int) crc.getValue();
  }

  private static int multiply(int first, int second) {
    int product = 0;
    int shifted = second;
    for (int bits = first; bits != 0; bits <<= 1) {
      product ^= shifted & (bits >> (Integer.SIZE - 1));
      shifted = multiplyByX(shifted);
    }
    return product;
  }

  private static int multiplyByX(int value) {
    return (value >>> 1) ^ (POLYNOMIAL & -(value & 1));
  }

  private static int[] computeFactors() {
    int[] factors = new int[BLOCK_BYTES];
    int factor = Integer.MIN_VALUE;
    for (int distance = 0; distance < factors.length; distance++) {
      factors[distance] = factor;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        factor = multiplyByX(factor);
      }
    }
    return factors;
  }
}

package io.bumpless.worker.snapshot;

import java.util.Arrays;

/**
 * Describes a snapshot that is stored as its difference from an earlier one, its parent.
 *
 * <p>A snapshot consists of sections: its header, and then each table. A section keeps its bytes
 * when an earlier one changes its size. The stored data is a sequence of pages of one block each,
 * and a page is a sequence of patches in ascending order. A patch starts with a big-endian word,
 * which has its offset in the snapshot in the upper 48 bits and its length in the others. Zeros
 * fill a page.
 *
 * @param digest that of the whole snapshot
 * @param pageOffsets the offset in the snapshot of the first patch of each page
 */
public record Delta(
    long parentTick,
    int parentDigest,
    int digest,
    long[] parentSectionSizes,
    long[] sectionSizes,
    long[] pageOffsets) {
  static final int PATCH_HEADER_BYTES = Long.BYTES;
  private static final int LENGTH_BITS = 16;

  long getSnapshotBytes() {
    return Arrays.stream(sectionSizes).sum();
  }

  /** Returns the offset of each section in a snapshot, and then the size of that snapshot. */
  static long[] computeOffsets(long[] sectionSizes) {
    long[] offsets = new long[sectionSizes.length + 1];
    for (int section = 0; section < sectionSizes.length; section++) {
      offsets[section + 1] = offsets[section] + sectionSizes[section];
    }
    return offsets;
  }

  static long encodePatchHeader(long offset, int length) {
    return (offset << LENGTH_BITS) | length;
  }

  static long decodeOffset(long patchHeader) {
    return patchHeader >>> LENGTH_BITS;
  }

  static int decodeLength(long patchHeader) {
    return (int) (patchHeader & ((1 << LENGTH_BITS) - 1));
  }
}

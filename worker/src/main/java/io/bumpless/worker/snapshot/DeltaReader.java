package io.bumpless.worker.snapshot;

import static io.bumpless.worker.snapshot.Delta.PATCH_HEADER_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Applies the patches of one {@link Delta}. Ascending reads visit each patch once. */
final class DeltaReader {
  private final BlockReader pages;
  private final long[] pageOffsets;
  private final long[] sectionOffsets;

  // No patch before this position ends after the previous read.
  private int pageIndex;
  private int patchPosition;
  private long previousEndOffset;

  DeltaReader(ReadableSnapshot storedPages, Delta delta) {
    pages = new BlockReader(storedPages);
    pageOffsets = delta.pageOffsets();
    sectionOffsets = Delta.computeOffsets(delta.sectionSizes());
  }

  /**
   * Overwrites the parts of {@code target} that this delta has changed in a range of {@code
   * section}. Returns false if a page is corrupt.
   */
  boolean applyPatches(int section, long sectionOffset, byte[] target, int targetOffset, int length)
      throws IOException {
    long startOffset = sectionOffsets[section] + sectionOffset;
    long endOffset = Math.min(startOffset + length, sectionOffsets[section + 1]);
    if (startOffset >= endOffset) {
      return true;
    }
    seekPage(startOffset);
    previousEndOffset = endOffset;
    while (true) {
      ByteBuffer page = pages.readBlock((long) pageIndex * ReadableSnapshot.BLOCK_BYTES);
      if (page == null) {
        return false;
      }
      applyPage(page, startOffset, endOffset, target, targetOffset);
      if (pageIndex + 1 == pageOffsets.length || pageOffsets[pageIndex + 1] >= endOffset) {
        return true;
      }
      pageIndex++;
      patchPosition = 0;
    }
  }

  private void seekPage(long startOffset) {
    if (startOffset != previousEndOffset) {
      int position = Arrays.binarySearch(pageOffsets, startOffset);
      pageIndex = position >= 0 ? position : Math.max(0, -position - 2);
      patchPosition = 0;
    }
  }

  private void applyPage(
      ByteBuffer page, long startOffset, long endOffset, byte[] target, int targetOffset) {
    while (patchPosition + PATCH_HEADER_BYTES < page.limit()) {
      long header = page.getLong(patchPosition);
      long patchOffset = Delta.decodeOffset(header);
      int patchBytes = Delta.decodeLength(header);
      long firstOffset = Math.max(patchOffset, startOffset);
      long overlapBytes = Math.min(patchOffset + patchBytes, endOffset) - firstOffset;
      if (overlapBytes > 0) {
        page.get(
            patchPosition + PATCH_HEADER_BYTES + (int) (firstOffset - patchOffset),
            target,
            targetOffset + (int) (firstOffset - startOffset),
            (int) overlapBytes);
      }
      if (patchOffset + patchBytes > endOffset) {
        return;
      }
      patchPosition += PATCH_HEADER_BYTES + patchBytes;
    }
  }
}

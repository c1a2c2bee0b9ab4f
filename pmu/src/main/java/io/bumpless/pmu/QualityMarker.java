package io.bumpless.pmu;

import java.util.List;

/**
 * A number near 1e-300 whose bits give a range of a payload's values their quality. An aggregator
 * takes any row of doubles, and could otherwise not know that it is a PMU's, or where each PMU's
 * values start. Unlike a NaN, it keeps its bits when a component copies it as a double.
 */
record QualityMarker(int quality, int startIndex, int endIndex) {
  /** The quality of the range that holds a tick's earlier frames. */
  static final int EARLIER_FRAMES = 8;

  private static final long PREFIX = 0x01AB5L << 44;
  private static final int INDEX_BITS = 20;

  /** Extends the last of {@code markers} instead, if it is adjacent and has the same quality. */
  void appendTo(List<QualityMarker> markers) {
    boolean isExtension =
        !markers.isEmpty()
            && markers.getLast().endIndex == startIndex
            && markers.getLast().quality == quality;
    markers.add(
        isExtension ? new QualityMarker(quality, markers.removeLast().startIndex, endIndex) : this);
  }

  long encodeBits() {
    return PREFIX | (long) quality << (2 * INDEX_BITS) | (long) startIndex << INDEX_BITS | endIndex;
  }
}

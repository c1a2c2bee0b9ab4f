package io.bumpless.components.phasor;

import io.bumpless.sdk.ReadableBytes;

/**
 * Reads the markers at the end of a sensor row that give a range of its columns a quality. The PMU
 * adapter appends them, so its flags count without a parameter. See docs/pmu.md for the format.
 */
final class QualityMarkers {
  private static final long PREFIX = 0x01AB5;
  private static final int INDEX_BITS = 20;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int QUALITY_SHIFT = 2 * INDEX_BITS;
  private static final int PREFIX_SHIFT = QUALITY_SHIFT + 4;

  private QualityMarkers() {}

  static int readQuality(ReadableBytes row, int column) {
    for (int index = row.getSizeBytes() / Long.BYTES - 1; index >= 0; index--) {
      long word = row.getLong(index * Long.BYTES);
      if (!isMarker(word, index)) {
        break;
      }
      if (column >= ((word >>> INDEX_BITS) & INDEX_MASK) && column < (word & INDEX_MASK)) {
        return (int) (word >>> QUALITY_SHIFT) & Quality.SENSOR_MASK;
      }
    }
    return Quality.GOOD;
  }

  /** A value that decays to zero can have the prefix, but then its range is not within the row. */
  static boolean isMarker(long word, int column) {
    return word >>> PREFIX_SHIFT == PREFIX && (word & INDEX_MASK) <= column;
  }
}

package io.bumpless.components.phasor;

import io.bumpless.sdk.ReadableBytes;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One frame of a sensor payload, which is a row of doubles. The PMU adapter appends markers, which
 * give a range of columns a quality, or say that it holds earlier frames. See docs/pmu.md.
 *
 * @param firstColumn the index of the frame's first value in {@code payload}
 */
public record SensorRow(ReadableBytes payload, int firstColumn, int columnCount) {
  public static final int MAX_COLUMNS = (1 << 20) / Double.BYTES;

  private static final long PREFIX = 0x01AB5;
  private static final int INDEX_BITS = 20;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
  private static final int QUALITY_SHIFT = 2 * INDEX_BITS;
  private static final int PREFIX_SHIFT = QUALITY_SHIFT + 4;
  private static final int EARLIER_FRAMES = 8;
  private static final long NO_MARKER = 0;

  /** Returns the newest frame, which has no columns if {@code payload} is absent. */
  public static SensorRow ofNewest(ReadableBytes payload) {
    long marker = findFrameMarker(payload);
    return new SensorRow(
        payload, 0, marker == NO_MARKER ? countWords(payload) : getStartColumn(marker));
  }

  /** Returns the earlier frames by their age in microseconds, or none if the row was edited. */
  public static SortedMap<Integer, SensorRow> readEarlierFrames(ReadableBytes payload) {
    long marker = findFrameMarker(payload);
    int columnCount = getStartColumn(marker);
    int endOffset = getEndColumn(marker) * Double.BYTES;
    if (marker == NO_MARKER
        || payload.getDouble(endOffset)
            != (double) PayloadChecksum.computeCrc(payload, endOffset)) {
      return Collections.emptySortedMap();
    }
    SortedMap<Integer, SensorRow> rowsByAgeUs = new TreeMap<>();
    for (int column = columnCount; column < getEndColumn(marker); column += columnCount + 1) {
      double ageUs = payload.getDouble(column * Double.BYTES);
      if (ageUs > 0 && ageUs <= EarlierFrames.MAX_AGE_US) {
        rowsByAgeUs.put((int) ageUs, new SensorRow(payload, column + 1, columnCount));
      }
    }
    return rowsByAgeUs;
  }

  /** Call it on the newest frame. */
  boolean hasEarlierFrames() {
    return columnCount < countWords(payload);
  }

  /** Returns NaN if the row has no such column. */
  public double readValue(int column) {
    if (column < 0 || column >= columnCount) {
      return Double.NaN;
    }
    long word = payload.getLong((firstColumn + column) * Long.BYTES);
    return isMarker(word, firstColumn + column) ? Double.NaN : Double.longBitsToDouble(word);
  }

  /** Returns the {@link Quality} that a marker gives {@code column}. */
  public int readQuality(int column) {
    for (int index = countWords(payload) - 1; index >= 0; index--) {
      long word = payload.getLong(index * Long.BYTES);
      if (!isMarker(word, index)) {
        break;
      }
      if (firstColumn + column >= getStartColumn(word)
          && firstColumn + column < getEndColumn(word)) {
        return getQuality(word) & Quality.SENSOR_MASK;
      }
    }
    return Quality.GOOD;
  }

  /** The marker of the earlier frames follows their checksum. */
  private static long findFrameMarker(ReadableBytes payload) {
    for (int index = countWords(payload) - 1; index >= 0; index--) {
      long word = payload.getLong(index * Long.BYTES);
      if (!isMarker(word, index)) {
        break;
      }
      int wordCount = getEndColumn(word) - getStartColumn(word);
      if (getQuality(word) == EARLIER_FRAMES
          && getEndColumn(word) == index - 1
          && wordCount > 0
          && wordCount % (getStartColumn(word) + 1) == 0) {
        return word;
      }
    }
    return NO_MARKER;
  }

  /** A value that decays to zero can have the prefix, but then its range is not within the row. */
  private static boolean isMarker(long word, int column) {
    return word >>> PREFIX_SHIFT == PREFIX && getEndColumn(word) <= column;
  }

  private static int countWords(ReadableBytes payload) {
    return payload.getSizeBytes() / Long.BYTES;
  }

  private static int getQuality(long marker) {
    return (int) (marker >>> QUALITY_SHIFT) & 0xF;
  }

  private static int getStartColumn(long marker) {
    return (int) (marker >>> INDEX_BITS) & INDEX_MASK;
  }

  private static int getEndColumn(long marker) {
    return (int) marker & INDEX_MASK;
  }
}

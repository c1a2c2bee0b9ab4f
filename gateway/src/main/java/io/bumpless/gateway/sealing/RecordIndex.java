package io.bumpless.gateway.sealing;

import io.bumpless.protocol.SealRecord;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The ticks, log positions and sizes of one group's consecutive decided records. */
final class RecordIndex {
  /** An upper bound on the log space of a record without inputs, its decision included. */
  static final int EMPTY_RECORD_BYTES = 96;

  private long[] firstTicks = new long[64];
  private long[] positions = new long[64];
  private long[] linkPositions = new long[64];
  private int[] sizesBytes = new int[64];
  private int count;
  private long endTick;
  private long totalBytes;

  /**
   * Returns about the log space of {@code sealed}, which exceeds {@link #EMPTY_RECORD_BYTES} unless
   * it is empty.
   */
  static int estimateBytes(SealRecord sealed) {
    return EMPTY_RECORD_BYTES
        + (sealed.isEmpty()
            ? 0
            : 1 + 2 * Integer.BYTES * sealed.streamIds().length + sealed.payloads().length);
  }

  int getCount() {
    return count;
  }

  long getEndTick() {
    return endTick;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the end tick if {@code index} is the count. */
  long getFirstTick(int index) {
    return index < count ? firstTicks[index] : endTick;
  }

  RecordLocation getLocation(int index) {
    return new RecordLocation(positions[index], linkPositions[index]);
  }

  void setLocation(int index, RecordLocation location) {
    positions[index] = location.position();
    linkPositions[index] = location.linkPosition();
  }

  int getSizeBytes(int index) {
    return sizesBytes[index];
  }

  boolean isEmptyRecord(int index) {
    return sizesBytes[index] == EMPTY_RECORD_BYTES;
  }

  /**
   * Returns the index of the record that has {@code tick}: -1 before the first, and the count after
   * the last.
   */
  int findIndex(long tick) {
    if (tick >= endTick) {
      return count;
    }
    int index = Arrays.binarySearch(firstTicks, 0, count, tick);
    return index >= 0 ? index : -index - 2;
  }

  long findOldestPosition() {
    return IntStream.range(0, count)
        .mapToLong(index -> getLocation(index).getOldestPosition())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void addRecord(long recordEndTick, RecordLocation location, int sizeBytes) {
    if (count == firstTicks.length) {
      firstTicks = Arrays.copyOf(firstTicks, 2 * count);
      positions = Arrays.copyOf(positions, 2 * count);
      linkPositions = Arrays.copyOf(linkPositions, 2 * count);
      sizesBytes = Arrays.copyOf(sizesBytes, 2 * count);
    }
    firstTicks[count] = endTick;
    setLocation(count, location);
    sizesBytes[count++] = sizeBytes;
    totalBytes += sizeBytes;
    endTick = recordEndTick;
  }

  void removeBefore(int index) {
    totalBytes -= Arrays.stream(sizesBytes, 0, index).asLongStream().sum();
    count -= index;
    System.arraycopy(firstTicks, index, firstTicks, 0, count);
    System.arraycopy(positions, index, positions, 0, count);
    System.arraycopy(linkPositions, index, linkPositions, 0, count);
    System.arraycopy(sizesBytes, index, sizesBytes, 0, count);
  }

  void removeFrom(int index) {
    totalBytes -= Arrays.stream(sizesBytes, index, count).asLongStream().sum();
    endTick = getFirstTick(index);
    count = index;
  }

  void restartAt(long tick) {
    removeFrom(0);
    endTick = tick;
  }
}

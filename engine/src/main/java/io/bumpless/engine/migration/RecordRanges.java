package io.bumpless.engine.migration;

import java.util.Arrays;

/** A reusable union of ranges of record indexes. */
final class RecordRanges {
  /** Takes the records from {@code startIndex} until before {@code endIndex}. */
  interface RangeConsumer {
    void accept(long startIndex, long endIndex);
  }

  private long[] startIndexes = new long[8];
  private long[] endIndexes = new long[8];
  private int count;

  void clear() {
    count = 0;
  }

  void addRange(long startIndex, long endIndex) {
    int last = count - 1;
    if (count > 0 && startIndex <= endIndexes[last] && endIndex >= startIndexes[last]) {
      startIndexes[last] = Math.min(startIndexes[last], startIndex);
      endIndexes[last] = Math.max(endIndexes[last], endIndex);
    } else if (startIndex < endIndex) {
      if (count == startIndexes.length) {
        startIndexes = Arrays.copyOf(startIndexes, 2 * count);
        endIndexes = Arrays.copyOf(endIndexes, 2 * count);
      }
      startIndexes[count] = startIndex;
      endIndexes[count++] = endIndex;
    }
  }

  /** Passes each record once, in ascending order. */
  void forEachRange(RangeConsumer consumer) {
    // The union does not depend on which start belongs to which end.
    Arrays.sort(startIndexes, 0, count);
    Arrays.sort(endIndexes, 0, count);
    int first = 0;
    for (int index = 0; index < count; index++) {
      if (index == count - 1 || startIndexes[index + 1] > endIndexes[index]) {
        consumer.accept(startIndexes[first], endIndexes[index]);
        first = index + 1;
      }
    }
  }
}

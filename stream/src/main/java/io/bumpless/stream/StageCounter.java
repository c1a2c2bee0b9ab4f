package io.bumpless.stream;

/**
 * Recognizes the last entry of a dataflow stage for one peer. Every stream has one entry per tick,
 * so a stage is complete once it has as many entries as the fullest recent tick had.
 *
 * <p>Ticks are counted apart, and each completes at most once. Otherwise ticks that overlap after a
 * delay would cause more messages, and so more delay. A wrong prediction costs a timeout.
 */
final class StageCounter {
  /** A power of two. Entries that are this far behind the newest are not counted. */
  private static final int TICK_COUNT = 16;

  private static final int NEWEST_TICK = 0;
  private static final int EXPECTED_COUNT = 1;

  /** The highest count of a tick since the last sweep. */
  private static final int PEAK_COUNT = 2;

  private static final int FIRST_COUNT = 3;
  private static final int FIELD_COUNT = FIRST_COUNT + TICK_COUNT;

  /** One array, to save cache misses. It has the low half of each tick. */
  private final int[] fields = new int[EntryBatch.MAX_STAGE * FIELD_COUNT];

  /** Counts one entry, and returns true if it completes its stage. */
  boolean countEntry(int stage, long tick) {
    if (stage == EntryBatch.MAX_STAGE) {
      return true;
    }
    int offset = stage * FIELD_COUNT;
    int advance =
        fields[offset + EXPECTED_COUNT] == 0
            ? TICK_COUNT
            : (int) tick - fields[offset + NEWEST_TICK];
    if (advance <= -TICK_COUNT) {
      return false;
    }
    if (advance == 1) {
      lowerExpectedCount(offset, fields[offset + getCountField(tick - 1)]);
    }
    for (int age = 0; age < Math.min(advance, TICK_COUNT); age++) {
      fields[offset + NEWEST_TICK] = (int) tick;
      fields[offset + getCountField(tick - age)] = 0;
    }
    int count = ++fields[offset + getCountField(tick)];
    int expectedCount = fields[offset + EXPECTED_COUNT];
    fields[offset + PEAK_COUNT] = Math.max(fields[offset + PEAK_COUNT], count);
    fields[offset + EXPECTED_COUNT] = Math.max(expectedCount, count);
    return count == expectedCount;
  }

  /**
   * Lowers the expected count of each stage whose ticks all had fewer entries since the last call.
   */
  void sweep() {
    for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
      if (fields[offset + PEAK_COUNT] > 0) {
        fields[offset + EXPECTED_COUNT] = fields[offset + PEAK_COUNT];
        fields[offset + PEAK_COUNT] = 0;
      }
    }
  }

  /** A nearly complete tick suggests a failed publisher, for which the next tick must not wait. */
  private void lowerExpectedCount(int offset, int previousCount) {
    if (4 * previousCount >= 3 * fields[offset + EXPECTED_COUNT]) {
      fields[offset + EXPECTED_COUNT] = previousCount;
    }
  }

  private static int getCountField(long tick) {
    return FIRST_COUNT + (int) (tick & (TICK_COUNT - 1));
  }
}

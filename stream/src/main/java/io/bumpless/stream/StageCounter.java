package io.bumpless.stream;

/**
 * Recognizes the last entry of a dataflow stage for one peer. Every stream has one entry per tick,
 * so a stage is complete once it has as many entries as in the tick before. A wrong prediction
 * costs a message or a delay for one tick, and never an entry.
 */
final class StageCounter {
  private static final int TICK = 0;
  private static final int COUNT = 1;
  private static final int LATE_COUNT = 2;
  private static final int EXPECTED_COUNT = 3;
  private static final int FIELD_COUNT = 4;

  /** One array, so that an entry costs one cache miss. */
  private final long[] fields = new long[EntryBatch.MAX_STAGE * FIELD_COUNT];

  /**
   * Counts one entry, and returns true if its stage is complete. Entries of earlier ticks raise the
   * next tick's expected count, so that a stage with a backlog gets larger batches.
   */
  boolean countEntry(int stage, long tick) {
    if (stage == EntryBatch.MAX_STAGE) {
      return true;
    }
    int offset = stage * FIELD_COUNT;
    if (tick < fields[offset + TICK]) {
      fields[offset + LATE_COUNT]++;
      return false;
    }
    if (tick > fields[offset + TICK]) {
      fields[offset + TICK] = tick;
      fields[offset + EXPECTED_COUNT] = fields[offset + COUNT] + fields[offset + LATE_COUNT];
      fields[offset + COUNT] = 0;
      fields[offset + LATE_COUNT] = 0;
    }
    return ++fields[offset + COUNT] >= fields[offset + EXPECTED_COUNT];
  }
}

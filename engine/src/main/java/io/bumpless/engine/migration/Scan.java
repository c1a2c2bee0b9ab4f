package io.bumpless.engine.migration;

/**
 * The progress of one background pass over one table, shared by two threads. Records below {@code
 * completedIndex} and from {@code endIndex} on belong to the stepping thread, the others to the
 * background thread.
 */
final class Scan {
  /** Converting a smaller record costs about as much as the write that has made it stale. */
  private static final int MIN_DEFERRED_RECORD_BYTES = 256;

  final long endIndex;

  /** Those of the stepping thread's records that await another conversion. */
  final StaleRecords staleRecords;

  private final TableConverter converter;

  /** The background thread has not started to read the records from here on. */
  volatile long claimedIndex;

  volatile long completedIndex;

  /**
   * Set when the record at {@code completedIndex} failed in the background, perhaps only because a
   * step was writing it. The stepping thread then owns that record until it clears the flag.
   */
  volatile boolean isBlocked;

  /** Records that a step wrote while the background thread had claimed them: at most a batch. */
  long deferredStartIndex = Long.MAX_VALUE;

  long deferredEndIndex;

  Scan(TableConverter converter, long endIndex) {
    this.converter = converter;
    this.endIndex = endIndex;
    staleRecords = new StaleRecords(converter);
  }

  /** Converts written records that belong to the stepping thread, now or later. */
  void refreshRecords(long firstIndex, long limitIndex) {
    if (converter.getAccessedBytes() < MIN_DEFERRED_RECORD_BYTES) {
      converter.convert(firstIndex, limitIndex);
    } else {
      staleRecords.addRange(firstIndex, limitIndex);
    }
  }
}

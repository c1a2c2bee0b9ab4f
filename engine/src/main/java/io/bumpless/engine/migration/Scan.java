package io.bumpless.engine.migration;

/**
 * The progress of one background pass over one table, shared by two threads. Records below {@code
 * completedIndex} and from {@code endIndex} on belong to the stepping thread, the others to the
 * background thread.
 */
final class Scan {
  final long endIndex;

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

  Scan(long endIndex) {
    this.endIndex = endIndex;
  }
}

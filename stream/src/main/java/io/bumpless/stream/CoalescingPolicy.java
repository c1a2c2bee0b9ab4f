package io.bumpless.stream;

import io.bumpless.model.Timing;

/**
 * Decides when a busy worker may delay a batch, so that the frames of many small fragments share a
 * packet. A peer's first batch after a pause is never delayed.
 */
final class CoalescingPolicy {
  /** The interval between two batches is the deadline divided by this. */
  private static final int INTERVALS_PER_DEADLINE = 50;

  /** For a larger batch, the system calls and the peer's wake-up cost less than the bytes. */
  private static final int MAX_DELAYED_BYTES = 48 << 10;

  private CoalescingPolicy() {}

  /** Returns the time for which a batch may wait, and the longest step that it may wait for. */
  static long getIntervalUs(Timing timing) {
    return timing.deadlineUs() / INTERVALS_PER_DEADLINE;
  }

  /**
   * Returns true if {@code batch} may wait for another slice. That never lengthens a response time
   * bound: either the batch still leaves within the input wait, or its deadlines have passed.
   */
  static boolean mayDelayBatch(FrameBatch batch, Timing timing, long lastSentUs, long nowUs) {
    long intervalUs = getIntervalUs(timing);
    return batch.getSizeBytes() < MAX_DELAYED_BYTES
        && nowUs >= lastSentUs
        && nowUs < lastSentUs + intervalUs
        && (nowUs + intervalUs < timing.getStartUs(batch.getMinTick()) + timing.inputWaitUs()
            || nowUs > timing.getStartUs(batch.getMaxTick()) + timing.deadlineUs());
  }
}

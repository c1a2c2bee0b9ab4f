package io.bumpless.worker.replica;

import io.bumpless.model.Timing;

/**
 * Follows a replica from a divergence until a cut covers a later output. The peers' state repairs
 * no fault outside the state, and only a cut shows that a quorum has compared that output.
 */
final class Suspicion {
  /** A suspect replica without any output for this long gets a new instance instead of a check. */
  private static final long MAX_IDLE_US = 30_000_000;

  private static final long NO_OUTPUT_YET = Long.MAX_VALUE;

  private long divergenceTick;

  /** The tick of the first live output after the last divergence, or 0 without a divergence. */
  private long outputTick;

  void recordDivergence(long tick) {
    divergenceTick = tick;
    outputTick = NO_OUTPUT_YET;
  }

  void recordOutput(long tick) {
    outputTick = Math.min(outputTick, tick);
  }

  boolean isActive(long cutTick) {
    return cutTick < outputTick;
  }

  boolean isAwaitingOutput() {
    return outputTick == NO_OUTPUT_YET;
  }

  boolean hasWaitedTooLong(long cutTick, Timing timing) {
    return isAwaitingOutput() && cutTick - divergenceTick > timing.countTicks(MAX_IDLE_US);
  }
}

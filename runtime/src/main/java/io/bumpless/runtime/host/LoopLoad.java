package io.bumpless.runtime.host;

/**
 * How an event loop competed for a core in the last check interval. It is confined to that loop.
 */
final class LoopLoad {
  private static final double CONTENDED_WAITING_FRACTION = 0.1;
  private static final double CONGESTED_RUNNABLE_FRACTION = 0.65;

  private boolean isContended;
  private boolean isCongested;

  void recordUsage(double runningFraction, double waitingFraction, boolean isRealTime) {
    isContended = waitingFraction > CONTENDED_WAITING_FRACTION;
    isCongested =
        isRealTime
            && isContended
            && runningFraction + waitingFraction > CONGESTED_RUNNABLE_FRACTION;
  }

  /** Returns true if the loop has no core of its own. */
  boolean isContended() {
    return isContended;
  }

  /** Returns true if the loop rarely sleeps, and waits for other real-time loops. */
  boolean isCongested() {
    return isCongested;
  }
}

package io.bumpless.runtime.host;

/**
 * How an event loop competed for a core in the last check interval. It is confined to that loop.
 */
final class LoopLoad {
  private static final double CONTENDED_WAITING_FRACTION = 0.1;

  private boolean isContended;

  void recordWaitingFraction(double waitingFraction) {
    isContended = waitingFraction > CONTENDED_WAITING_FRACTION;
  }

  /** Returns true if the loop has no core of its own. */
  boolean isContended() {
    return isContended;
  }
}

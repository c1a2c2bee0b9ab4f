package io.bumpless.worker.scheduling;

import io.bumpless.runtime.Scheduler;

/**
 * Decides after which turns a worker sends its stream batches. Punctual outputs go at once. Those
 * of late ticks and background work are collected, because each small batch wakes a peer, which
 * then sends small batches of its own: a cluster that had fallen behind would spend its time on
 * messages.
 */
final class FlushPolicy {
  static final long BACKGROUND_INTERVAL_NS = 5_000_000;

  private final Scheduler scheduler;
  private boolean isCollecting;
  private boolean isIntervalOver;

  FlushPolicy(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Call it once per turn. Returns true if the turn must flush. */
  boolean finishTurn(boolean hasUrgentOutput, boolean hasBackgroundOutput) {
    if (hasBackgroundOutput && !isCollecting) {
      isCollecting = true;
      scheduler.schedule(BACKGROUND_INTERVAL_NS, this::endInterval);
    }
    boolean isFlushDue = hasUrgentOutput || isIntervalOver || !isCollecting;
    isIntervalOver = false;
    return isFlushDue;
  }

  private void endInterval() {
    isCollecting = false;
    isIntervalOver = true;
  }
}

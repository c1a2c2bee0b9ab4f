package io.bumpless.worker.scheduling;

/**
 * Finds the part of each period in which this worker expects no more live steps. A long step of a
 * replica that catches up waits for it, because it would delay a live cycle at each of its stages.
 */
final class IdleWindow {
  /** More than one, so that a replica catches up on a worker that is never idle. */
  private static final int MIN_LONG_STEPS_PER_TICK = 2;

  private long tick;
  private int stepCount;
  private int previousStepCount;
  private long lastStepNs;
  private int dueLongStepCount;

  void recordLiveSteps(long stepTick, int count, long nowNs) {
    if (stepTick > tick) {
      tick = stepTick;
      previousStepCount = stepCount;
      stepCount = 0;
      dueLongStepCount = Math.min(dueLongStepCount, 0) + MIN_LONG_STEPS_PER_TICK;
    }
    if (stepTick == tick) {
      stepCount += count;
    } else {
      previousStepCount += count;
    }
    lastStepNs = nowNs;
  }

  void recordLongStep() {
    dueLongStepCount = Math.max(dueLongStepCount - 1, -MIN_LONG_STEPS_PER_TICK);
  }

  /**
   * A tick is taken as finished once it has as many steps as the one before, or none for a period.
   */
  boolean allowsLongStep(long nowNs, long periodNs) {
    return dueLongStepCount > 0 || stepCount >= previousStepCount || nowNs - lastStepNs >= periodNs;
  }
}

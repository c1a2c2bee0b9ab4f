package io.bumpless.worker.scheduling;

import io.bumpless.runtime.Scheduler;
import java.util.function.DoubleSupplier;

/**
 * Pauses between the overdue steps of a few replicas on a worker whose other replicas are live.
 * Otherwise its event loop would never sleep, and would lose its real-time priority for all of
 * them. A worker that is behind as a whole is not limited.
 */
final class CatchUpLimiter {
  private static final double MAX_DUTY_CYCLE = 0.5;
  private static final int MIN_LIVE_STEPS_PER_OVERDUE_REPLICA = 8;

  /** Replicas that wait for a lagging producer are behind too, but are in no queue. */
  private static final double MIN_LIVE_REPLICA_FRACTION = 0.75;

  /** More than one, so that a replica catches up whatever its steps cost. */
  private static final int UNPAUSED_STEPS_PER_TICK = 2;

  private static final long MAX_PAUSE_NS = 20_000_000;

  private final Scheduler scheduler;
  private final DoubleSupplier backgroundDutyCycle;
  private int replicaCount;
  private long tick;
  private long tickStartNs;
  private int liveStepCount;
  private int previousLiveStepCount;
  private int overdueStepCount;
  private long pauseEndNs = Long.MIN_VALUE;

  CatchUpLimiter(Scheduler scheduler, DoubleSupplier backgroundDutyCycle) {
    this.scheduler = scheduler;
    this.backgroundDutyCycle = backgroundDutyCycle;
  }

  void setReplicaCount(int replicaCount) {
    this.replicaCount = replicaCount;
  }

  boolean isPaused(long nowNs) {
    return nowNs < pauseEndNs;
  }

  void recordLiveSteps(long stepTick, int stepCount, long nowNs) {
    if (stepTick > tick) {
      tick = stepTick;
      tickStartNs = nowNs;
      previousLiveStepCount = liveStepCount;
      liveStepCount = 0;
      overdueStepCount = 0;
      pauseEndNs = Long.MIN_VALUE;
    }
    liveStepCount += stepCount;
  }

  /** Records {@code stepCount} overdue steps, after which {@code queuedCount} more are ready. */
  void recordOverdueSteps(int stepCount, int queuedCount, long startNs, long endNs, long periodNs) {
    overdueStepCount += stepCount;
    boolean isMostlyLive =
        endNs - tickStartNs < 2 * periodNs
            && previousLiveStepCount >= MIN_LIVE_REPLICA_FRACTION * replicaCount
            && previousLiveStepCount >= MIN_LIVE_STEPS_PER_OVERDUE_REPLICA * queuedCount;
    if (isMostlyLive
        && queuedCount > 0
        && overdueStepCount >= UNPAUSED_STEPS_PER_TICK * queuedCount) {
      double dutyCycle = MAX_DUTY_CYCLE * backgroundDutyCycle.getAsDouble();
      long pauseNs = Math.min(MAX_PAUSE_NS, (long) ((endNs - startNs) * (1 / dutyCycle - 1)));
      pauseEndNs = endNs + pauseNs;
      // The timer starts a turn, which runs the ready steps.
      scheduler.schedule(pauseNs, () -> {});
    }
  }
}

package io.bumpless.worker.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpLimiterTest {
  private static final long PERIOD_NS = 50_000_000;
  private static final long STEP_NS = 2_000_000;

  private final ManualLoop loop = new ManualLoop();
  private double backgroundDutyCycle = 1;
  private final CatchUpLimiter limiter = new CatchUpLimiter(loop, () -> backgroundDutyCycle);

  @Test
  void leavesAboutHalfOfThePeriodIdleAndSetsATimerForEachPause() {
    recordLiveTicks(100);
    assertThat(countOverdueSteps(1, 1, STEP_NS)).isEqualTo(13);
    assertThat(loop.timerDelaysNs).hasSize(12).containsOnly(STEP_NS);
  }

  @Test
  void runsFewerStepsWhileLiveStepsLackSlack() {
    recordLiveTicks(100);
    backgroundDutyCycle = 0.25;
    assertThat(countOverdueSteps(1, 1, STEP_NS)).isEqualTo(4);
  }

  @Test
  void runsTwoStepsPerTickWhateverTheyCost() {
    recordLiveTicks(100);
    assertThat(countOverdueSteps(1, 1, 40_000_000)).isEqualTo(2);
  }

  @Test
  void doesNotLimitAWorkerWithManyOverdueReplicas() {
    recordLiveTicks(10);
    assertThat(countOverdueSteps(1, 2, STEP_NS)).isEqualTo(PERIOD_NS / STEP_NS);
  }

  @Test
  void doesNotLimitAWorkerWhoseLiveStepsHaveStopped() {
    recordLiveTicks(100);
    assertThat(countOverdueSteps(3, 1, STEP_NS)).isEqualTo(PERIOD_NS / STEP_NS);
  }

  @Test
  void doesNotLimitAWorkerWhoseOtherReplicasWaitForInputs() {
    limiter.setReplicaCount(200);
    recordLiveTicks(100);

    assertThat(countOverdueSteps(1, 1, STEP_NS)).isEqualTo(PERIOD_NS / STEP_NS);
  }

  private void recordLiveTicks(int stepCount) {
    limiter.recordLiveSteps(1, stepCount, 0);
    limiter.recordLiveSteps(2, stepCount, PERIOD_NS);
  }

  private long countOverdueSteps(int periodIndex, int replicaCount, long stepNs) {
    long stepCount = 0;
    for (long nowNs = periodIndex * PERIOD_NS;
        nowNs < (periodIndex + 1) * PERIOD_NS;
        nowNs += stepNs) {
      if (!limiter.isPaused(nowNs)) {
        limiter.recordOverdueSteps(1, replicaCount, nowNs, nowNs + stepNs, PERIOD_NS);
        stepCount++;
      }
    }
    return stepCount;
  }
}

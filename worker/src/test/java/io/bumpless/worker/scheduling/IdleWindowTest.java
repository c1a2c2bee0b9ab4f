package io.bumpless.worker.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleWindowTest {
  private static final long PERIOD_NS = 50;

  private final IdleWindow window = new IdleWindow();

  @Test
  void longStepsWaitUntilTheLiveStepsOfTheTickHaveRun() {
    window.recordLiveSteps(1, 10, 0);
    assertThat(runLongSteps(1)).isEqualTo(100);

    window.recordLiveSteps(2, 4, 50);
    assertThat(runLongSteps(51)).isZero();
    window.recordLiveSteps(2, 6, 60);
    assertThat(runLongSteps(61)).isEqualTo(100);
  }

  @Test
  void longStepsRunWhenTheLiveStepsStopArriving() {
    window.recordLiveSteps(1, 10, 0);
    window.recordLiveSteps(2, 4, 50);

    assertThat(runLongSteps(50 + PERIOD_NS)).isEqualTo(100);
  }

  @Test
  void twoLongStepsRunPerTickOnAWorkerThatIsNeverIdle() {
    window.recordLiveSteps(1, 5, 0);
    for (long tick = 2; tick < 6; tick++) {
      window.recordLiveSteps(tick, 5, tick * PERIOD_NS);
      window.recordLiveSteps(tick - 1, 5, tick * PERIOD_NS);

      assertThat(runLongSteps(tick * PERIOD_NS)).isEqualTo(2);
    }
  }

  private int runLongSteps(long nowNs) {
    int count = 0;
    for (; count < 100 && window.allowsLongStep(nowNs, PERIOD_NS); count++) {
      window.recordLongStep();
    }
    return count;
  }
}

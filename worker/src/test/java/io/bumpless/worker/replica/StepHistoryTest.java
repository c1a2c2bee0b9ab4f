package io.bumpless.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.ReplicaHistory.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepHistoryTest {
  /** The low 32 bits of the ticks overflow within each test. */
  private static final long FIRST_TICK = (9L << 32) - 15;

  private final StepHistory history = new StepHistory();

  @Test
  void idleTicksHaveTheHashOfThePrecedingStep() {
    addSteps(3, 10);

    ReplicaHistory report = history.createReport(1, FIRST_TICK + 5, FIRST_TICK + 25);

    assertThat(report.findStep(FIRST_TICK + 5)).isEqualTo(createStep(0, 10));
    assertThat(report.findStep(FIRST_TICK + 19)).isEqualTo(createStep(1, 10));
    assertThat(report.findStep(FIRST_TICK + 25)).isEqualTo(createStep(2, 10));
    assertThat(report.findStep(FIRST_TICK + 26)).isNull();
  }

  @Test
  void cutKeepsTheStepThatTellsItsHash() {
    addSteps(3, 10);

    history.discardUpTo(FIRST_TICK + 15);

    assertThat(history.createReport(1, FIRST_TICK, FIRST_TICK + 20).steps())
        .containsExactly(createStep(1, 10), createStep(2, 10));
  }

  @Test
  void truncatedReportGivesNoHashForTheOmittedTicks() {
    addSteps(1000, 1);

    ReplicaHistory report = history.createReport(1, FIRST_TICK, FIRST_TICK + 999);

    assertThat(report.steps()).hasSize(256);
    assertThat(report.findStep(FIRST_TICK + 255)).isEqualTo(createStep(255, 1));
    assertThat(report.findStep(FIRST_TICK + 256)).isNull();
    assertThat(report.findStep(FIRST_TICK + 999)).isEqualTo(createStep(999, 1));
  }

  @Test
  void dropsTheOldestStepsWhileNoCutCompletes() {
    addSteps(100_000, 1);
    long lastTick = FIRST_TICK + 99_999;

    assertThat(history.createReport(1, FIRST_TICK, lastTick).findStep(FIRST_TICK)).isNull();
    assertThat(history.createReport(1, lastTick - 1000, lastTick).findStep(lastTick - 1000))
        .isEqualTo(createStep(98_999, 1));
  }

  private void addSteps(int stepCount, int intervalTicks) {
    for (int index = 0; index < stepCount; index++) {
      Step step = createStep(index, intervalTicks);
      history.addStep(step.tick(), step.hash(), step.inputHashes().size());
      step.inputHashes().forEach(history::addInputHash);
    }
  }

  /** The rows differ in length. */
  private static Step createStep(int index, int intervalTicks) {
    return new Step(
        FIRST_TICK + (long) index * intervalTicks,
        31 * index + 7,
        List.of(-index, index + 1).subList(0, index % 3));
  }
}

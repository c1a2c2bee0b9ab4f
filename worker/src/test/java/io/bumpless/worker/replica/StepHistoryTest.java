package io.bumpless.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.ReplicaHistory.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Two replicas step at random, through many logs that they share, and have different cuts. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void reportsEveryStepSinceTheCutAcrossSharedLogs(int seed) {
    Random random = new Random(seed);
    List<StepHistory> histories = List.of(history, new StepHistory());
    List<List<Step>> expectedSteps = List.of(new ArrayList<>(), new ArrayList<>());
    long[] cutTicks = {FIRST_TICK - 1, FIRST_TICK - 1};
    for (int slot = 0; slot < 2; slot++) {
      histories.get(slot).startAfter(FIRST_TICK - 1, slot);
      expectedSteps.get(slot).add(new Step(FIRST_TICK - 1, slot, List.of()));
    }
    HistoryLog log = openLog(histories, FIRST_TICK);
    for (long tick = FIRST_TICK; tick < FIRST_TICK + 250; tick++) {
      log = random.nextInt(30) == 0 ? openLog(histories, tick) : log;
      for (int slot = 0; slot < 2; slot++) {
        if (random.nextInt(slot == 0 ? 2 : 40) == 0) {
          Step step = new Step(tick, random.nextInt(), List.of(random.nextInt(), slot));
          addStep(log, slot, step);
          expectedSteps.get(slot).add(step);
        }
      }
      log.finishTick();
      for (int slot = 0; slot < 2; slot++) {
        if (random.nextInt(20) == 0) {
          cutTicks[slot] = random.nextLong(cutTicks[slot], tick + 1);
          histories.get(slot).discardUpTo(cutTicks[slot]);
        }
        long firstTick = random.nextLong(cutTicks[slot], tick + 1);
        long lastTick = random.nextLong(firstTick, tick + 1);
        List<Step> expected = selectSteps(expectedSteps.get(slot), firstTick, lastTick);
        assertThat(histories.get(slot).createReport(1, firstTick, lastTick))
            .isEqualTo(new ReplicaHistory(1, expected, lastTick, expected.getLast(), lastTick));
      }
    }
  }

  private static List<Step> selectSteps(List<Step> steps, long firstTick, long lastTick) {
    return steps.subList(
        (int) steps.stream().filter(step -> step.tick() <= firstTick).count() - 1,
        (int) steps.stream().filter(step -> step.tick() <= lastTick).count());
  }

  private void addSteps(int stepCount, int intervalTicks) {
    HistoryLog log = openLog(List.of(history), FIRST_TICK);
    for (int index = 0; index < stepCount; index++) {
      addStep(log, 0, createStep(index, intervalTicks));
      log.finishTick();
    }
  }

  private static HistoryLog openLog(List<StepHistory> histories, long firstTick) {
    HistoryLog log = new HistoryLog(histories.size(), _ -> 2, firstTick);
    for (int slot = 0; slot < histories.size(); slot++) {
      histories.get(slot).continueIn(log, slot);
    }
    return log;
  }

  private static void addStep(HistoryLog log, int slot, Step step) {
    int[] inputHashes = step.inputHashes().stream().mapToInt(hash -> hash).toArray();
    log.addStep(slot, step.tick(), step.hash(), inputHashes);
  }

  private static Step createStep(int index, int intervalTicks) {
    return new Step(
        FIRST_TICK + (long) index * intervalTicks, 31 * index + 7, List.of(-index, index + 1));
  }
}

package io.bumpless.worker.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerStatisticsTest {
  private static final long WCET_NS = 100_000;

  private long nowNs;
  private long tick;
  private final WorkerStatistics statistics = new WorkerStatistics(() -> nowNs);
  private final ReplicaStatistics replica = statistics.addReplica(1);
  private final Instance instance = createThrowingInstance();

  @Test
  void reportsAnAlarmUntilNoStepHasRaisedOneForThreeSeconds() {
    Instance alarming =
        createInstance(
            step -> {
              if (step.getTick() == 1 || step.getTick() == 3) {
                step.raiseAlarm("no\nestimate " + step.getTick());
              }
            });
    for (int count = 0; count < 6; count++) {
      runStep(alarming, ValueKind.PRESENT);
      nowNs += Duration.ofMillis(900).toNanos();
    }
    assertThat(statistics.createReport().findAlarm(1))
        .isEqualTo(new StepStatistics.Alarm(1, 1, "no estimate 3"));

    nowNs += Duration.ofMillis(300).toNanos();
    assertThat(statistics.createReport().alarms()).isEmpty();
  }

  @Test
  void reportsAnOwnFailureUntilItExpiresButNoFailedInput() {
    runStep(ValueKind.FAILED);
    assertThat(statistics.createReport()).isEqualTo(StepStatistics.EMPTY);

    runStep(ValueKind.PRESENT);
    assertThat(statistics.createReport().problems().getFirst().detail())
        .contains("singular matrix");

    List<StepStatistics.Problem> failures = statistics.createReport().problems();
    nowNs += Duration.ofSeconds(3).toNanos();
    assertThat(statistics.createReport())
        .isEqualTo(new StepStatistics(1, List.of(), List.of(), failures, List.of()));
  }

  @Test
  void failureIsTotalAfterASecondWithoutASuccessfulStep() {
    runStep(ValueKind.PRESENT);
    assertThat(statistics.createReport().problems().getFirst().isTotalFailure()).isFalse();

    nowNs += Duration.ofSeconds(1).toNanos();
    runStep(ValueKind.PRESENT);
    assertThat(statistics.createReport().problems().getFirst().isTotalFailure()).isTrue();

    recordSteps(1, WCET_NS);
    assertThat(statistics.createReport().problems().getFirst().isTotalFailure()).isFalse();
  }

  @Test
  void newRevisionStartsWithoutProblems() {
    runStep(ValueKind.PRESENT);
    replica.recordStep(createThrowingInstance(), 2, tick, 1, 1, ValueKind.PRESENT);

    assertThat(statistics.createReport().problems()).isEmpty();
  }

  @Test
  void reportsOnlyPersistentOverruns() {
    recordSteps(1, 50 * WCET_NS);
    assertThat(statistics.createReport().problems()).isEmpty();

    recordSteps(10, 2 * WCET_NS);
    assertThat(statistics.createReport().problems().getFirst().detail())
        .isEqualTo("a step took 200 us, but wcet_us is 100");

    recordSteps(10, WCET_NS);
    nowNs += WorkerStatistics.SAMPLE_INTERVAL_NS;
    StepStatistics report = statistics.createReport();
    assertThat(report.problems()).isEmpty();
    assertThat(report.samples())
        .containsExactly(
            new StepStatistics.Sample(1, 0, 11, 80 * WCET_NS / 21, 50 * WCET_NS, List.of()));
  }

  @Test
  void samplesEachOfManyReplicasOncePerRoundInBoundedReports() {
    IntStream.rangeClosed(2, 8000).forEach(statistics::addReplica);
    nowNs += WorkerStatistics.SAMPLE_INTERVAL_NS;

    List<StepStatistics.Sample> samples = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      StepStatistics report = statistics.createReport();
      assertThat(report.samples()).hasSizeLessThanOrEqualTo(WorkerStatistics.MAX_SAMPLE_COUNT);
      samples.addAll(report.samples());
    }

    assertThat(samples.stream().map(StepStatistics.Sample::streamId).toList())
        .isEqualTo(IntStream.rangeClosed(1, 8000).boxed().toList());
  }

  @Test
  void reportsEveryFailingReplica() {
    runStep(ValueKind.PRESENT);
    for (int streamId = 2; streamId <= 100; streamId++) {
      statistics.addReplica(streamId).recordStep(instance, 1, tick, 1, 1, ValueKind.FAILED);
    }

    assertThat(statistics.createReport().problems()).hasSize(100);
  }

  @Test
  void overrunIsSignificantOnlyByItsCpuTime() {
    for (long cpuNs : new long[] {WCET_NS, 50 * WCET_NS}) {
      for (int index = 0; index < 10; index++) {
        long measuredNs = replica.needsCpuTime() ? cpuNs : ReplicaStatistics.NOT_MEASURED;
        replica.recordStep(instance, 1, tick++, 50 * WCET_NS, measuredNs, ValueKind.PRESENT);
      }

      assertThat(statistics.createReport().problems().getFirst().isSignificant(WCET_NS))
          .isEqualTo(cpuNs > WCET_NS);
    }
  }

  @Test
  void fragmentPassesOnEveryStepThatChangesAProblem() {
    FragmentStatistics fragment = new FragmentStatistics(2);
    fragment.addReplica(1, replica, instance, 1);

    recordSteps(fragment, 10, WCET_NS);
    recordSteps(fragment, 10, 2 * WCET_NS);
    assertThat(statistics.createReport().problems()).hasSize(1);
    assertThat(fragment.needsCpuTime(1)).isTrue();

    recordSteps(fragment, 20, WCET_NS);
    new FragmentStatistics(1).addReplica(0, replica, instance, 1);
    nowNs += WorkerStatistics.SAMPLE_INTERVAL_NS;
    StepStatistics report = statistics.createReport();
    assertThat(report.problems()).isEmpty();
    assertThat(report.endedProblems()).hasSize(1);
    assertThat(report.samples())
        .containsExactly(
            new StepStatistics.Sample(1, 0, 10, 50 * WCET_NS / 40, 2 * WCET_NS, List.of()));
  }

  private void recordSteps(FragmentStatistics fragment, int stepCount, long durationNs) {
    for (int index = 0; index < stepCount; index++) {
      fragment.addStep(0, ValueKind.ABSENT, 1, 1, false);
      fragment.addStep(1, ValueKind.PRESENT, durationNs, durationNs, false);
      fragment.recordTick(tick++);
    }
  }

  private void recordSteps(int stepCount, long durationNs) {
    for (int index = 0; index < stepCount; index++) {
      replica.recordStep(instance, 1, tick++, durationNs, durationNs, ValueKind.PRESENT);
    }
  }

  private void runStep(ValueKind inputKind) {
    runStep(instance, inputKind);
  }

  private void runStep(Instance stepped, ValueKind inputKind) {
    Value input = new Value();
    Value output = new Value();
    input.setMarker(inputKind);
    try (State state = stepped.createState().runToCompletion()) {
      stepped.step(state, tick, new Value[] {input}, output);
    }
    replica.recordStep(stepped, 1, tick++, 1, 1, output.kind());
  }

  private static Instance createThrowingInstance() {
    return createInstance(
        _ -> {
          throw new ArithmeticException("singular matrix");
        });
  }

  private static Instance createInstance(Component component) {
    ComponentType type =
        new ComponentType() {
          @Override
          public String getName() {
            return "estimator";
          }

          @Override
          public Component create(Setup setup) {
            return component;
          }
        };
    return Instance.createUninstrumented(
        type,
        new ComponentDefinition(
            "estimator",
            "estimator",
            null,
            "1",
            List.of("sub-0"),
            List.of(),
            WCET_NS / 1000,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false));
  }
}

package io.bumpless.model.analysis;

import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Networks;
import io.bumpless.model.StepRate;
import io.bumpless.model.placement.Placement;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowScheduleTest {
  private static final ComponentSpec RELAY = createComponent("relay", 5_000, 3, "sub");

  @Test
  void slowStepLeavesTheMarginOfCyclesAsItIs() {
    Admission alone = planNetwork(3).admission();
    Admission shared = planNetwork(3, createSlow("scada", 1_000_000, 40, 7, 30)).admission();

    assertThat(shared.listRefusals()).isEmpty();
    assertThat(shared.marginAfterUs()).isCloseTo(alone.marginAfterUs(), within(500L));
  }

  @Test
  void refusalNamesTheComponentAndTheRemedies() {
    Admission admission = planNetwork(3, createSlow("scada", 1_400_000, 40, 7, 30)).admission();

    assertThat(admission.marginAfterUs()).isNegative();
    assertThat(admission.listRefusals())
        .singleElement()
        .asString()
        .contains(
            "slow component scada", "latency_ticks=30 allows 1540.0 ms", "lower wcet_us=1400000");
  }

  @Test
  void differentPhasesLetComponentsShareAWorker() {
    assertThat(planNetwork(3, createEstimators(10)).isAdmitted()).isTrue();
    assertThat(planNetwork(3, createEstimators(0)).isAdmitted()).isFalse();
  }

  @Test
  void stepsThatEndEarlyDoNotCountAgainstTheNextOnes() {
    ComponentSpec[] estimators =
        IntStream.range(0, 10)
            .mapToObj(index -> createSlow("estimator-" + index, 360_000, 100, 10 * index, 60))
            .toArray(ComponentSpec[]::new);

    assertThat(planNetwork(3, estimators).admission().listRefusals()).isEmpty();
  }

  @Test
  void placementSpreadsComponentsThatCannotShareAWorker() {
    Placement.Result result = planNetwork(12, createEstimators(0));

    assertThat(result.admission().listRefusals()).isEmpty();
    assertThat(
            result.mode().tasks().stream()
                .filter(task -> task.spec().hasLongPeriod())
                .flatMap(task -> task.hosts().stream()))
        .doesNotHaveDuplicates();
  }

  @Test
  void longStepHardlyDelaysAShorterLatency() {
    assertThat(
            planNetwork(
                    3, createSlow("scada", 900_000, 40, 7, 30), createSlow("agc", 20_000, 8, 3, 2))
                .admission()
                .listRefusals())
        .isEmpty();
  }

  @Test
  void longerStepOfARunningComponentIsAnalyzedAgain() {
    Mode running = planNetwork(3, createSlow("scada", 300_000, 40, 7, 30)).mode();
    Mode longer =
        running.mapTasks(
            task ->
                task.spec().hasLongPeriod()
                    ? new Mode.Task(
                        createSlow("scada", 2_000_000, 40, 7, 30),
                        task.hosts(),
                        task.plannedFinishUs(),
                        0,
                        "")
                    : task);

    assertThat(Admission.analyzeChange(createTopology(3, 0), running, longer).listRefusals())
        .isNotEmpty();
  }

  private static ComponentSpec[] createEstimators(int phaseStrideTicks) {
    return IntStream.range(0, 4)
        .mapToObj(
            index -> createSlow("estimator-" + index, 300_000, 100, phaseStrideTicks * index, 10))
        .toArray(ComponentSpec[]::new);
  }

  private static ComponentSpec createSlow(
      String name, long wcetUs, int periodTicks, int phaseTicks, int latencyTicks) {
    StepRate rate = new StepRate(periodTicks, phaseTicks, latencyTicks);
    return new ComponentSpec(
        createComponent(name, wcetUs, 3, "relay").definition().withRate(rate), 3, List.of());
  }

  private static Placement.Result planNetwork(int workerCount, ComponentSpec... slowComponents) {
    List<Mode.Task> tasks =
        Stream.concat(Stream.of(RELAY), Stream.of(slowComponents))
            .map(spec -> new Mode.Task(spec, List.of(), 0, ""))
            .toList();
    return Placement.planInitialNetwork(
        createTopology(workerCount, 0),
        new Mode(Networks.TIMING, Networks.createNetwork(RELAY).substations(), tasks));
  }
}

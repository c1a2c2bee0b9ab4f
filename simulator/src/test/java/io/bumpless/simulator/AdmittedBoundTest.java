package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.api.PlanReport;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the admitted bound with whole cycles, from the start of the tick. One substation is
 * silent, so every tick waits for the input timeout.
 */
class AdmittedBoundTest {
  private static final int CASE_COUNT = 40;
  private static final List<Integer> RATES_HZ = List.of(10, 20, 30, 50, 60, 100, 120);

  /** With the turns at both ends, a hop takes at most the 0.2 ms that the analysis allows. */
  private static final SimulatedNetwork.Conditions HOPS =
      new SimulatedNetwork.Conditions(50_000, 100_000, 0, 0);

  @Test
  void boundHoldsAtEveryRateInOneSite() {
    for (int seed = 0; seed < CASE_COUNT; seed++) {
      checkBound(seed, 0);
    }
  }

  @Test
  void boundHoldsAtEveryRateAndLinkDelay() {
    for (int seed = 0; seed < CASE_COUNT; seed++) {
      checkBound(seed, 12_000);
    }
  }

  private static void checkBound(int seed, int maxLinkDelayUs) {
    Random random = new Random(seed);
    List<Topology.Link> links =
        Stream.of("01", "02", "12")
            .map(
                zones ->
                    new Topology.Link(
                        "zone-" + zones.charAt(0),
                        "zone-" + zones.charAt(1),
                        random.nextInt(maxLinkDelayUs / 2, maxLinkDelayUs + 1)))
            .toList();
    long inputWaitUs = 1000L * random.nextInt(5, 41);
    long deadlineUs = inputWaitUs + 4L * maxLinkDelayUs + 1000L * random.nextInt(10, 60);
    Timing timing =
        new Timing(RATES_HZ.get(random.nextInt(RATES_HZ.size())), deadlineUs, inputWaitUs);
    Network network = createNetwork(timing);
    Topology topology = new Topology(SimulatedCluster.createTopology(3, 3, 3, 0).nodes(), links);
    LatencyRun run = new LatencyRun(seed, topology, network, new LatencyRun.CpuCosts(1, 0));
    run.testbed.simulation.getNetwork().setConditions(HOPS);
    PlanReport plan = run.testbed.callLeader(service -> service.planChange(network));

    run.silenceSubstations("silent");
    LatencyRun.Result result = run.measureCycles(Disturbance.NONE, Duration.ofSeconds(3));

    assertThat(result.getQuantileUs(1))
        .as("slowest cycle of seed=%d with %s and %s", seed, timing, links)
        .isBetween(inputWaitUs, requireNonNull(plan.criticalPath()).deliveredUs());
    assertThat(result.missedCount()).isZero();
  }

  private static Network createNetwork(Timing timing) {
    List<String> names = List.of("fed", "silent");
    return new Network(
        timing,
        names.stream().map(name -> new SubstationSpec(name, name + "-probe", "group")).toList(),
        names.stream()
            .map(
                name ->
                    new ComponentDefinition(
                        name + "-probe",
                        "probe",
                        null,
                        "1",
                        List.of(name),
                        List.of(),
                        200,
                        new TreeMap<>(),
                        ComponentDefinition.FailedInputPolicy.FAIL,
                        false))
            .map(definition -> new ComponentSpec(definition, 3, List.of()))
            .toList());
  }
}

package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One group has a substation in the site that is lost, and one elsewhere. */
class LostSiteTest {
  private static final Timing TIMING = new Timing(20, 100_000, 40_000);
  private static final List<String> SUBSTATIONS = List.of("local", "remote");

  private final LatencyRun run =
      new LatencyRun(
          1, createTopology(), createNetwork(), new LatencyRun.CpuCosts(1, 0), List.of("remote"));
  private final SimulatedNetwork network = run.testbed.simulation.getNetwork();

  @ParameterizedTest
  @ValueSource(strings = {"zone-0", "zone-1", "zone-2"})
  void groupStopsWaitingForALostSiteAfterThreeTicks(String zone) {
    run.scheduleZoneOutage(zone, Duration.ofSeconds(1), Duration.ofSeconds(5));

    LatencyRun.Result result = run.measureCycles(Disturbance.NONE, Duration.ofSeconds(5));

    assertThat(result.missedCount()).isZero();
    assertThat(countWaitingTicks(result)).isBetween(1L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zone-0", "zone-1", "zone-2"})
  void otherSitesMissNothingWhenASiteReturns(String zone) {
    run.scheduleZoneOutage(zone, Duration.ofSeconds(1), Duration.ofSeconds(5));

    assertThat(run.measureCycles(Disturbance.NONE, Duration.ofSeconds(15)).missedCount()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 640: nothing tells in the first ticks that a lost site's inputs will not come",
      withExceptions = AssertionError.class)
  void noTickWaitsForALostSite() {
    run.scheduleZoneOutage("zone-0", Duration.ofSeconds(1), Duration.ofSeconds(5));

    assertThat(countWaitingTicks(run.measureCycles(Disturbance.NONE, Duration.ofSeconds(5))))
        .isZero();
  }

  @Test
  void clientThatAnswersNoPingsIsAwaitedForThreeSeconds() {
    network.addFilter((_, _, message) -> !(message instanceof SubstationRequest.Pong));
    run.testbed.getNames(NodeRole.GATEWAY).forEach(this::restartAndRecover);
    run.scheduleZoneOutage("zone-0", Duration.ofSeconds(1), Duration.ofSeconds(5));

    LatencyRun.Result result = run.measureCycles(Disturbance.NONE, Duration.ofSeconds(5));

    assertThat(result.missedCount()).isZero();
    assertThat(countWaitingTicks(result)).isGreaterThanOrEqualTo(3L * TIMING.rateHz());
  }

  /** The round trip of its client is almost two input waits. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 10, 30})
  void substationThatSkipsInputsAsAMemberFailsLosesNoLaterOne(int skippedTickCount) {
    network.setLinkDelaysNs(
        (sender, receiver) ->
            List.of(sender, receiver).contains(LatencyRun.SITE_CLIENT) ? 37_000_000 : 0);
    run.testbed.simulation.runFor(Duration.ofSeconds(3));
    long firstTick = run.testbed.getCurrentTick();

    run.testbed.simulation.getNode("gateway-0").crash();
    run.silenceSubstations("remote");
    run.testbed.simulation.runFor(Duration.ofMillis(50L * skippedTickCount));
    run.silenceSubstations();
    run.measureCycles(Disturbance.NONE, Duration.ofSeconds(1));

    assertThat(run.testbed.feed.getResults().values())
        .filteredOn(cycle -> cycle.tick() >= firstTick && cycle.substation().equals("remote"))
        .extracting(CycleResult::input)
        .contains(InputAnswer.ACCEPTED)
        .doesNotContain(InputAnswer.REFUSED);
  }

  private void restartAndRecover(String gateway) {
    run.testbed.simulation.getNode(gateway).killProcess();
    run.testbed.simulation.getNode(gateway).start();
    run.testbed.simulation.runFor(Duration.ofSeconds(4));
  }

  private static long countWaitingTicks(LatencyRun.Result result) {
    return result.latenciesUs().stream()
        .filter(latencyUs -> latencyUs > TIMING.inputWaitUs())
        .count();
  }

  private static Topology createTopology() {
    return SimulatedCluster.createTopology(3, 3, 3, 5_000);
  }

  private static Network createNetwork() {
    var definition =
        new ComponentDefinition(
            "scheme",
            "probe",
            null,
            "1",
            SUBSTATIONS,
            List.of(),
            200,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return new Network(
        TIMING,
        SUBSTATIONS.stream().map(name -> new SubstationSpec(name, "scheme", "group")).toList(),
        List.of(new ComponentSpec(definition, 3, List.of())));
  }
}

package io.bumpless.simulator;

import static io.bumpless.simulator.NetworkGenerator.TIMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.RolloutStatus;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.simulator.DefectiveType.Defect;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Rolls out a version whose defect starts about 5 s after the first wave, in virtual time. */
@Tag("slow")
class DefectiveRolloutTest {
  private static final int REGION_COUNT = 20;

  static Stream<Arguments> listCases() {
    return Stream.of(Defect.THROW, Defect.DIVERGE_IN_OUTPUT, Defect.DIVERGE_IN_STATE, Defect.CRASH)
        .flatMap(defect -> LongStream.range(0, 10).mapToObj(seed -> Arguments.of(defect, seed)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void defectIsRevertedInTheFirstWave(Defect defect, long seed) {
    Testbed testbed =
        new Testbed(new Simulation(seed), SimulatedCluster.createTopology(3, 6, 3, 0));
    DefectiveArtifact.uploadJar(testbed);
    Network initial = createNetwork(1, Defect.NONE, 0);
    testbed.operator.applyNetwork(initial);
    long defectTick = testbed.getCurrentTick() + TIMING.countTicks(5_500_000);
    ChangeRequest upgrade =
        new ChangeRequest("upgrade", createNetwork(2, defect, defectTick), null, false, "");

    testbed.callLeader(
        service ->
            service.startRollout(
                "operator", new RolloutRequest(upgrade, 15_000, List.of(), List.of("r7"))));
    testbed.simulation.runFor(Duration.ofSeconds(25));
    testbed.feed.drainCycles();

    RolloutStatus rollout = testbed.callLeader(service -> service.getRollout("upgrade"));
    assertThat(rollout.state()).isEqualTo(RolloutState.FAILED);
    assertThat(rollout.reason()).contains("r7-s0-filter0");
    assertThat(rollout.waves().getFirst().isReverted()).isTrue();
    assertThat(rollout.waves().get(1).state()).isNull();
    List<CycleResult> badCycles =
        testbed.feed.getResults().values().stream()
            .filter(result -> result.hasFailed() || SubstationFeed.isMissed(result))
            .toList();
    assertThat(badCycles).map(CycleResult::substation).containsOnly("r7-s0");
    var badTicks = badCycles.stream().mapToLong(CycleResult::tick).summaryStatistics();
    assertThat(badTicks.getMax() - badTicks.getMin()).isLessThan(TIMING.countTicks(3_000_000));
  }

  private static Network createNetwork(int version, Defect defect, long defectTick) {
    return new RegionalNetwork(REGION_COUNT, 1, 0)
        .createNetwork(
            probe ->
                new ComponentSpec(
                    probe.name().endsWith("filter0")
                        ? DefectiveArtifact.createDefinition(probe, version, defect, defectTick)
                        : probe,
                    3,
                    List.of()));
  }
}

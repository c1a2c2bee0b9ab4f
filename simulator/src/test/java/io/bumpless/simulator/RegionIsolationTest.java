package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three regions share all gateways, and two workers for everything but one estimator. */
class RegionIsolationTest {
  private static final List<String> SHARED_WORKERS = List.of("worker-0", "worker-1");
  private static final List<String> FAILING_WORKERS = List.of("worker-2", "worker-3");

  /** The longer outage exceeds the retention of outputs, so the shared workers rewind producers. */
  @ParameterizedTest
  @ValueSource(ints = {4, 20})
  void losingAllReplicasOfAComponentCostsOtherRegionsNoCycle(int outageSeconds) {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 4);
    SubstationFeed feed =
        new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
    SimulatedOperator operator =
        new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
    operator.applyNetwork(
        new RegionalNetwork(3, 2, 0)
            .createNetwork(
                definition ->
                    new ComponentSpec(
                        definition,
                        2,
                        definition.name().equals("r0-estimator")
                            ? FAILING_WORKERS
                            : SHARED_WORKERS)));
    simulation.runFor(Duration.ofSeconds(5));

    FAILING_WORKERS.forEach(worker -> simulation.getNode(worker).crash());
    simulation.runFor(Duration.ofSeconds(outageSeconds));
    FAILING_WORKERS.forEach(worker -> simulation.getNode(worker).start());
    simulation.runFor(Duration.ofSeconds(10));
    long recoveredTick = feed.getLastTick();
    simulation.runFor(Duration.ofSeconds(2));

    new HistoryChecker(feed).checkHistory(operator.getActivations());
    List<CycleResult> missed =
        feed.getResults().values().stream().filter(SubstationFeed::isMissed).toList();
    assertThat(missed.stream().map(CycleResult::substation).distinct())
        .containsOnly("r0-s0", "r0-s1");
    assertThat(missed.stream().mapToLong(CycleResult::tick).max().orElseThrow())
        .isLessThan(recoveredTick);
  }
}

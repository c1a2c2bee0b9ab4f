package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A change is planned while the wall clocks of all gateways are an hour fast. */
class ClockStepDuringChangeTest {
  private static final long OFFSET_US = 3_600_000_000L;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 3);
  private final List<String> gateways = cluster.getTopology().getNames(NodeRole.GATEWAY);
  private final SubstationFeed feed = new SubstationFeed(simulation, gateways);
  private final SimulatedOperator operator =
      new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));

  @Test
  void aNewGroupStartsAtTheTickOfTheRunningOnes() {
    operator.applyNetwork(createNetwork(2));
    simulation.runFor(Duration.ofSeconds(1));
    gateways.forEach(name -> simulation.getNode(name).setClockOffsetUs(OFFSET_US));
    simulation.runFor(Duration.ofSeconds(1));

    operator.applyNetwork(createNetwork(3));
    gateways.forEach(name -> simulation.getNode(name).setClockOffsetUs(0));
    simulation.runFor(Duration.ofSeconds(2));

    new HistoryChecker(feed).checkHistory(operator.getActivations());
    assertThat(feed.getResults().values()).isNotEmpty().noneMatch(SubstationFeed::isMissed);
  }

  private static Network createNetwork(int regionCount) {
    return new RegionalNetwork(regionCount, 1, 0)
        .createNetwork(definition -> new ComponentSpec(definition, 2, List.of()));
  }
}

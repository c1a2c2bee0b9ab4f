package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** All nodes lose power around the commit of a random change, and the managers stay down. */
class OutageWithoutManagersTest {
  private boolean isCommitted;

  static LongStream listSeeds() {
    // A component has no snapshot yet (22, 23), or the old disk has one from before the cut.
    return LongStream.concat(
        LongStream.range(0, Long.getLong("seedCount", 4)), LongStream.of(22, 23, 5, 41, 87, 97));
  }

  /** With an odd seed, one worker restarts on a disk from before the change. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void cyclesResume(long seed) {
    Simulation simulation = new Simulation(seed);
    var random = simulation.splitRandom();
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 4);
    Topology topology = cluster.getTopology();
    SubstationFeed feed = new SubstationFeed(simulation, topology.getNames(NodeRole.GATEWAY));
    SimulatedOperator operator =
        new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
    NetworkGenerator generator =
        new NetworkGenerator(random, topology.getNames(NodeRole.WORKER), 2);
    operator.submitChange(generator, false);
    operator.awaitActivation();
    simulation.runFor(Duration.ofMillis(random.nextInt(5_000)));
    MemoryStorage oldDisk =
        simulation.getNode("worker-0").getStorage().copyAfterPowerLoss(simulation.splitRandom());
    simulation.runFor(Duration.ofMillis(random.nextInt(6_000)));
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              isCommitted |= message instanceof GatewayCommand.Activate;
              return true;
            });
    operator.submitChange(generator, false);
    assertThat(simulation.runUntil(() -> isCommitted, Duration.ofSeconds(10))).isTrue();
    simulation.runFor(Duration.ofMillis(random.nextInt(600)));

    topology.nodes().forEach(node -> simulation.getNode(node.name()).crash());
    if (seed % 2 == 1) {
      simulation.getNode("worker-0").setStorage(oldDisk);
    }
    simulation.runFor(Duration.ofSeconds(1));
    for (NodeRole role : List.of(NodeRole.GATEWAY, NodeRole.WORKER)) {
      topology.getNames(role).forEach(name -> simulation.getNode(name).start());
    }
    simulation.runFor(Duration.ofSeconds(8));
    long recoveredTick = feed.getLastTick();
    simulation.runFor(Duration.ofSeconds(2));
    long lastTick = feed.getLastTick() - 5;
    topology.getNames(NodeRole.MANAGER).forEach(name -> simulation.getNode(name).start());
    simulation.runUntil(operator::isIdle, SimulationRun.PROGRESS_TIMEOUT);

    new HistoryChecker(feed).checkHistory(operator.getActivations());
    assertThat(
            feed.getResults().values().stream()
                .filter(result -> result.tick() > recoveredTick && result.tick() < lastTick)
                .map(SubstationFeed::isMissed)
                .distinct())
        .as("seed %d", seed)
        .containsExactly(false);
  }
}

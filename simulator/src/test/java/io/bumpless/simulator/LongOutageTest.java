package io.bumpless.simulator;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LongOutageTest {
  /** The commands of the outage exceed what a gateway buffers, and what a worker retains. */
  @Test
  void regionThatStepsWithoutInputsResumes() {
    FaultFixture fixture =
        new FaultFixture(
            1, SimulatedCluster.createTopology(1, 1, 1, 0), SimulatedCluster.MANAGER_SETTINGS);
    var relay =
        new ComponentDefinition(
            "a-relay",
            "probe",
            null,
            "1",
            List.of("a"),
            List.of(),
            2000,
            new TreeMap<>(Map.of("output_bytes", "65536")),
            ComponentDefinition.FailedInputPolicy.FAIL,
            true);
    fixture.applyNetwork(Probes.createNetwork(new ComponentSpec(relay, 1, List.of())));
    fixture.runSeconds(1);
    fixture.testbed.feed.drainCycles();
    fixture.crashNodes(NodeRole.GATEWAY);
    fixture.runSeconds(150);
    // The test's client would keep every command in memory.
    Runnable heal = fixture.simulation.getNetwork().partitionNodes(List.of("client"), false);
    fixture.startNodes(NodeRole.GATEWAY);
    long restartTick = fixture.testbed.getCurrentTick();

    fixture.waitForCutAfter(restartTick);

    heal.run();
    fixture.testbed.feed.setSubstations(List.of("a"));
    fixture.runSeconds(5);
    fixture.testbed.feed.drainCycles();
    fixture.testbed.checkDeadlines(
        result -> result.tick() > fixture.testbed.feed.getLastTick() - 20);
  }
}

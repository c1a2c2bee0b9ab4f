package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.runtime.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The second machine of a single replica is down at a tick whose snapshot is archived. */
class MissedArchiveSnapshotTest {
  private static final long ARCHIVE_INTERVAL_SECONDS = 5120;

  @Test
  void isHealthyOnlyOnceTheSnapshotIsCopied() throws IOException {
    long startSeconds = Simulation.START_UNIX_US / 1_000_000;
    long delaySeconds = Math.floorMod(-startSeconds, ARCHIVE_INTERVAL_SECONDS);
    long archivedTick =
        NetworkGenerator.TIMING.getTickAt((startSeconds + delaySeconds) * 1_000_000);
    Simulation simulation = new Simulation(1);
    simulation.runFor(Duration.ofSeconds(delaySeconds - 30));
    FaultFixture fixture =
        new FaultFixture(
            simulation,
            SimulatedCluster.createTopology(3, 2, 3, 0),
            SimulatedCluster.MANAGER_SETTINGS);
    fixture.applyNetwork(
        Probes.createNetwork(
            new ComponentSpec(
                Probes.createProbe("a-relay", 1, "a").definition(), 1, List.of("worker-0"))));
    fixture.runUntilJustBefore(archivedTick - 40);
    simulation.getNode("worker-1").crash();
    fixture.runSeconds(25);
    simulation.getNode("worker-1").start();
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());

    fixture.testbed.waitUntilHealthy();

    assertThat(simulation.getNode("worker-0").getStorage().list("archived-")).isNotEmpty();
    assertThat(simulation.getNode("worker-1").getStorage().list("archived-")).isNotEmpty();
  }
}

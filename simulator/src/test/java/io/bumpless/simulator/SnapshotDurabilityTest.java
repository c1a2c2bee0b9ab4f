package io.bumpless.simulator;

import static io.bumpless.simulator.Probes.createNetwork;
import static io.bumpless.simulator.Probes.createProbe;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.manager.ManagerSettings;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a masked fault of each worker in turn, the cut must still survive a power loss. */
class SnapshotDurabilityTest {

  @Test
  void workersThatAreReimagedInTurnKeepTheCut() {
    FaultFixture fixture = createFixtureWithCut();
    long cutTick = fixture.fetchCutTick();
    for (String worker : fixture.testbed.getNames(NodeRole.WORKER)) {
      fixture.testbed.waitUntil(
          () -> fixture.testbed.isSafeToStop(worker), () -> worker + " is not safe to stop");
      SimulatedNode node = fixture.simulation.getNode(worker);
      node.crash();
      node.setStorage(new MemoryStorage());
      node.start();
      fixture.runSeconds(2);
    }
    assertThat(fixture.fetchCutTick())
        .as("no newer cut has replaced the lost snapshots")
        .isEqualTo(cutTick);
    checkPowerLoss(fixture);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void outvotedWorkersKeepTheCutWithoutManagers(long seed) {
    FaultFixture fixture = new FaultFixture(seed, 3);
    fixture.testbed.operator.applyNetwork(createNetwork(createProbe("a-relay", 1, "a")));
    fixture.runSeconds(10);
    assertThat(fixture.fetchCutTick()).isPositive();
    fixture.crashNodes(NodeRole.MANAGER);
    for (String worker : fixture.testbed.getNames(NodeRole.WORKER)) {
      fixture.simulation.getNode(worker).crash();
      fixture.simulation.getNode(worker).start();
      fixture.runSeconds(5);
      fixture.corruptInput(worker);
      fixture.runSeconds(5);
    }
    checkPowerLoss(fixture);
    assertThat(fixture.fetchDivergenceCount()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aCorruptSnapshotIsReplacedBeforeItsWorkerCountsAsRecovered() throws IOException {
    FaultFixture fixture = createFixtureWithCut();
    SimulatedNode node = fixture.simulation.getNode("worker-0");
    node.crash();
    assertThat(node.getStorage().list("checkpoint-")).isNotEmpty();
    for (String name : node.getStorage().list("checkpoint-")) {
      try (StorageFile file = node.getStorage().open(name, Storage.AccessPattern.RANDOM)) {
        file.write(1000, ByteBuffer.allocate(Long.BYTES));
        file.sync();
      }
    }
    node.start();
    fixture.runSeconds(2);
    fixture.testbed.waitUntilHealthy();

    eraseDisks(fixture, "worker-1", "worker-2");
    checkPowerLoss(fixture);
  }

  @Test
  void aComponentWhoseStateIsLostFailsUntilItIsReplaced() {
    FaultFixture fixture = new FaultFixture(1, 3);
    fixture.testbed.operator.applyNetwork(createNetwork(createProbe("a-relay", 1, "a")));
    fixture.waitForCutAfter(0);

    eraseDisks(fixture, "worker-0", "worker-1", "worker-2");
    fixture.startNodes(NodeRole.WORKER);
    fixture.runSeconds(10);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.STATE_LOST)).isOne();
    assertThat(fixture.testbed.feed.getResults().values()).anyMatch(CycleResult::hasFailed);

    fixture.testbed.operator.applyNetwork(createNetwork(createProbe("a-relay", 2, "a")));
    long replacedTick = fixture.testbed.getCurrentTick();
    fixture.runSeconds(2);
    fixture.testbed.checkDeadlines(result -> result.tick() > replacedTick);
    assertThat(fixture.testbed.feed.getResults().values())
        .noneMatch(result -> result.tick() > replacedTick && result.hasFailed());
  }

  @Test
  void resettingAProducerDoesNotEndTheFailureOfItsConsumer() {
    FaultFixture fixture = new FaultFixture(1, 3);
    for (int version = 1; version <= 2; version++) {
      fixture.applyNetwork(
          createNetwork(
              createProbe("a-filter", version, "a"), createProbe("a-relay", 1, "a-filter")));
    }
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
    eraseDisks(fixture, "worker-0", "worker-1", "worker-2");
    fixture.startNodes(NodeRole.WORKER);
    fixture.runSeconds(10);

    RevertRequest reset = new RevertRequest("reset", "change-1", true, "");
    ChangeStatus status =
        fixture.testbed.awaitChange(service -> service.revertChange("operator", reset));
    assertThat(status.state()).isEqualTo(ChangeState.APPLIED);
    fixture.runSeconds(10);

    assertThat(fixture.testbed.feed.getResults().values())
        .filteredOn(
            result ->
                result.tick() >= status.activationTick() && result.input() == InputAnswer.ACCEPTED)
        .isNotEmpty()
        .allMatch(CycleResult::hasFailed);
  }

  private static void eraseDisks(FaultFixture fixture, String... workers) {
    for (String worker : workers) {
      fixture.simulation.getNode(worker).crash();
      fixture.simulation.getNode(worker).setStorage(new MemoryStorage());
    }
  }

  private static void checkPowerLoss(FaultFixture fixture) {
    fixture.crashNodes(NodeRole.WORKER);
    fixture.startNodes(NodeRole.WORKER);
    fixture.startNodes(NodeRole.MANAGER);
    fixture.runSeconds(10);
    long recoveredTick = fixture.testbed.getCurrentTick();
    fixture.runSeconds(1);
    fixture.testbed.checkHistory();
    fixture.testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
  }

  private static FaultFixture createFixtureWithCut() {
    FaultFixture fixture =
        new FaultFixture(
            1,
            SimulatedCluster.createTopology(3, 3, 3, 0),
            new ManagerSettings(Duration.ofSeconds(5), Duration.ofSeconds(40)));
    fixture.testbed.operator.applyNetwork(createNetwork(createProbe("a-relay", 1, "a")));
    fixture.waitForCutAfter(0);
    return fixture;
  }
}

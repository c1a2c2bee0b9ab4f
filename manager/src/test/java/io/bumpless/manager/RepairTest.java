package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.Deployment;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.StopVerdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairTest {
  private static final long REPAIR_SECONDS = ManagerFixture.REPAIR_DELAY.toSeconds() + 3;

  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void movesNothingForAShortRestart() {
    Deployment before = cluster.getDeployment();

    cluster.crashNodes("worker-0");
    cluster.runSeconds(4);
    cluster.startNodes("worker-0");
    cluster.runSeconds(REPAIR_SECONDS);

    assertThat(cluster.getDeployment()).isEqualTo(before);
  }

  @Test
  void replacesALostReplicaInTheUnusedZoneAndReturnsToThePinnedWorker() {
    cluster.crashNodes("worker-0");
    cluster.runSeconds(REPAIR_SECONDS);
    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-1", "worker-2");

    cluster.workers.getFirst().transferring.add("filter-0");
    cluster.startNodes("worker-0");
    cluster.runSeconds(5);
    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-0", "worker-1", "worker-2");

    cluster.workers.getFirst().transferring.clear();
    cluster.runSeconds(2);
    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-0", "worker-1");
  }

  @Test
  void keepsARepairUnderANewLeader() {
    cluster.crashNodes("worker-0");
    cluster.runSeconds(REPAIR_SECONDS);
    Deployment repaired = cluster.getDeployment();

    cluster.replaceLeader();
    cluster.runSeconds(5);

    assertThat(cluster.getDeployment()).isEqualTo(repaired);
  }

  @Test
  void repairsWhileAChangeIsHeld() {
    cluster.network.getComponent("filter-0").version = "2";
    cluster.holdChange("swap");

    cluster.crashNodes("worker-0");
    cluster.runSeconds(REPAIR_SECONDS);
    cluster.awaitResult(cluster.service.commitChange("operator", "swap"));
    cluster.awaitState("swap", ChangeState.APPLIED);

    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-1", "worker-2");
  }

  @Test
  void startsNoReplicaThatAMoveWouldStopUnlessTheMoveIsCancelled() {
    cluster.network.getComponent("filter-0").nodes = List.of("worker-1", "worker-3");
    cluster.holdChange("move");

    cluster.crashNodes("worker-0");
    cluster.runSeconds(REPAIR_SECONDS);
    assertThat(cluster.getHosts("filter-0")).doesNotContain("worker-2");

    cluster.awaitResult(cluster.service.cancelChange("operator", "move"));
    cluster.runSeconds(5);
    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-1", "worker-2");
  }

  @Test
  void postponesRepairWhileMostWorkersAreDown() {
    Deployment before = cluster.getDeployment();

    cluster.crashNodes("worker-0", "worker-1", "worker-2");
    cluster.runSeconds(3 * REPAIR_SECONDS);
    assertThat(cluster.getDeployment()).isEqualTo(before);

    cluster.startNodes("worker-2");
    cluster.runSeconds(3);
    assertThat(cluster.getDeployment())
        .as("workers of one outage return one by one")
        .isEqualTo(before);

    cluster.runSeconds(REPAIR_SECONDS);
    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-2", "worker-3");
  }

  @Test
  void triplesTheDelayForWorkersThatFailTogether() {
    Deployment before = cluster.getDeployment();
    cluster.crashNodes("worker-0", "worker-1");
    cluster.runSeconds(2 * REPAIR_SECONDS);
    assertThat(cluster.getDeployment()).isEqualTo(before);

    cluster.runSeconds(REPAIR_SECONDS);
    assertThat(cluster.getHosts("filter-0")).containsOnly("worker-2", "worker-3");
  }

  @Test
  void keepsTheTripledDelayWhenOneOfTheWorkersReturnsFirst() {
    Deployment before = cluster.getDeployment();
    cluster.crashNodes("worker-0", "worker-1");
    cluster.runSeconds(REPAIR_SECONDS);
    cluster.startNodes("worker-0");
    cluster.runSeconds(REPAIR_SECONDS / 2);
    assertThat(cluster.getDeployment()).isEqualTo(before);

    cluster.runSeconds(REPAIR_SECONDS);
    assertThat(cluster.getHosts("filter-0")).contains("worker-0").doesNotContain("worker-1");
  }

  @Test
  void postponesRepairOfAZoneAndReturnsReplicasToIt() {
    ManagerFixture large = new ManagerFixture(6);
    large.applyChange("initial");
    Deployment before = large.getDeployment();
    List<String> zoneWorkers = List.of("worker-1", "worker-3", "worker-5");

    zoneWorkers.forEach(large::crashNodes);
    large.runSeconds(3 * REPAIR_SECONDS);
    assertThat(large.getDeployment()).isEqualTo(before);

    large.runSeconds(9 * REPAIR_SECONDS);
    assertThat(large.getHosts("control-1")).hasSize(2).doesNotContainAnyElementsOf(zoneWorkers);

    zoneWorkers.forEach(large::startNodes);
    large.runSeconds(5);
    assertThat(large.getHosts("control-1")).hasSize(2).filteredOn(zoneWorkers::contains).hasSize(1);
  }

  @Test
  void drainsAWorkerUntilItIsSafeToStop() {
    TestNetwork.Component filter = cluster.network.getComponent("filter-0");
    filter.replicas = 1;
    filter.nodes = List.of("worker-0");
    cluster.applyChange("single");
    cluster.runSeconds(2);
    assertThat(checkSafeToStop("worker-0").reasons())
        .singleElement()
        .asString()
        .contains("filter-0");

    cluster.awaitResult(cluster.service.setDrained("administrator", "worker-0", true));
    cluster.runSeconds(3);

    assertThat(cluster.getDeployment().components().values())
        .noneMatch(component -> component.hosting().hosts().contains("worker-0"));
    assertThat(checkSafeToStop("worker-0").isSafe()).isTrue();
  }

  @Test
  void retiredWorkersAreNoProblemAndDelayNoRepair() {
    ManagerFixture large = new ManagerFixture(9);
    large.applyChange("initial");
    String[] retired = {"worker-4", "worker-5", "worker-6", "worker-7", "worker-8"};
    for (String worker : retired) {
      large.awaitResult(large.service.setDrained("administrator", worker, true));
    }
    large.runSeconds(5);
    large.crashNodes(retired);
    large.runSeconds(3);
    assertThat(large.awaitResult(large.service.getStatus()).problems())
        .noneMatch(problem -> problem.kind() == Problem.Kind.NODE_DOWN);

    large.crashNodes("worker-0");
    large.runSeconds(REPAIR_SECONDS);

    assertThat(large.getHosts("filter-0")).hasSize(2).doesNotContain("worker-0");
  }

  @Test
  void aDrainedWorkerThatStopsWithReplicasIsAProblem() {
    cluster.workers.forEach(worker -> worker.transferring.add("filter-0"));
    cluster.awaitResult(cluster.service.setDrained("administrator", "worker-0", true));
    cluster.crashNodes("worker-0");
    cluster.runSeconds(3);

    assertThat(cluster.awaitResult(cluster.service.getStatus()).problems())
        .anyMatch(problem -> problem.kind() == Problem.Kind.NODE_DOWN);
  }

  @Test
  void workersThatWereLostLongAgoDelayNoRepair() {
    ManagerFixture large = new ManagerFixture(9);
    large.applyChange("initial");
    large.crashNodes("worker-4", "worker-5", "worker-6", "worker-7", "worker-8");
    large.runSeconds(12 * REPAIR_SECONDS);

    large.crashNodes("worker-0");
    large.runSeconds(REPAIR_SECONDS);

    assertThat(large.getHosts("filter-0")).hasSize(2).doesNotContain("worker-0");
  }

  @Test
  void reportsAGatewayUnsafeToStopRightAfterAnotherHasStopped() {
    assertThat(checkSafeToStop("gateway-0").isSafe()).isTrue();

    cluster.crashNodes("gateway-1");

    assertThat(checkSafeToStop("gateway-0").reasons())
        .contains(
            "group group-sub-0 would lose its majority of recovered gateways: gateway-1 is down");
  }

  @Test
  void givesASingleReplicaASnapshotReplicaInAnotherZone() {
    cluster.network.addComponent("single", "sub-0");
    cluster.network.getComponent("single").replicas = 1;
    cluster.network.getComponent("single").nodes = List.of("worker-2");

    cluster.applyChange("add");
    cluster.runSeconds(2);

    assertThat(cluster.getComponent("single").hosting().snapshotReplicas())
        .containsExactly("worker-3");
  }

  private StopVerdict checkSafeToStop(String node) {
    return cluster.awaitResult(cluster.service.checkSafeToStop(node));
  }
}

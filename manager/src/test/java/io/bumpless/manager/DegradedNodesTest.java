package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DegradedNodesTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();
  private final TestNetwork.Component filter = cluster.network.getComponent("filter-0");

  @BeforeEach
  void upgradeFilter() {
    filter.version = "2";
  }

  @Test
  void appliesWithoutDeadNodesAndUpdatesThemWhenTheyReturnEmpty() {
    cluster.crashNodes("worker-0", "gateway-0");
    cluster.workers.getFirst().wipeDisk();

    ChangeStatus status = cluster.applyChange("swap");
    cluster.startNodes("worker-0", "gateway-0");
    cluster.runSeconds(1);

    assertThat(cluster.workers.getFirst().assignment.epochs())
        .contains(new Epoch(status.epoch(), status.activationTick()));
    assertThat(cluster.gateways.getFirst().assignment.groups())
        .isEqualTo(cluster.gateways.getLast().assignment.groups());
  }

  @Test
  void placesAnAddedComponentAgainIfItLacksAQuorumAndWorkersReturnBeforeTheCommit() {
    String[] nodes = {"worker-1", "worker-2", "worker-3", "gateway-0", "gateway-1"};
    cluster.crashNodes(nodes);
    cluster.runSeconds(2);
    cluster.submitEdit(
        "addition",
        true,
        network -> {
          network.addComponent("stage", "sub-0");
          network.getComponent("stage").replicas = 3;
        });
    cluster.awaitState("addition", ChangeState.PREPARING);
    assertThat(listPlannedTargets("stage")).containsExactly("worker-0");

    cluster.startNodes(nodes);
    cluster.awaitState("addition", ChangeState.HELD);

    assertThat(listPlannedTargets("stage")).hasSize(3);
  }

  @Test
  void replacesARemovedWorkerThatStillHasReplicas() {
    assertThat(cluster.getHosts("filter-0")).contains("worker-0");

    removeNode("worker-0");
    cluster.runSeconds(3);
    cluster.takeCheckpoint();
    cluster.runSeconds(3);

    assertThat(cluster.getHosts("filter-0")).hasSize(2).doesNotContain("worker-0");
    cluster.applyChange("swap");
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker-0", "gateway-0"})
  void appliesAChangeAndReportsStatusBeforeARemovedNodeIsReplaced(String name) {
    removeNode(name);

    cluster.applyChange("swap");

    assertThat(cluster.awaitResult(cluster.service.getStatus()).nodes())
        .extracting(ClusterStatus.Node::name)
        .contains("worker-1")
        .doesNotContain(name);
  }

  @Test
  void changeAndPreviewWaitForWorkersThatReturnWithinTheRepairDelay() {
    var preview = growWhileOnlyADrainedWorkerIsUp();

    cluster.runSeconds(3);
    assertThat(preview).isNotDone();
    assertThat(cluster.getChange("grow").state()).isEqualTo(ChangeState.QUEUED);
    cluster.startNodes("worker-1", "worker-2", "worker-3");

    assertThat(cluster.awaitResult(preview).plan().refusals()).isEmpty();
    cluster.awaitState("grow", ChangeState.APPLIED);
  }

  @Test
  void changeAndPreviewAreRefusedOnceTheWorkersHaveOutlastedTheRepairDelay() {
    var preview = growWhileOnlyADrainedWorkerIsUp();

    cluster.runSeconds(12);

    assertThat(preview).isDone();
    assertThat(preview.join().plan().refusals()).isNotEmpty();
    assertThat(cluster.getChange("grow").state()).isEqualTo(ChangeState.REFUSED);
  }

  private List<String> listPlannedTargets(String name) {
    return cluster.log.readState().desired().transitions().getFirst().edits().stream()
        .filter(edit -> edit.spec().name().equals(name))
        .flatMap(edit -> edit.targets().stream())
        .toList();
  }

  /** A change may not name a removed worker. */
  private void removeNode(String name) {
    cluster.removeNode(name);
    cluster.network.components.values().forEach(component -> component.nodes = List.of());
  }

  /** The drained worker inspects the new code, but cannot host it. */
  private CompletableFuture<ChangePreview> growWhileOnlyADrainedWorkerIsUp() {
    cluster.awaitResult(cluster.service.setDrained(ManagerFixture.USER, "worker-0", true));
    cluster.network.addRegion(2);
    cluster.crashNodes("worker-1", "worker-2", "worker-3");
    cluster.runSeconds(2);
    cluster.submitChange("grow");
    return cluster.service.previewChange(
        ManagerFixture.USER,
        new ChangeRequest("preview", cluster.network.build(), null, false, ""));
  }

  @Test
  void pollsMaskPausesOnlyWhileEveryNodeOfTheRoleIsReady() {
    assertThat(recordPauseMasking())
        .containsOnly(entry("worker-1", true), entry("gateway-1", true));

    cluster.crashNodes("worker-0");
    assertThat(recordPauseMasking())
        .containsOnly(entry("worker-1", false), entry("gateway-1", true));

    cluster.startNodes("worker-0");
    cluster.gateways.getFirst().isVoter = false;
    assertThat(recordPauseMasking())
        .containsOnly(entry("worker-1", true), entry("gateway-1", false));

    cluster.workers.getFirst().transferring.add("filter-0");
    assertThat(recordPauseMasking()).containsEntry("worker-1", false);
  }

  /** Runs for 2 s, and returns the flag of the last poll of one worker and one gateway. */
  private Map<String, Boolean> recordPauseMasking() {
    Map<String, Boolean> flagsByNode = new HashMap<>();
    Runnable removeFilter =
        cluster
            .simulation
            .getNetwork()
            .addFilter(
                (_, receiver, message) -> {
                  if (message instanceof WorkerCommand.Poll poll) {
                    flagsByNode.put(receiver, poll.isPauseMasked());
                  } else if (message instanceof GatewayCommand.Poll poll) {
                    flagsByNode.put(receiver, poll.isPauseMasked());
                  }
                  return true;
                });
    cluster.runSeconds(2);
    removeFilter.run();
    flagsByNode.keySet().retainAll(List.of("worker-1", "gateway-1"));
    return flagsByNode;
  }

  @Test
  void appliesWithoutAWorkerThatAnswersPollsButStoresNoPlan() {
    cluster.workers.getFirst().storesAssignments = false;

    ChangeStatus status = cluster.applyChange("swap");

    assertThat(cluster.workers.getFirst().assignment.latestEpoch()).isLessThan(status.epoch());
  }

  @Test
  void doesNotCountAWorkerWithoutThePlanAsPrepared() {
    cluster.workers.get(0).storesAssignments = false;
    cluster.workers.get(1).unprepared.add("filter-0");

    cluster.submitChange("swap");
    cluster.runSeconds(20);

    assertThat(cluster.getChange("swap").reason()).startsWith("filter-0 has 0 of 1 required");
  }

  @Test
  void waitsForASlowThirdReplicaOnlyUntilTheStragglerTimeout() {
    swapWithThreeReplicas(() -> cluster.workers.getFirst().unprepared.add("filter-0"));
    cluster.runSeconds(2);

    assertThat(cluster.getChange("swap").reason())
        .isEqualTo("filter-0 on worker-0 is loading or rehearsing");
    assertThat(cluster.awaitState("swap", ChangeState.APPLIED).warnings())
        .contains(
            "it was committed with reduced redundancy: filter-0 on worker-0 is loading or rehearsing");
  }

  @Test
  void waitsOnlyBrieflyForTheThirdRehearsalOfALoadedVersion() {
    swapWithThreeReplicas(() -> cluster.workers.getFirst().unrehearsed.add("filter-0"));
    cluster.runSeconds(1);

    assertThat(cluster.getChange("swap").state()).isEqualTo(ChangeState.APPLIED);
    assertThat(cluster.getChange("swap").warnings()).noneMatch(line -> line.contains("redundancy"));
  }

  @Test
  void commitsNoLoadedVersionWithoutItsSecondRehearsal() {
    cluster.workers.getFirst().unrehearsed.add("filter-0");
    cluster.submitChange("swap");
    cluster.runSeconds(20);

    assertThat(cluster.getChange("swap").state()).isEqualTo(ChangeState.PREPARING);
  }

  @Test
  void doesNotWaitForTheThirdRehearsalOfAnUneditedComponent() {
    swapWithThreeReplicas(() -> cluster.workers.getFirst().unprepared.add("control-0"));
    cluster.runSeconds(1);

    assertThat(cluster.getChange("swap").state()).isEqualTo(ChangeState.APPLIED);
  }

  @Test
  void waitsOnlyBrieflyForAWorkerThatRunsNoEditedComponent() {
    swapWithThreeReplicas(() -> cluster.workers.getLast().storesAssignments = false);
    cluster.runSeconds(1);

    assertThat(cluster.getChange("swap").state()).isEqualTo(ChangeState.APPLIED);
  }

  @Test
  void commitsNoVersionThatOnlyOneOfTwoWorkingReplicasHasRehearsed() {
    cluster.workers.getFirst().unprepared.add("filter-0");

    cluster.submitChange("swap");
    cluster.runSeconds(20);

    assertThat(cluster.getChange("swap").reason())
        .isEqualTo("filter-0 on worker-0 is loading or rehearsing");
    cluster.workers.getFirst().unprepared.clear();
    cluster.awaitState("swap", ChangeState.APPLIED);
  }

  /** Region 0 runs on the first three workers, and the last runs one replica of its third stage. */
  private void swapWithThreeReplicas(Runnable degradation) {
    cluster.network.addComponent("monitor-0", "control-0");
    for (String name : List.of("filter-0", "control-0", "monitor-0")) {
      cluster.network.getComponent(name).replicas = 3;
      cluster.network.getComponent(name).nodes =
          List.of("worker-0", "worker-1", name.equals("monitor-0") ? "worker-3" : "worker-2");
    }
    cluster.applyChange("replicate");
    cluster.runSeconds(5);
    degradation.run();
    filter.version = "3";
    cluster.submitChange("swap");
  }

  @Test
  void waitsForAStateTransferAndReportsItsProgress() {
    filter.nodes = List.of("worker-0", "worker-3");
    cluster.workers.get(3).transferring.add("filter-0");

    cluster.submitChange("move");
    cluster.runSeconds(20);

    assertThat(cluster.getChange("move").transfers())
        .containsExactly(new ChangeStatus.Transfer("filter-0", "worker-3", false, 4, 8));
    cluster.workers.get(3).transferring.clear();
    cluster.awaitState("move", ChangeState.APPLIED);
  }

  @Test
  void keepsTheOldReplicaWhenTheDestinationDiesInMidTransfer() {
    filter.replicas = 1;
    filter.nodes = List.of("worker-3");
    cluster.workers.get(3).transferring.add("filter-0");
    cluster.submitChange("move");
    cluster.runSeconds(1);

    cluster.crashNodes("worker-3");
    cluster.awaitState("move", ChangeState.APPLIED);
    cluster.runSeconds(20);

    assertThat(cluster.getHosts("filter-0")).singleElement().isIn("worker-0", "worker-1");
  }

  @Test
  void doesNotCommitWithoutAGatewayMajority() {
    cluster.crashNodes("gateway-0", "gateway-1");

    cluster.submitChange("swap");
    cluster.runSeconds(20);

    assertThat(cluster.getChange("swap").reason()).contains("no majority", "group-sub-0");
    cluster.startNodes("gateway-1");
    cluster.awaitState("swap", ChangeState.APPLIED);
  }

  @Test
  void requiresTwoPreparedReplicasOfAVotedComponent() {
    filter.replicas = 3;
    filter.nodes = List.of("worker-0", "worker-1", "worker-2");
    cluster.applyChange("triple");
    filter.version = "3";
    cluster.workers.subList(0, 2).forEach(worker -> worker.unprepared.add("filter-0"));

    cluster.submitChange("swap");
    cluster.runSeconds(20);

    assertThat(cluster.getChange("swap").reason()).startsWith("filter-0 has 1 of 2 required");
  }

  @Test
  void delaysTheFirstPlacementForWorkersThatAreStarting() {
    ManagerFixture starting = new ManagerFixture(4);
    starting.crashNodes("worker-0", "worker-1");
    starting.submitChange("initial");
    starting.runSeconds(5);

    starting.startNodes("worker-0", "worker-1");
    starting.awaitState("initial", ChangeState.APPLIED);

    assertThat(starting.getComponent("filter-0").hosting().getHolders())
        .containsExactly("worker-0", "worker-1");
  }

  @Test
  void commitWaitsUntilAQuorumOfEachUneditedComponentHasThePlan() {
    cluster.network.getComponent("control-0").nodes = List.of("worker-2", "worker-3");
    cluster.applyChange("separation");
    cluster.takeCheckpoint();
    assertThat(cluster.getHosts("control-0")).containsOnly("worker-2", "worker-3");
    cluster.workers.get(2).storesAssignments = false;
    cluster.workers.get(3).storesAssignments = false;

    cluster.network.getComponent("filter-0").version = "2";
    cluster.submitChange("upgrade");
    cluster.runSeconds(10);

    assertThat(cluster.awaitState("upgrade", ChangeState.PREPARING).reason()).contains("control-0");
    cluster.workers.get(3).storesAssignments = true;
    cluster.awaitState("upgrade", ChangeState.APPLIED);
  }

  @Test
  void revertCommitsWhileAMinorityOfAnUneditedComponentIsDown() {
    cluster.network.getComponent("control-0").replicas = 3;
    cluster.network.getComponent("control-0").nodes = List.of("worker-1", "worker-2", "worker-3");
    cluster.applyChange("separation");
    cluster.takeCheckpoint();
    cluster.network.getComponent("filter-0").version = "3";
    cluster.applyChange("upgrade");
    cluster.crashNodes("worker-3");

    cluster.submitRevert("undo", "upgrade", false);

    cluster.awaitState("undo", ChangeState.APPLIED);
  }
}

package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.api.ChangeState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void retiresOldRevisionsAndRemovedRegionsAtTheNextCut() {
    cluster.network.getComponent("filter-0").version = "2";
    cluster.network.removeRegion(1);
    cluster.applyChange("swap");
    assertThat(cluster.getComponent("filter-0").revisions()).hasSize(2);
    assertThat(cluster.getDeployment().components()).hasSize(4);

    long tick = cluster.takeCheckpoint();

    assertThat(cluster.getComponent("filter-0").revisions())
        .extracting(WorkerAssignment.Revision::epoch)
        .containsExactly(2L);
    assertThat(cluster.getDeployment().components()).hasSize(2);
    assertThat(cluster.gateways.getFirst().assignment.groups())
        .extracting(GatewayAssignment.GroupPlan::cutTick)
        .containsExactly(tick);
  }

  /** Whole snapshots of this state would be 20 s apart. */
  @Test
  void waitsForTheInputsOfALoadingReplicaAsLongAsWholeSnapshotsWould() {
    cluster.network.getComponent("filter-0").params.put("state_bytes", "200000000");
    cluster.applyChange("grow");
    cluster.takeCheckpoint();
    long firstTick = cluster.takeCheckpoint();
    cluster.workers.forEach(worker -> worker.unreceivedTick = firstTick + 1);

    for (int count = 0; count < 2; count++) {
      cluster.takeCheckpoint();
      assertThat(cluster.getComponent("filter-0").cutTick()).isEqualTo(firstTick);
    }
    long lastTick = cluster.takeCheckpoint();

    assertThat(cluster.getComponent("filter-0").cutTick()).isEqualTo(lastTick);
  }

  @Test
  void intervalFollowsTheRecoveryTime() {
    cluster.network.getComponent("filter-0").wcetUs = 20_000;
    cluster.applyChange("busy");
    assertThat(listIntervalsUs()).containsOnly(10_000_000L);

    Timing timing = cluster.network.timing;
    cluster.network.timing =
        new Timing(timing.rateHz(), timing.deadlineUs(), timing.inputWaitUs(), 10);
    cluster.applyChange("quicker");
    cluster.runSeconds(1);

    assertThat(listIntervalsUs()).contains(5_000_000L);
  }

  @Test
  void completesWhileAChangeIsCommitted() {
    long tick = cluster.getTick();
    cluster.gateways.forEach(gateway -> gateway.activates = false);
    cluster.network.getComponent("filter-0").version = "2";
    cluster.submitChange("swap");
    cluster.awaitState("swap", ChangeState.COMMITTED);

    cluster.workers.forEach(worker -> worker.checkpointTick = tick);
    cluster.runSeconds(7);

    assertThat(cluster.getComponent("filter-0").cutTick()).isEqualTo(tick);
  }

  @Test
  void staysBeforeAnActivationThatIsNotLogged() {
    long tickBefore = cluster.takeCheckpoint();
    cluster.log.isLost = entry -> entry instanceof LogEntry.Apply;
    cluster.network.getComponent("filter-0").version = "2";
    cluster.submitChange("swap");
    cluster.awaitState("swap", ChangeState.COMMITTED);
    cluster.runSeconds(1);

    long tickAfter = cluster.takeCheckpoint();

    assertThat(cluster.getComponent("filter-0").cutTick()).isEqualTo(tickBefore);
    assertThat(cluster.getComponent("filter-1").cutTick()).isEqualTo(tickAfter);
  }

  @Test
  void survivesAChangeBetweenItsPlanningAndItsEntry() {
    LogEntry.Maintain cut = interceptCut();
    cluster.network.getComponent("filter-0").nodes = List.of("worker-2", "worker-3");
    cluster.applyChange("move");

    proposeLate(cut);

    assertThat(cluster.getComponent("filter-0").cutTick()).isEqualTo(cut.cuts().getFirst().tick());
    assertThat(cluster.getComponent("filter-0").hosting().targets())
        .containsExactly("worker-2", "worker-3");
  }

  @Test
  void isDiscardedAfterAResolution() {
    LogEntry.Maintain cut = interceptCut();
    cluster.logTrust("filter-0", ComponentTrust.INITIAL);

    proposeLate(cut);

    assertThat(cluster.getComponent("filter-0").cutTick()).isZero();
  }

  /** Returns the first proposal of a cut. It and all later maintenance are lost. */
  private LogEntry.Maintain interceptCut() {
    List<LogEntry.Maintain> proposals = new ArrayList<>();
    cluster.log.isLost =
        entry -> entry instanceof LogEntry.Maintain maintain && proposals.add(maintain);
    cluster.takeCheckpoint();
    return proposals.stream()
        .filter(maintain -> !maintain.cuts().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private void proposeLate(LogEntry.Maintain maintain) {
    cluster.log.isLost =
        entry ->
            entry instanceof LogEntry.Maintain other
                && other.baseVersion() != maintain.baseVersion();
    cluster.log.propose(VersionedCodec.ENTRY.encode(maintain));
    cluster.runSeconds(1);
  }

  @Test
  void requiresEachSnapshotOnTwoWorkers() {
    long tick = cluster.getTick();
    cluster.workers.subList(1, 4).forEach(worker -> worker.checkpointTick = tick);
    cluster.runSeconds(7);
    assertThat(cluster.getComponent("control-0").cutTick()).isZero();

    cluster.workers.getFirst().checkpointTick = tick;
    cluster.runSeconds(7);

    assertThat(cluster.getComponent("control-0").cutTick()).isEqualTo(tick);
  }

  @Test
  void requiresTheResultsOnAMajorityOfGateways() {
    cluster.gateways.subList(0, 2).forEach(gateway -> gateway.maxResultTick = 0);
    long tick = cluster.takeCheckpoint();
    assertThat(cluster.getComponent("control-0").cutTick()).isZero();

    cluster.gateways.getFirst().maxResultTick = tick;
    cluster.runSeconds(2);

    assertThat(cluster.getComponent("control-0").cutTick()).isEqualTo(tick);
  }

  /** A wrong worker may have corrupted its former pipeline after the tick of such a cut. */
  @Test
  void cutBeforeTheEndOfThePipelinesDoesNotEndTheVoteOnLocalInputs() {
    for (String name : List.of("filter-0", "control-0")) {
      cluster.network.getComponent(name).replicas = 3;
      cluster.network.getComponent(name).nodes = List.of("worker-0", "worker-1", "worker-2");
    }
    cluster.applyChange("pipelines");
    cluster.takeCheckpoint();
    long tick = cluster.getTick();
    cluster.gateways.forEach(gateway -> gateway.maxResultTick = tick);
    cluster.network.getComponent("control-0").nodes = List.of("worker-0", "worker-1", "worker-3");
    cluster.network.addComponent("monitor", "filter-0");
    cluster.network.getComponent("monitor").replicas = 3;
    cluster.network.getComponent("monitor").nodes = List.of("worker-2", "worker-3", "worker-0");
    cluster.applyChange("join");
    cluster.workers.forEach(worker -> worker.checkpointTick = tick);
    cluster.runSeconds(7);

    assertThat(cluster.getComponent("control-0").hosting().hasUnconfirmedHosts()).isTrue();
    assertThat(cluster.getComponent("control-0").cutTick()).isEqualTo(tick);
    assertThat(cluster.workers.getFirst().assignment.routes())
        .anyMatch(StreamRoute::isLocalCopyVoted);

    cluster.gateways.forEach(gateway -> gateway.maxResultTick = Long.MAX_VALUE);
    cluster.runSeconds(7);
    cluster.takeCheckpoint();
    assertThat(cluster.workers.getFirst().assignment.routes())
        .noneMatch(StreamRoute::isLocalCopyVoted);
  }

  @Test
  void keepsFormerHostsAsSnapshotReplicasUntilTheNextCut() {
    cluster.takeCheckpoint();
    cluster.network.getComponent("filter-0").nodes = List.of("worker-2", "worker-3");
    cluster.applyChange("move");
    cluster.runSeconds(2);
    assertThat(cluster.getComponent("filter-0").hosting().snapshotReplicas())
        .containsOnly("worker-0", "worker-1");

    cluster.takeCheckpoint();

    assertThat(cluster.getComponent("filter-0").hosting().getHolders())
        .containsOnly("worker-2", "worker-3");
  }

  private List<Long> listIntervalsUs() {
    return cluster.workers.stream()
        .flatMap(FakeWorker::listRegions)
        .map(region -> region.checkpoints().intervalUs())
        .toList();
  }
}

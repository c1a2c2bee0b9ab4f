package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.PlanReport;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OperatorControlTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();
  private final TestNetwork.Component filter = cluster.network.getComponent("filter-0");

  @BeforeEach
  void upgradeFilter() {
    filter.version = "2";
  }

  @Test
  void plansWithoutWritingToTheLog() {
    filter.nodes = List.of("worker-0", "worker-3");
    cluster.network.removeRegion(1);
    cluster.network.addComponent("monitor", "sub-0");
    ClusterState.Snapshot before = cluster.log.readState();

    PlanReport report = cluster.awaitResult(cluster.service.planChange(cluster.network.build()));

    assertThat(report.refusals()).isEmpty();
    assertThat(report.addedComponents()).containsExactly("monitor");
    assertThat(report.changedComponents()).containsExactly("filter-0");
    assertThat(report.movedComponents()).containsExactly("filter-0");
    assertThat(report.deletedState()).containsOnlyKeys("filter-1", "control-1");
    assertThat(cluster.log.readState()).isEqualTo(before);
  }

  @Test
  void planCountsADroppedTableAsDeletedState() {
    cluster.workers.forEach(worker -> worker.droppedTables.put("history", 4L));
    cluster.network.getComponent("filter-0").version = "2";

    PlanReport report = cluster.awaitResult(cluster.service.planChange(cluster.network.build()));

    assertThat(report.deletedState()).containsOnlyKeys("filter-0").containsValue(4L);
    assertThat(report.warnings())
        .contains("the new version of filter-0 deletes the tables [history]");
  }

  @Test
  void refusesAnOutdatedBaseEpoch() {
    cluster.applyChange("swap");

    cluster.awaitResult(
        cluster.service.submitChange(
            "operator", new ChangeRequest("stale", cluster.network.build(), 1L, false, "")));

    assertThat(cluster.awaitState("stale", ChangeState.REFUSED).reason())
        .contains("epoch 1", "epoch 2");
  }

  @Test
  void holdsAChangeAcrossLeadersUntilItIsCancelled() {
    cluster.holdChange("swap");
    cluster.replaceLeader();
    cluster.runSeconds(70);
    assertThat(cluster.getChange("swap").rehearsals())
        .containsExactly(new ChangeStatus.Rehearsal("filter-0", 8, 3, 1000));

    ChangeStatus status = cluster.awaitResult(cluster.service.cancelChange("approver", "swap"));

    assertThat(status.state()).isEqualTo(ChangeState.ROLLED_BACK);
    assertThat(status.decidedBy()).isEqualTo("approver");
    assertThat(cluster.decisions).containsOnlyKeys(1L);
  }

  @Test
  void doesNotCommitAHeldChangeWhoseReplicasAreDown() {
    cluster.holdChange("swap");
    cluster.crashNodes("worker-0", "worker-1");
    cluster.runSeconds(2);

    assertThatThrownBy(() -> commitChange("operator", "swap"))
        .hasMessageContaining("not ready: filter-0");
  }

  @Test
  void requiresASecondApprover() {
    setSafeguard(Safeguard.SECOND_APPROVER, true);
    cluster.submitChange("swap");
    cluster.awaitState("swap", ChangeState.HELD);

    assertThatThrownBy(() -> commitChange(ManagerFixture.USER, "swap"))
        .hasMessageContaining("second approver");
    commitChange("approver", "swap");

    assertThat(cluster.awaitState("swap", ChangeState.APPLIED).decidedBy()).isEqualTo("approver");
  }

  @Test
  void aRequestThatChangesNothingStillNeedsAMajority() {
    cluster.log.isLost = _ -> true;

    assertThatThrownBy(() -> setSafeguard(Safeguard.FREEZE, false))
        .hasMessageContaining("no majority");
    assertThatThrownBy(
            () ->
                cluster.awaitResult(cluster.service.setDrained("administrator", "worker-3", false)))
        .hasMessageContaining("no majority");
  }

  @Test
  void admitsOnlyRevertsDuringAFreeze() {
    cluster.applyChange("swap");
    cluster.holdChange("held");

    setSafeguard(Safeguard.FREEZE, true);
    cluster.submitChange("frozen");

    assertThat(cluster.awaitState("held", ChangeState.ROLLED_BACK).reason()).contains("freeze");
    assertThat(cluster.awaitState("frozen", ChangeState.REFUSED).reason()).contains("freeze");
    cluster.submitRevert("undo", "swap", false);
    cluster.awaitState("undo", ChangeState.APPLIED);
    setSafeguard(Safeguard.FREEZE, false);
    cluster.applyChange("unfrozen");
  }

  @Test
  void keepsTheAuditRecordAndArtifactsInSnapshots() {
    byte[] jar = new byte[300_000];
    filter.artifactSha256 = Sha256.computeHex(jar);
    cluster.awaitResult(cluster.service.storeArtifact(filter.artifactSha256, jar));
    cluster.applyChange("swap");
    setSafeguard(Safeguard.FREEZE, true);
    cluster.awaitResult(cluster.service.setDrained("administrator", "worker-3", true));
    List<ChangeStatus> history = cluster.awaitResult(cluster.service.listChanges(0, 10));

    cluster.replaceLeader();

    assertThat(cluster.awaitResult(cluster.service.listChanges(0, 10))).isEqualTo(history);
    assertThat(history.getLast().artifactSha256s()).containsExactly(filter.artifactSha256);
    assertThat(cluster.awaitResult(cluster.service.getAdministration()).actions())
        .extracting(Administration.Action::description)
        .containsExactly("enabled freeze", "drained worker-3");
    assertThat(hasArtifact(filter.artifactSha256)).isTrue();
  }

  @Test
  void deletesOnlyUnusedArtifacts() {
    String unusedSha256 = Sha256.computeHex(new byte[2]);
    filter.artifactSha256 = Sha256.computeHex(new byte[1]);
    cluster.awaitResult(cluster.service.storeArtifact(filter.artifactSha256, new byte[1]));
    cluster.awaitResult(cluster.service.storeArtifact(unusedSha256, new byte[2]));

    for (int count = 0; count < 20; count++) {
      cluster.applyChange("change-" + count);
    }

    assertThat(hasArtifact(filter.artifactSha256)).isTrue();
    assertThat(hasArtifact(unusedSha256)).isFalse();
  }

  @Test
  void refusesAnUnknownLogFormatNamingBothVersions() {
    byte[] entry = cluster.log.entries.getFirst().clone();
    entry[0] = 9;

    assertThatThrownBy(() -> VersionedCodec.ENTRY.decode(entry))
        .hasMessageContainingAll("version 9", "versions 1 to " + FormatVersions.MANAGER_LOG);
  }

  @Test
  void freezeRefusesAChangeBehindAnUnfinishedRevert() {
    cluster.network.getComponent("filter-0").version = "2";
    cluster.applyChange("regretted");
    cluster.workers.forEach(worker -> worker.unprepared.add("filter-0"));
    cluster.submitRevert("undo", "regretted", false);
    cluster.submitChange("queued");

    cluster.awaitResult(
        cluster.service.setSafeguard(
            "administrator", new SafeguardRequest(Safeguard.FREEZE, true, "")));
    cluster.runSeconds(1);

    assertThat(cluster.getChange("queued").state()).isEqualTo(ChangeState.REFUSED);
  }

  private boolean hasArtifact(String sha256) {
    return new ClusterState(cluster.log.readState()).getArtifacts().isComplete(sha256);
  }

  private void commitChange(String user, String id) {
    cluster.awaitResult(cluster.service.commitChange(user, id));
  }

  private void setSafeguard(Safeguard safeguard, boolean isEnabled) {
    cluster.awaitResult(
        cluster.service.setSafeguard(
            "administrator", new SafeguardRequest(safeguard, isEnabled, "")));
  }
}

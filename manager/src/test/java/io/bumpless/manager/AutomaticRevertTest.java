package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.StepStatistics.ProblemKind;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class AutomaticRevertTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @ParameterizedTest
  @EnumSource
  void revertsADefectOfMostReplicasWithoutApproval(ProblemKind kind) {
    applyUpgrade(30_000);
    enableSafeguard(Safeguard.SECOND_APPROVER);
    cluster.replaceLeader();

    cluster.reportProblem("filter-0", kind, 2);
    cluster.runSeconds(3);

    ChangeStatus revert = cluster.awaitState("upgrade-revert-1", ChangeState.APPLIED);
    assertThat(revert.revertedId()).isEqualTo("upgrade");
    assertThat(revert.comment()).contains("filter-0", "on 2 of 2 replicas", "test problem");
    assertThat(getRunningVersion()).isEqualTo("1");
  }

  @ParameterizedTest
  @EnumSource
  void ignoresAProblemOfOneWorkerEvenIfTheOtherIsDown(ProblemKind kind) {
    applyUpgrade(30_000);

    cluster.reportProblem("filter-0", kind, 1);
    cluster.crashNodes("worker-1");
    cluster.runSeconds(10);

    assertThat(cluster.awaitResult(cluster.service.listChanges(2, 10))).isEmpty();
  }

  @Test
  void ignoresADefectThatStartsAfterThePeriod() {
    applyUpgrade(2000);
    cluster.runSeconds(3);

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void safeguardIgnoresAComponentThatReadsNoChangedOne() {
    enableSafeguard(Safeguard.AUTO_REVERT);
    applyUpgrade(0);

    cluster.reportProblem("control-1", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);
    assertThat(getRunningVersion()).isEqualTo("2");

    for (int count = 0; count <= ChangeQueue.MAX_REVERTIBLE_COUNT; count++) {
      cluster.applyChange("unrelated-" + count);
    }
    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);
    assertThat(getRunningVersion()).isEqualTo("1");
  }

  @Test
  void safeguardIgnoresAnUnchangedProducerInTheChangedRegion() {
    enableSafeguard(Safeguard.AUTO_REVERT);
    cluster.network.getComponent("control-0").version = "2";
    cluster.applyChange("consumer");

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(10);

    assertThat(cluster.getComponent("control-0").spec().definition().version()).isEqualTo("2");
  }

  @Test
  void failingConsumerRevertsOnlyTheLastChangeOfItsProducer() {
    enableSafeguard(Safeguard.AUTO_REVERT);
    applyUpgrade(0);
    cluster.network.getComponent("filter-0").params.put("gain", "3");
    cluster.applyChange("setting");

    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(10);

    assertThat(cluster.getChange("setting-revert-1").state()).isEqualTo(ChangeState.APPLIED);
    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void ignoresAConsumerThatFailedBeforeTheChangeOrWasEditedAfterIt() {
    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(1);
    applyUpgrade(30_000);
    cluster.runSeconds(3);
    cluster.network.getComponent("control-0").version = "2";
    cluster.applyChange("unwatched");

    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void laterEditOfTheComponentDoesNotEndThePeriod() {
    applyUpgrade(30_000);
    cluster.network.getComponent("filter-0").params.put("gain", "3");
    cluster.applyChange("setting");

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("1");
    assertThat(cluster.getComponent("filter-0").spec().definition().params()).containsKey("gain");
  }

  @Test
  void ignoresAChangeThatAnOperatorHasReverted() {
    applyUpgrade(30_000);
    cluster.submitRevert("undo", "upgrade", false);
    cluster.awaitState("undo", ChangeState.APPLIED);
    cluster.applyChange("unwatched");

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "3, 2"})
  void endedProblemsCountOnlyIfTheyShareATick(int offsetTicks, String expectedVersion) {
    applyUpgrade(30_000);
    int streamId = cluster.getComponent("filter-0").streamId();
    for (int index = 0; index < 2; index++) {
      long tick = cluster.getTick() + (long) index * offsetTicks;
      var ended =
          new StepStatistics.Problem(streamId, 2, ProblemKind.FAILING, tick, tick + 2, "", 0);
      cluster.workers.get(index).steps =
          new StepStatistics(3, List.of(), List.of(), List.of(ended), List.of());
    }

    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo(expectedVersion);
  }

  @Test
  void overtakesARevertThatWaitsForItsApprover() {
    cluster.network.getComponent("control-0").version = "2";
    cluster.applyChange("earlier");
    applyUpgrade(30_000);
    enableSafeguard(Safeguard.SECOND_APPROVER);
    cluster.submitRevert("pending", "earlier", false);
    cluster.awaitState("pending", ChangeState.HELD);

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("1");
    cluster.awaitState("pending", ChangeState.HELD);
  }

  @Test
  void safeguardWatchesAnOperatorsRevertButNotAnAutomaticOne() {
    enableSafeguard(Safeguard.AUTO_REVERT);
    applyUpgrade(0);
    cluster.submitRevert("undo", "upgrade", false);
    cluster.awaitState("undo", ChangeState.APPLIED);

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
    assertThat(cluster.getChange("undo-revert-1").autoRevertMs()).isZero();
  }

  @Test
  void ignoresOverrunsThatUseLittleCpuTime() {
    applyUpgrade(30_000);
    long tick = cluster.getTick();
    var overrun =
        new StepStatistics.Problem(
            cluster.getComponent("filter-0").streamId(),
            2,
            ProblemKind.OVERRUNNING,
            tick,
            tick + 20,
            "",
            5000);
    cluster.workers.forEach(
        worker -> worker.steps = new StepStatistics(0, List.of(overrun), List.of()));

    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void survivesADefectAfterAReplacedInputIsAddedAgain() {
    TestNetwork.Component control = cluster.network.getComponent("control-0");
    cluster.network.addComponent("reader", "filter-0");
    cluster.applyChange("reader");
    control.inputs = List.of("reader");
    applyUpgrade(30_000);
    control.inputs = List.of("reader", "filter-0");
    cluster.applyChange("again");

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(cluster.awaitState("upgrade-revert-1", ChangeState.REFUSED).reason())
        .contains("control-0", "filter-0");
  }

  @Test
  void keepsTheEditsOfAChangeWhosePeriodAnOutageHasExtended() {
    applyUpgrade(60_000);
    cluster.crashNodes("gateway-0", "gateway-1", "gateway-2");
    cluster.runSeconds(90);
    cluster.startNodes("gateway-0", "gateway-1", "gateway-2");
    cluster.runSeconds(2);
    for (int count = 0; count <= ChangeQueue.MAX_REVERTIBLE_COUNT; count++) {
      cluster.applyChange("unrelated-" + count);
    }

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("1");
  }

  @Test
  void dropsTheEditsOfAChangeOnceACutFollowsItsPeriod() {
    applyUpgrade(2000);
    cluster.runSeconds(3);
    cluster.takeCheckpoint();
    for (int count = 0; count < ChangeQueue.MAX_REVERTIBLE_COUNT; count++) {
      cluster.applyChange("unrelated-" + count);
    }

    cluster.submitRevert("undo", "upgrade", false);

    assertThat(cluster.awaitState("undo", ChangeState.REFUSED).reason())
        .contains("not one of the last");
  }

  @Test
  void savesTheStateOfAWatchedAdditionThatFailsAfterAnUnwatchedEdit() {
    enableSafeguard(Safeguard.AUTO_REVERT);
    cluster.network.addRegion(2);
    cluster.applyChange("addition");
    cluster.awaitResult(
        cluster.service.setSafeguard(
            "administrator", new SafeguardRequest(Safeguard.AUTO_REVERT, false, "")));
    cluster.network.getComponent("filter-2").params.put("gain", "3");
    cluster.applyChange("setting");

    cluster.reportProblem("filter-2", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    cluster.awaitState("addition-revert-1", ChangeState.APPLIED);
    var point =
        cluster
            .log
            .readState()
            .desired()
            .savedStates()
            .findRestorePoint("addition-revert-1")
            .orElseThrow();
    assertThat(point.isRequired()).isTrue();
    assertThat(point.snapshotsByComponent()).containsOnlyKeys("filter-2", "control-2");
  }

  @Test
  void electionDoesNotReopenThePeriodAfterASubstationIsRenamed() {
    applyUpgrade(20_000);
    cluster.network.substations.remove("sub-0");
    cluster.network.substations.put("renamed", new SubstationSpec("renamed", "control-0", null));
    cluster.network.getComponent("filter-0").inputs = List.of("renamed");
    cluster.applyChange("rename");
    cluster.runSeconds(40);
    cluster.takeCheckpoint();
    cluster.runSeconds(2);
    cluster.replaceLeader();
    cluster.runSeconds(3);

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void revertsTheEarlierChangeIfTheRevertOfALaterOneFails() {
    enableSafeguard(Safeguard.AUTO_REVERT);
    applyUpgrade(0);
    cluster.network.getComponent("filter-0").params.put("gain", "3");
    long epoch = cluster.applyChange("setting").epoch();
    cluster.workers.getFirst().failing.add("filter-0");
    cluster.workers.getFirst().lastFailingEpoch = epoch + 3;

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(10);

    assertThat(cluster.getChange("setting-revert-3").state()).isEqualTo(ChangeState.ROLLED_BACK);
    assertThat(getRunningVersion()).isEqualTo("1");
  }

  @Test
  void watchThatLaterEditsEndedStaysEndedAfterManyChanges() {
    applyUpgrade(600_000);
    for (String version : List.of("3", "2")) {
      cluster.network.getComponent("filter-0").version = version;
      cluster.applyChange("version-" + version);
    }
    for (int count = 0; count < ChangeQueue.MAX_REVERTIBLE_COUNT; count++) {
      cluster.applyChange("unrelated-" + count);
    }

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void defectAddsLittleWorkAfterManyWatchedChanges() {
    enableSafeguard(Safeguard.AUTO_REVERT);
    for (int count = 2; count < 100; count++) {
      cluster.network.getComponent("filter-0").version = "" + count;
      cluster.applyChange("watched-" + count);
    }
    long idleBytes = measureAllocatedBytes();

    cluster.reportProblem("filter-1", ProblemKind.FAILING, 2);

    assertThat(measureAllocatedBytes()).isLessThan(3 * idleBytes);
  }

  /** Unlike time, the allocation of 10 s of polls does not depend on the machine's load. */
  private long measureAllocatedBytes() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    cluster.runSeconds(10);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  @Test
  void revertsNoProducerForAConsumerWhoseOwnChangeIsNoLongerKept() {
    applyUpgrade(600_000);
    cluster.network.getComponent("control-0").version = "2";
    cluster.applyChange("consumer");
    for (int count = 0; count < ChangeQueue.MAX_REVERTIBLE_COUNT; count++) {
      cluster.applyChange("unrelated-" + count);
    }

    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void revertsNoProducerForAConsumerThatFailedBeforeItsChange() {
    var earlier =
        new StepStatistics.Problem(
            cluster.getComponent("control-0").streamId(),
            1,
            ProblemKind.FAILING,
            cluster.getTick() - 1,
            cluster.getTick() + 40,
            "",
            0);
    applyUpgrade(600_000);
    cluster.runSeconds(6);

    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.workers.forEach(
        worker ->
            worker.steps =
                new StepStatistics(
                    0, worker.steps.problems(), List.of(), List.of(earlier), List.of()));
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void periodDoesNotElapseWhileAProducerFails() {
    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(2);
    cluster.network.getComponent("control-0").version = "2";
    cluster.awaitResult(
        cluster.service.submitChange(
            ManagerFixture.USER,
            new ChangeRequest("consumer", cluster.network.build(), null, false, "")
                .withAutoRevertMs(20_000)));
    cluster.runSeconds(60);

    cluster.workers.forEach(worker -> worker.steps = StepStatistics.EMPTY);
    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(cluster.getComponent("control-0").spec().definition().version()).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"10, 1", "30, 2"})
  void lastingOutageAddsNoEntriesAndThePeriodContinuesAfterIt(
      int runSeconds, String expectedVersion) {
    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(2);
    cluster.network.getComponent("control-0").version = "2";
    cluster.awaitResult(
        cluster.service.submitChange(
            ManagerFixture.USER,
            new ChangeRequest("consumer", cluster.network.build(), null, false, "")
                .withAutoRevertMs(20_000)));
    cluster.runSeconds(40);
    int entryCount = cluster.log.entries.size();
    cluster.runSeconds(60);
    assertThat(cluster.log.entries.stream().skip(entryCount).map(VersionedCodec.ENTRY::decode))
        .noneMatch(LogEntry.RecordOutage.class::isInstance);
    cluster.replaceLeader();
    cluster.runSeconds(40);

    cluster.workers.forEach(worker -> worker.steps = StepStatistics.EMPTY);
    cluster.runSeconds(runSeconds);
    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(cluster.getComponent("control-0").spec().definition().version())
        .isEqualTo(expectedVersion);
  }

  @Test
  void revertsNoProducerForAnOldFailureAfterItsWorkersRestart() {
    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(2);
    applyUpgrade(600_000);
    cluster.runSeconds(3);
    cluster.replaceLeader();

    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(6);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void watchOfAnEarlierReleaseRevertsNoProducerForAnOldFailure() {
    logAppliesInFormatTwo();
    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(2);
    applyUpgrade(600_000);
    cluster.runSeconds(3);
    cluster.replaceLeader();

    cluster.reportProblem("control-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(6);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  private void logAppliesInFormatTwo() {
    cluster.log.isLost = entry -> entry instanceof LogEntry.RecordOutage;
    cluster.log.entryRewriter =
        bytes ->
            VersionedCodec.ENTRY.decode(bytes) instanceof LogEntry.Apply apply
                ? ManagerFixture.encodeInFormatTwo(apply)
                : bytes;
  }

  @Test
  void watchOfAnEarlierReleaseRemovesNoLaterComponentOfTheSameName() {
    logAppliesInFormatTwo();
    cluster.network.addRegion(2);
    applyWatchedChange("addition", 600_000);
    cluster.network.removeRegion(2);
    cluster.applyChange("removal");
    cluster.network.addRegion(2);
    cluster.applyChange("successor");
    for (int count = 0; count < ChangeQueue.MAX_REVERTIBLE_COUNT; count++) {
      cluster.applyChange("unrelated-" + count);
    }
    cluster.network.getComponent("filter-2").params.put("gain", "3");
    cluster.applyChange("setting");

    cluster.reportProblem("filter-2", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(cluster.getDeployment().network()).isEqualTo(cluster.network.build());
  }

  @Test
  void electionDoesNotReopenThePeriodWhileCutsStall() {
    applyUpgrade(5000);
    cluster.runSeconds(60);
    cluster.replaceLeader();
    cluster.runSeconds(3);

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  @Test
  void electionDoesNotRestartThePeriodWhileCutsStall() {
    applyUpgrade(100_000);
    cluster.runSeconds(90);
    cluster.replaceLeader();
    cluster.runSeconds(40);

    cluster.reportProblem("filter-0", ProblemKind.FAILING, 2);
    cluster.runSeconds(3);

    assertThat(getRunningVersion()).isEqualTo("2");
  }

  private void applyUpgrade(long autoRevertMs) {
    cluster.network.getComponent("filter-0").version = "2";
    applyWatchedChange("upgrade", autoRevertMs);
  }

  private void applyWatchedChange(String id, long autoRevertMs) {
    cluster.awaitResult(
        cluster.service.submitChange(
            ManagerFixture.USER,
            new ChangeRequest(id, cluster.network.build(), null, false, "")
                .withAutoRevertMs(autoRevertMs)));
    cluster.awaitState(id, ChangeState.APPLIED);
  }

  private void enableSafeguard(Safeguard safeguard) {
    cluster.awaitResult(
        cluster.service.setSafeguard("administrator", new SafeguardRequest(safeguard, true, "")));
  }

  private String getRunningVersion() {
    return cluster.getComponent("filter-0").spec().definition().version();
  }
}

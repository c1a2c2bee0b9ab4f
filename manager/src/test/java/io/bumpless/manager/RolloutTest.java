package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.GatewayReport.RecentCycles;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.RolloutStatus;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RolloutTest {
  private static final int REGION_COUNT = 20;

  private final ManagerFixture cluster = new ManagerFixture(4);

  @BeforeEach
  void editEveryRegion() {
    IntStream.range(2, REGION_COUNT).forEach(cluster.network::addRegion);
    cluster.applyChange("initial");
    IntStream.range(0, REGION_COUNT)
        .forEach(region -> cluster.network.getComponent("filter-" + region).version = "2");
  }

  @Test
  void appliesDoublingWavesAcrossLeaders() {
    RolloutStatus status = startRollout(List.of(), List.of("group-sub-7"));
    assertThat(status.waves())
        .extracting(wave -> wave.regions().size())
        .containsExactly(1, 2, 4, 8, 5);
    assertThat(status.waves().getFirst().regions()).containsExactly("group-sub-7");

    cluster.runSeconds(9);
    assertThat(countUpgradedRegions()).isEqualTo(1);
    cluster.replaceLeader();
    cluster.runSeconds(70);

    assertThat(countUpgradedRegions()).isEqualTo(REGION_COUNT);
    assertThat(getRollout().state()).isEqualTo(RolloutState.COMPLETED);
  }

  @Test
  void defectReachesOnlyTheFirstWave() {
    startRollout(List.of(), List.of());
    cluster.runSeconds(5);

    cluster.reportProblem("filter-0", StepStatistics.ProblemKind.FAILING, 2);
    cluster.runSeconds(30);

    RolloutStatus status = getRollout();
    assertThat(status.state()).isEqualTo(RolloutState.FAILED);
    assertThat(status.reason()).contains("filter-0 fails");
    assertThat(status.waves().getFirst().isReverted()).isTrue();
    assertThat(status.waves().get(1).state()).isNull();
    assertThat(countUpgradedRegions()).isZero();
  }

  @Test
  void waveIsRevertedOnlyOnceAllItsEditsAreUndone() {
    startRollout(List.of(2), List.of());
    cluster.runSeconds(5);

    cluster.log.propose(
        VersionedCodec.ENTRY.encode(
            new LogEntry.Revert(
                new RevertRequest("partial", "upgrade-wave-1", false, ""),
                new LogEntry.Origin(LogEntry.Origin.MANAGER, cluster.simulation.getUnixUs()),
                FormatVersions.MANAGER_LOG,
                List.of("filter-0"))));
    cluster.runSeconds(5);

    assertThat(countUpgradedRegions()).isOne();
    assertThat(getRollout().waves().getFirst().isReverted()).isFalse();

    cluster.submitRevert("remainder", "upgrade-wave-1", false);
    cluster.awaitState("remainder", ChangeState.APPLIED);

    assertThat(getRollout().waves().getFirst().isReverted()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 22: an earlier release stored no source hash, and the edits have changed",
      withExceptions = ApiException.class)
  void acceptsTheRepetitionOfARolloutWithoutASourceHash() {
    ChangeRequest change = new ChangeRequest("upgrade", cluster.network.build(), null, false, "");
    startRollout(change.withNetworks(cluster.getDeployment().network(), change.network()));
    cluster.runSeconds(5);

    RolloutStatus status =
        startRollout(
            change
                .withDefaultSource()
                .withNetworks(cluster.getDeployment().network(), change.network()));

    assertThat(status.state()).isEqualTo(RolloutState.RUNNING);
  }

  @Test
  void pausesResumesAndCancels() {
    startRollout(List.of(3), List.of());
    cluster.runSeconds(2);
    setState(RolloutState.PAUSED);
    cluster.runSeconds(30);
    assertThat(countUpgradedRegions()).isEqualTo(3);

    setState(RolloutState.RUNNING);
    cluster.workers.forEach(worker -> worker.unprepared.add("filter-6"));
    cluster.runSeconds(20);
    setState(RolloutState.CANCELLED);

    cluster.awaitState("upgrade-wave-3", ChangeState.ROLLED_BACK);
    assertThat(countUpgradedRegions()).isEqualTo(6);
    assertThatThrownBy(() -> setState(RolloutState.RUNNING)).hasMessageContaining("cancelled");
  }

  @Test
  void addsADelayedInputInTheWaveOfItsNewProducer() {
    cluster.network.addComponent("monitor", "sub-19");
    cluster.network.getComponent("control-0").delayedInputs = List.of("monitor");
    startRollout(List.of(1), List.of());
    cluster.runSeconds(2);

    assertThat(cluster.awaitState("upgrade-wave-1", ChangeState.APPLIED).substations())
        .containsExactly("sub-0", "sub-19");
  }

  @Test
  void defectAfterALaterEditOfTheComponentFailsTheRollout() {
    startRollout(List.of(), List.of());
    cluster.runSeconds(2);
    cluster.submitEdit(
        "setting", false, network -> network.getComponent("filter-0").params.put("gain", "3"));
    cluster.awaitState("setting", ChangeState.APPLIED);

    cluster.reportProblem("filter-0", StepStatistics.ProblemKind.FAILING, 2);
    cluster.runSeconds(30);

    assertThat(getRollout().state()).isEqualTo(RolloutState.FAILED);
    assertThat(countUpgradedRegions()).isZero();
  }

  @Test
  void waitsAfterAWaveThatRenamesItsSubstation() {
    cluster.network.substations.remove("sub-0");
    cluster.network.substations.put("mill", new SubstationSpec("mill", "control-0", null));
    cluster.network.getComponent("filter-0").inputs = List.of("mill");

    assertSecondWaveWaits();
  }

  @Test
  void waitsAfterAWaveThatRemovesItsRegion() {
    cluster.network.removeRegion(0);

    assertSecondWaveWaits();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway-0 gateway-1", "gateway-0 gateway-1 gateway-2 manager-0"})
  void outageDoesNotUseUpTheWaitOrTheRevertPeriod(String nodes) {
    startRollout(List.of(), List.of());
    cluster.runSeconds(2);
    cluster.crashNodes(nodes.split(" ", -1));
    cluster.runSeconds(40);
    cluster.startNodes(nodes.split(" ", -1));
    cluster.runSeconds(5);

    assertThat(getRollout().waves().get(1).state()).isNull();
    cluster.reportProblem("filter-0", StepStatistics.ProblemKind.FAILING, 2);
    cluster.runSeconds(3);
    assertThat(countUpgradedRegions()).isZero();
  }

  @Test
  void requestedRestorePointsOfAllWavesAreKept() {
    ChangeRequest change =
        new ChangeRequest(
            "upgrade", cluster.network.build(), null, false, "", new TreeMap<>(), true);
    cluster.awaitResult(
        cluster.service.startRollout(
            ManagerFixture.USER, new RolloutRequest(change, 1, List.of(), List.of())));

    cluster.runSeconds(30);

    assertThat(getRollout().state()).isEqualTo(RolloutState.COMPLETED);
    assertThat(cluster.log.readState().desired().savedStates().restorePoints())
        .extracting(SavedStates.RestorePoint::changeId)
        .contains("upgrade-wave-1", "upgrade-wave-5");
  }

  @Test
  void laterWaveDeletesNoUnconfirmedState() {
    ChangeRequest change =
        new ChangeRequest("upgrade", cluster.network.build(), null, false, "")
            .withDeletableComponents(List.of("filter-0"));
    cluster.workers.forEach(worker -> worker.droppedTables.put("history", 8L));
    cluster.awaitResult(
        cluster.service.startRollout(
            ManagerFixture.USER, new RolloutRequest(change, 1, List.of(), List.of())));

    cluster.runSeconds(10);

    assertThat(getRollout().reason()).contains("delete state of filter-1");
    assertThat(countUpgradedRegions()).isEqualTo(1);
  }

  @Test
  void laterWaveDeletesNoUnconfirmedTable() {
    ChangeRequest change =
        new ChangeRequest("upgrade", cluster.network.build(), null, false, "")
            .withDeletableComponents(List.of("filter-0/history", "filter-1/cache"));
    cluster.workers.forEach(worker -> worker.droppedTables.put("history", 8L));
    cluster.awaitResult(
        cluster.service.startRollout(
            ManagerFixture.USER, new RolloutRequest(change, 1, List.of(), List.of())));

    cluster.runSeconds(10);

    assertThat(getRollout().reason()).contains("delete state of filter-1");
    assertThat(countUpgradedRegions()).isEqualTo(1);
  }

  @Test
  void failingCyclesDoNotUseUpTheWaitOrTheRevertPeriod() {
    startRollout(List.of(), List.of());
    cluster.runSeconds(2);
    cluster.gateways.forEach(gateway -> gateway.recent = new RecentCycles(0, 0, 60, 0, List.of()));
    cluster.runSeconds(40);

    assertThat(getRollout().waves().get(1).state()).isNull();
    cluster.reportProblem("filter-0", StepStatistics.ProblemKind.FAILING, 2);
    cluster.runSeconds(3);
    assertThat(countUpgradedRegions()).isZero();
  }

  @Test
  void failureAfterThePeriodOfAPausedWaveRevertsNothing() {
    startRollout(List.of(), List.of());
    cluster.runSeconds(2);
    setState(RolloutState.PAUSED);
    cluster.runSeconds(20);
    cluster.gateways.forEach(gateway -> gateway.recent = new RecentCycles(0, 0, 60, 0, List.of()));
    long failureTick = cluster.getTick();
    cluster.runSeconds(40);

    cluster.reportProblem("filter-0", StepStatistics.ProblemKind.FAILING, 2, failureTick);
    cluster.runSeconds(3);

    assertThat(countUpgradedRegions()).isOne();
  }

  @Test
  void waitDoesNotElapseWhileAResolutionFailsAProducer() {
    IntStream.range(0, REGION_COUNT)
        .forEach(
            region -> {
              cluster.network.getComponent("filter-" + region).version = "1";
              cluster.network.getComponent("control-" + region).version = "2";
            });
    var failure =
        new WorkerAssignment.ForcedFailure(
            cluster.getTick(), 1, WorkerAssignment.ForcedFailure.Cause.NONDETERMINISM);
    cluster.logTrust("filter-0", ComponentTrust.INITIAL.withFailure(failure));

    startRollout(List.of(), List.of("group-sub-0"));
    cluster.runSeconds(40);

    assertThat(countUpgradedRegions()).isOne();
  }

  @Test
  void waitDoesNotElapseWhileTheOnlyReplicaThatIsUpFails() {
    startRollout(List.of(), List.of("group-sub-0"));
    cluster.runSeconds(2);
    // No repair adds a replica, as in a cluster without a spare worker.
    cluster.log.isLost = entry -> entry instanceof LogEntry.Maintain;
    cluster.crashNodes("worker-1");

    cluster.reportProblem("filter-0", StepStatistics.ProblemKind.FAILING, 1);
    cluster.runSeconds(40);

    assertThat(getRollout().waves().get(1).state()).isNull();
    assertThat(getRollout().state()).isEqualTo(RolloutState.RUNNING);
  }

  private void assertSecondWaveWaits() {
    startRollout(List.of(), List.of("group-sub-0"));
    cluster.runSeconds(9);
    assertThat(getRollout().waves().get(1).state()).isNull();
    cluster.runSeconds(6);
    assertThat(getRollout().waves().get(1).state()).isEqualTo(ChangeState.APPLIED);
  }

  private RolloutStatus startRollout(List<Integer> waveSizes, List<String> firstRegions) {
    ChangeRequest change = new ChangeRequest("upgrade", cluster.network.build(), null, false, "");
    return cluster.awaitResult(
        cluster.service.startRollout(
            ManagerFixture.USER, new RolloutRequest(change, 10_000, waveSizes, firstRegions)));
  }

  private RolloutStatus startRollout(ChangeRequest change) {
    return cluster.awaitResult(
        cluster.service.startRollout(
            ManagerFixture.USER, new RolloutRequest(change, 10_000, List.of(), List.of())));
  }

  private RolloutStatus getRollout() {
    return cluster.awaitResult(cluster.service.getRollout("upgrade"));
  }

  private void setState(RolloutState state) {
    cluster.awaitResult(cluster.service.setRolloutState(ManagerFixture.USER, "upgrade", state));
  }

  private long countUpgradedRegions() {
    return cluster.getDeployment().network().components().stream()
        .filter(spec -> spec.definition().version().equals("2"))
        .count();
  }
}

package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bumpless.manager.state.LogEntry;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.SearchResult;
import io.bumpless.protocol.api.StopVerdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthTest {
  private final ManagerFixture fixture = ManagerFixture.createRunning();

  @Test
  void onTimeRegionHasNoProblem() {
    reportCycles(new GatewayReport.RecentCycles(60, 0, 0, 2, List.of()));

    assertThat(getStatus().problems()).isEmpty();
    assertThat(getRegion().health()).isEqualTo(ClusterStatus.Health.HEALTHY);
    assertThat(checkSafeToStop("gateway-0").isSafe()).isTrue();
  }

  @Test
  void formerHostAndItsSuccessorAreOneReplica() {
    fixture.log.isLost = entry -> entry instanceof LogEntry.Maintain;
    fixture.network.getComponent("filter-0").nodes = List.of("worker-2", "worker-3");
    fixture.applyChange("move");

    fixture.workers.get(1).transferring.add("filter-0");
    fixture.workers.get(3).transferring.add("filter-0");
    fixture.runSeconds(1);

    assertThat(fixture.getHosts("filter-0")).hasSize(4);
    assertThat(getProblem(Problem.Kind.REPLICA_MISSING).subjects()).containsExactly("filter-0");
  }

  @Test
  void namesTheAreaOfAProblemInAConnectedRegion() {
    connectRegions();

    fixture.reportProblem("control-1", StepStatistics.ProblemKind.FAILING, 2);
    fixture.runSeconds(1);

    assertThat(getProblem(Problem.Kind.STEPS_FAILING).formatSummary())
        .contains("region group-sub-0, area group-sub-1: control-1");
    assertThat(getRegion().areas())
        .extracting(
            ClusterStatus.Area::name, ClusterStatus.Area::health, ClusterStatus.Area::problemKinds)
        .containsExactly(
            tuple("group-sub-0", ClusterStatus.Health.HEALTHY, List.of()),
            tuple(
                "group-sub-1", ClusterStatus.Health.DEGRADED, List.of(Problem.Kind.STEPS_FAILING)));
  }

  @Test
  void componentBelongsToItsOnlySourceOrElseToNoArea() {
    connectRegions();

    fixture.reportProblem("filter-0", StepStatistics.ProblemKind.FAILING, 2);
    fixture.runSeconds(1);
    assertThat(getProblem(Problem.Kind.STEPS_FAILING).areas()).containsExactly("group-sub-0");

    fixture.workers.forEach(worker -> worker.steps = StepStatistics.EMPTY);
    fixture.reportProblem("wide-area", StepStatistics.ProblemKind.FAILING, 2);
    fixture.runSeconds(1);
    assertThat(getProblem(Problem.Kind.STEPS_FAILING).areas()).isEmpty();
    assertThat(getRegion().areas()).allMatch(area -> area.problemKinds().isEmpty());
  }

  /** Both controls read one component, which reads both filters. */
  private void connectRegions() {
    fixture.network.addComponent("wide-area", "filter-0");
    fixture.network.getComponent("wide-area").inputs = List.of("filter-0", "filter-1");
    fixture.network.getComponent("control-0").inputs = List.of("wide-area");
    fixture.network.getComponent("control-1").inputs = List.of("wide-area");
    fixture.applyChange("connect");
  }

  @Test
  void regionWhoseCyclesAreAllLateIsUnavailable() {
    reportCycles(new GatewayReport.RecentCycles(0, 60, 0, 0, List.of()));

    assertThat(getRegion().health()).isEqualTo(ClusterStatus.Health.UNAVAILABLE);
    assertThat(getRegion().unavailableCount()).isEqualTo(1);
  }

  @Test
  void unansweredTicksCountAsLatency() {
    reportCycles(new GatewayReport.RecentCycles(39, 0, 0, 21, List.of()));

    assertThat(getRegion().latencyUs()).isEqualTo(1_000_000);
    assertThat(getRegion().health()).isEqualTo(ClusterStatus.Health.UNAVAILABLE);
  }

  @Test
  void oneGatewayWithAWrongClockChangesNothing() {
    reportCycles(new GatewayReport.RecentCycles(60, 0, 0, 0, List.of()));
    fixture.gateways.getFirst().recent = new GatewayReport.RecentCycles(0, 60, 0, 0, List.of());

    assertThat(getStatus().problems()).isEmpty();
  }

  @Test
  void namesASilentSubstationButAllowsMaintenance() {
    reportCycles(
        new GatewayReport.RecentCycles(
            0, 0, 0, 0, List.of(new GatewayReport.SubstationStatus("sub-0", 100, 0, ""))));

    assertThat(getRegion().health()).isEqualTo(ClusterStatus.Health.DEGRADED);
    assertThat(getProblem(Problem.Kind.SUBSTATION_SILENT).description()).contains("sub-0", "5 s");
    assertThat(checkSafeToStop("worker-0").isSafe()).isTrue();
  }

  @Test
  void quotesTheAlarmsOfComponentsAndSubstations() {
    var alarm = new StepStatistics.Alarm(fixture.getComponent("filter-0").streamId(), 7, "no data");
    fixture.workers.getFirst().steps =
        new StepStatistics(0, List.of(), List.of(), List.of(), List.of(alarm));
    reportCycles(
        new GatewayReport.RecentCycles(
            60, 0, 0, 0, List.of(new GatewayReport.SubstationStatus("sub-0", 0, 0, "stuck"))));

    assertThat(getRegion().health()).isEqualTo(ClusterStatus.Health.DEGRADED);
    assertThat(getProblem(Problem.Kind.COMPONENT_ALARM).description())
        .isEqualTo("filter-0 reports since tick 7: no data");
    assertThat(getProblem(Problem.Kind.SUBSTATION_ALARM).description())
        .isEqualTo("sub-0 reports: stuck");
  }

  @Test
  void namesAFailingComponentAndItsException() {
    int streamId = fixture.getComponent("filter-0").streamId();
    var failure =
        new StepStatistics.Problem(
            streamId, 1, StepStatistics.ProblemKind.FAILING, 7, 9, "ArithmeticException", 0);
    fixture.workers.getFirst().steps = new StepStatistics(3, List.of(failure), List.of());

    assertThat(getProblem(Problem.Kind.STEPS_FAILING).description())
        .isEqualTo("filter-0 fails since tick 7: ArithmeticException");
  }

  @Test
  void regionIsUnavailableWhileEveryStepOfAComponentFails() {
    int streamId = fixture.getComponent("filter-0").streamId();
    var failure =
        new StepStatistics.Problem(
            streamId, 1, StepStatistics.ProblemKind.FAILING, 7, 40, "", 0, true);
    fixture.workers.getFirst().steps = new StepStatistics(3, List.of(failure), List.of());

    assertThat(getProblem(Problem.Kind.STEPS_FAILING).severity())
        .isEqualTo(Problem.Severity.CRITICAL);
    assertThat(getRegion().health()).isEqualTo(ClusterStatus.Health.UNAVAILABLE);
    assertThat(getRegion().unavailableCount()).isEqualTo(1);
  }

  @Test
  void namesADeadGatewayAndTheRestartedOneThatWaitsForIt() {
    fixture.crashNodes("gateway-0");
    fixture.gateways.get(1).isVoter = false;

    assertThat(getProblem(Problem.Kind.GATEWAY_DOWN).description())
        .contains("bumpless node replace gateway-0");
    assertThat(getProblem(Problem.Kind.GATEWAY_CANNOT_VOTE).description())
        .startsWith("gateway-1")
        .contains("bumpless node replace gateway-0");
    assertThat(getRegion().health()).isEqualTo(ClusterStatus.Health.UNAVAILABLE);
  }

  @Test
  void gatewayWithoutItsHistoryHasNotRecovered() {
    fixture.gateways.getFirst().missingHistoryTickCount = 500;

    assertThat(getRegion().degradedCount()).isEqualTo(1);
    assertThat(checkSafeToStop("gateway-1").reasons().getFirst())
        .contains("gateway-0 has 500 ticks");
    assertThat(checkSafeToStop("gateway-0").isSafe()).isTrue();
  }

  @Test
  void workerWithoutTheCheckpointHasNotRecovered() {
    fixture.takeCheckpoint();
    assertThat(checkSafeToStop("worker-1").isSafe()).isTrue();

    fixture.workers.getFirst().storesCheckpoints = false;

    assertThat(getProblem(Problem.Kind.REPLICA_MISSING).description())
        .contains("worker-0 has not stored the last checkpoint");
    assertThat(checkSafeToStop("worker-1").isSafe()).isFalse();
  }

  @Test
  void missedCountNeverFalls() {
    fixture.gateways.forEach(gateway -> gateway.lateCount = 90);
    fixture.gateways.getFirst().lateCount = 100;
    assertThat(getRegion().missedCycleCount()).isEqualTo(100);

    fixture.crashNodes("gateway-0");
    assertThat(getRegion().missedCycleCount()).isEqualTo(100);

    fixture.crashNodes("gateway-1", "gateway-2");
    fixture.replaceLeader();
    assertThat(getRegion().isMissedCountKnown()).isFalse();

    fixture.startNodes("gateway-0", "gateway-1", "gateway-2");
    assertThat(getRegion().missedCycleCount()).isEqualTo(100);
  }

  @Test
  void mergedRegionHasTheMissesOfBothWhileItsCounterStays() {
    fixture.gateways.forEach(gateway -> gateway.lateCount = 100);
    assertThat(getStatus().regions())
        .extracting(ClusterStatus.Region::missedCycleCount)
        .containsExactly(100L, 100L);

    fixture.network.getComponent("control-1").inputs = List.of("filter-0", "filter-1");
    fixture.applyChange("merge");

    assertThat(getStatus().regions()).hasSize(1);
    assertThat(getRegion().missedCycleCount()).isEqualTo(200);
    assertThat(getRegion().missedCycleCounter()).isEqualTo(100);
    fixture.replaceLeader();
    assertThat(getRegion().missedCycleCount()).isEqualTo(200);
  }

  @Test
  void failedStepCountSurvivesAWorkerRestart() {
    fixture.workers.getLast().steps = new StepStatistics(40, List.of(), List.of());
    fixture.runSeconds(1);
    fixture.workers.getLast().steps = new StepStatistics(2, List.of(), List.of());

    assertThat(getStatus().nodes().getLast().failedStepCount()).isEqualTo(42);
  }

  @Test
  void searchIgnoresLetterCase() {
    assertThat(fixture.awaitResult(fixture.service.searchNames("TER-1")))
        .extracting(SearchResult::name)
        .containsExactly("filter-1");
  }

  @Test
  void removedRegionIsNotListedBesideItsSuccessor() {
    fixture.network.removeRegion(1);
    fixture.applyChange("removal");
    fixture.network.addRegion(1);
    fixture.applyChange("addition");

    assertThat(getStatus().regions())
        .extracting(ClusterStatus.Region::name)
        .containsExactly("group-sub-0", "group-sub-1");
  }

  @Test
  void regionIsNotNamedAfterARemovedGroup() {
    fixture.network.substations.remove("sub-1");
    fixture.network.substations.put("mill", new SubstationSpec("mill", "control-1", null));
    fixture.network.getComponent("filter-1").inputs = List.of("mill");
    fixture.applyChange("renaming");

    assertThat(getStatus().regions())
        .extracting(ClusterStatus.Region::name)
        .containsExactly("group-sub-0", "group-mill");
  }

  @Test
  void substationOfAGroupWithoutAMajorityIsUnknown() {
    fixture.crashNodes("gateway-0", "gateway-1");
    fixture.runSeconds(2);

    assertThat(
            fixture
                .awaitResult(fixture.service.listSubstations("group-sub-0"))
                .getFirst()
                .isReported())
        .isFalse();
  }

  @Test
  void firstChangeHasNoPreviousValues() {
    assertThat(fixture.awaitResult(fixture.service.listEdits("initial")))
        .extracting(FieldEdit::before)
        .containsOnlyNulls();
  }

  private void reportCycles(GatewayReport.RecentCycles recent) {
    fixture.gateways.forEach(gateway -> gateway.recent = recent);
  }

  private ClusterStatus getStatus() {
    fixture.runSeconds(2);
    return fixture.awaitResult(fixture.service.getStatus());
  }

  private ClusterStatus.Region getRegion() {
    return getStatus().regions().getFirst();
  }

  private Problem getProblem(Problem.Kind kind) {
    return getStatus().problems().stream()
        .filter(problem -> problem.kind() == kind)
        .findFirst()
        .orElseThrow();
  }

  private StopVerdict checkSafeToStop(String node) {
    return fixture.awaitResult(fixture.service.checkSafeToStop(node));
  }
}

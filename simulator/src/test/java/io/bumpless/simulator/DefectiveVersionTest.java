package io.bumpless.simulator;

import static io.bumpless.simulator.Probes.createNetwork;
import static io.bumpless.simulator.Probes.createProbe;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.simulator.DefectiveType.Defect;
import io.bumpless.simulator.SimulatedOperator.Activation;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The relay of region {@code a} passes its rehearsal, and shows a defect after its activation. */
class DefectiveVersionTest {
  private static final int DEFECT_DELAY_TICKS = 60;

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @ParameterizedTest
  @EnumSource(names = {"DIVERGE_IN_OUTPUT", "DIVERGE_IN_FIELD", "CRASH"})
  void revertEndsTheDefectAndEveryInputGetsAResult(Defect defect) {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(createRegions(1, Defect.NONE, 0));
    long defectTick = testbed.getCurrentTick() + DEFECT_DELAY_TICKS;
    fixture.applyNetwork(createRegions(2, defect, defectTick));
    fixture.runSeconds(4);

    fixture.revertLastChange();
    fixture.runSeconds(5);
    long recoveredTick = testbed.getCurrentTick();
    fixture.runSeconds(1);

    if (defect == Defect.CRASH) {
      fixture.activations.set(
          1,
          new Activation(
              createRegions(2, Defect.THROW, defectTick), fixture.activations.get(1).status()));
    }
    new HistoryChecker(testbed).checkHistory(fixture.activations);
    testbed.checkDeadlines(
        result -> result.substation().equals("b") || result.tick() >= recoveredTick);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 8})
  void changeDuringADisputeDeliversNoCommandFromUnselectedSteps(int leadTicks) {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 2 * DEFECT_DELAY_TICKS;
    fixture.applyNetwork(createRegions(1, Defect.DIVERGE_IN_OUTPUT, defectTick));
    testbed.waitUntil(
        () -> testbed.getCurrentTick() >= defectTick - leadTicks, () -> "time has stopped");
    fixture.applyNetwork(createRegions(2, Defect.NONE, 0));
    fixture.runSeconds(5);

    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  @Test
  void consumerOfTwoNondeterministicStagesKeepsTheDeliveredTicks() {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 2 * DEFECT_DELAY_TICKS;
    fixture.applyNetwork(createChain(1, Defect.DIVERGE_IN_FIELD, defectTick));
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    fixture.waitForCutAfter(defectTick);

    fixture.applyNetwork(createChain(2, Defect.NONE, 0));
    fixture.runSeconds(1);

    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  @ParameterizedTest
  @EnumSource(names = {"DIVERGE_IN_OUTPUT", "DIVERGE_IN_STATE"})
  void disputeDelaysOnlyTheConsumersOfTheDifferingComponent(Defect defect) {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 2 * DEFECT_DELAY_TICKS;
    ComponentDefinition relay =
        DefectiveArtifact.createDefinition(
            createProbe("a-relay", 1, "filter").definition(), 1, defect, defectTick);
    fixture.applyNetwork(
        createNetwork(
            createProbe("filter", 1, "b"),
            new ComponentSpec(relay, 3, List.of()),
            createProbe("b-relay", 1, "filter")));
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    fixture.waitForCutAfter(testbed.getCurrentTick());
    assertThat(testbed.fetchStatus().regions()).hasSize(1);
    new HistoryChecker(testbed).checkHistory(fixture.activations);
    testbed.checkDeadlines(result -> result.substation().equals("b"));
  }

  @Test
  void heldChangeDoesNotSpreadADisputeToAnotherRegion() {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 2 * DEFECT_DELAY_TICKS;
    fixture.applyNetwork(createRegions(1, Defect.DIVERGE_IN_OUTPUT, defectTick));
    Network connected = createConnectedRegions(1, Defect.DIVERGE_IN_OUTPUT, defectTick);
    ChangeRequest request = new ChangeRequest("connect", connected, null, true, "");

    Supplier<ChangeStatus> status =
        () -> testbed.callLeader(service -> service.submitChange("operator", request));
    testbed.waitUntil(
        () -> status.get().state() == ChangeState.HELD, () -> "the change is " + status.get());
    assertThat(testbed.getCurrentTick()).isLessThan(defectTick);
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    fixture.runSeconds(3);
    testbed.feed.drainCycles();

    assertThat(status.get().state()).isEqualTo(ChangeState.HELD);
    testbed.checkDeadlines(result -> result.substation().equals("b"));
  }

  @Test
  void changeDuringARecomputationDoesNotSpreadItToAnotherRegion() {
    startLongRecomputation();

    fixture.applyNetwork(createConnectedRegions(2, Defect.NONE, 0));

    long activationTick = fixture.activations.getLast().status().activationTick();
    testbed.feed.drainCycles();
    testbed.checkDeadlines(
        result -> result.substation().equals("b") && result.tick() < activationTick);
  }

  @Test
  void changeThatWaitsForADisputeNamesIt() {
    startLongRecomputation();
    ChangeRequest request =
        new ChangeRequest("connect", createConnectedRegions(2, Defect.NONE, 0), null, true, "");
    Supplier<ChangeStatus> status =
        () -> testbed.callLeader(service -> service.submitChange("operator", request));

    testbed.waitUntil(
        () -> status.get().reason().matches("the dispute of region a\\S* must end first.*"),
        () -> "the change is " + status.get());
    assertThat(status.get().state()).isEqualTo(ChangeState.QUEUED);
    testbed.waitUntil(
        () -> status.get().state() != ChangeState.QUEUED, () -> "the change is " + status.get());
    assertThat(status.get().reason()).doesNotContain("dispute");
  }

  private void startLongRecomputation() {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 2 * DEFECT_DELAY_TICKS;
    fixture.applyNetwork(createRegions(1, Defect.DIVERGE_IN_OUTPUT, defectTick));
    // The resolution waits for the vote of a replica that is down.
    testbed.waitUntil(() -> testbed.getCurrentTick() >= defectTick - 20, () -> "time has stopped");
    fixture.simulation.getNode("worker-2").crash();
    fixture.simulation.schedule(
        Duration.ofSeconds(6).toNanos(), fixture.simulation.getNode("worker-2")::start);
    testbed.waitUntil(
        () -> fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_STARTED) > 0,
        () -> "there is no dispute");
  }

  @Test
  void heldRevertDoesNotSpreadADisputeToAnotherRegion() {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(createConnectedRegions(1, Defect.NONE, 0));
    long defectTick = testbed.getCurrentTick() + 6 * DEFECT_DELAY_TICKS;
    fixture.applyNetwork(createRegions(2, Defect.DIVERGE_IN_OUTPUT, defectTick));
    testbed.waitUntil(
        () -> testbed.fetchStatus().regions().size() == 2, () -> "the regions are connected");
    testbed.callLeader(
        service ->
            service.setSafeguard(
                "operator", new SafeguardRequest(Safeguard.SECOND_APPROVER, true, "")));
    RevertRequest request =
        new RevertRequest("revert", fixture.activations.getLast().status().id(), false, "");
    Supplier<ChangeState> state =
        () ->
            testbed
                .<ChangeStatus>callLeader(service -> service.revertChange("operator", request))
                .state();
    testbed.waitUntil(() -> state.get() == ChangeState.HELD, () -> "the revert is " + state.get());
    assertThat(testbed.getCurrentTick()).isLessThan(defectTick);

    testbed.waitUntil(
        () -> fixture.simulation.getPathCount(Resolution.Kind.COMPONENT_FAILED) > 0,
        () -> "the dispute has not ended");
    testbed.waitUntil(() -> state.get() == ChangeState.HELD, () -> "the revert is " + state.get());

    testbed.feed.drainCycles();
    testbed.checkDeadlines(result -> result.substation().equals("b"));
  }

  /** The outputs agree, so commands are delivered until the differing snapshots cause a fence. */
  @Test
  void resolutionFailsNoTickThatGatewaysDeliveredBeforeTheirRestart() {
    Set<String> fencedGateways = new TreeSet<>();
    NavigableSet<Long> failureTicks = new TreeSet<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            new AssignmentFilter()
                .observeWorkers(
                    (_, assignment) -> failureTicks.addAll(listFailureTicks(assignment)))
                .observeGateways(
                    (gateway, assignment) -> {
                      if (hasFence(assignment)) {
                        fencedGateways.add(gateway);
                      }
                    }));
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + DEFECT_DELAY_TICKS;
    fixture.applyNetwork(createRegions(1, Defect.DIVERGE_IN_STATE, defectTick));
    assertThat(
            fixture.simulation.runUntil(() -> fencedGateways.size() == 3, Duration.ofSeconds(20)))
        .isTrue();
    fixture.simulation.runFor(Duration.ofMillis(5));

    fixture.crashNodes(NodeRole.GATEWAY);
    fixture.startNodes(NodeRole.GATEWAY);
    long restartTick = testbed.getCurrentTick();
    testbed.waitUntil(() -> !failureTicks.isEmpty(), () -> "no resolution fails the component");
    testbed.feed.drainCycles();

    long lastDeliveredTick =
        testbed.feed.getResults().values().stream()
            .filter(result -> result.substation().equals("a") && result.command() != null)
            .mapToLong(CycleResult::tick)
            .max()
            .orElseThrow();
    assertThat(lastDeliveredTick).isGreaterThanOrEqualTo(restartTick - 3);
    assertThat(failureTicks.first()).isGreaterThan(lastDeliveredTick);
  }

  private static boolean hasFence(GatewayAssignment assignment) {
    return assignment.routes().stream().anyMatch(route -> route.publishers().isEmpty());
  }

  private static List<Long> listFailureTicks(WorkerAssignment assignment) {
    return assignment.regions().stream()
        .flatMap(region -> region.components().stream())
        .flatMap(component -> component.failures().stream())
        .map(WorkerAssignment.ForcedFailure::firstTick)
        .toList();
  }

  private static Network createChain(int version, Defect defect, long defectTick) {
    BiFunction<String, String, ComponentSpec> stages =
        (name, input) ->
            new ComponentSpec(
                DefectiveArtifact.createDefinition(
                    createProbe(name, version, input).definition(), version, defect, defectTick),
                3,
                List.of());
    return createNetwork(
        stages.apply("filter", "a"),
        stages.apply("estimator", "filter"),
        createProbe("a-relay", 1, "estimator"));
  }

  private static Network createConnectedRegions(int version, Defect defect, long defectTick) {
    return createNetwork(
        Probes.createDefectiveRelay(version, defect, defectTick),
        createProbe("b-relay", 1, "a-relay"));
  }

  private static Network createRegions(int version, Defect defect, long defectTick) {
    return createNetwork(
        Probes.createDefectiveRelay(version, defect, defectTick), createProbe("b-relay", 1, "b"));
  }
}

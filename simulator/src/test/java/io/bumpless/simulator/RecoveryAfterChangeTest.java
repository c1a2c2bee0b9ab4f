package io.bumpless.simulator;

import static io.bumpless.simulator.Probes.createNetwork;
import static io.bumpless.simulator.Probes.createProbe;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.ManagerSettings;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.StopVerdict;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Cuts and {@code safe-to-stop} in regions whose components have different hosts. */
class RecoveryAfterChangeTest {
  @Test
  void completesCutsWhileTheMoveOfASingleReplicaIsHeld() {
    FaultFixture fixture = new FaultFixture(1, 4);
    IntFunction<Network> placements =
        index ->
            createNetwork(
                new ComponentSpec(
                    createProbe("a-relay", 1, "a").definition(), 1, List.of("worker-" + index)));
    fixture.applyNetwork(placements.apply(0));
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());

    ChangeRequest move = new ChangeRequest("move", placements.apply(2), null, true, "");
    fixture.testbed.callLeader(service -> service.submitChange("operator", move));
    fixture.runSeconds(5);

    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
    ChangeStatus status =
        fixture.testbed.callLeader(service -> service.submitChange("operator", move));
    assertThat(status.state()).isEqualTo(ChangeState.HELD);
  }

  @Test
  void completesCutsWhileAHeldChangeConnectsTheRegionToAStalledOne() {
    FaultFixture fixture = new FaultFixture(1, 6);
    ComponentSpec stalled = createProbe("b-relay", 1, "b", 3, 4, 5);
    fixture.applyNetwork(createNetwork(createProbe("a-relay", 1, "a", 0, 1, 2), stalled));
    ChangeRequest merge =
        holdChange(fixture, createNetwork(createProbe("a-relay", 1, "b", 0, 1, 2), stalled));

    stalled.nodes().forEach(worker -> fixture.simulation.getNode(worker).crash());
    fixture.runSeconds(5);

    long stallTick = fixture.testbed.getCurrentTick();
    fixture.runSeconds(15);

    assertThat(fixture.fetchCutTick()).isGreaterThan(stallTick);
    assertThat(submitChange(fixture, merge).state()).isEqualTo(ChangeState.HELD);
  }

  @Test
  void completesCutsWhileAHeldChangeAddsAGroupToTheRegion() {
    FaultFixture fixture = new FaultFixture(1, 3);
    ComponentSpec relay = createProbe("a-relay", 1, "a");
    fixture.applyNetwork(createNetwork(relay));
    ChangeRequest addition =
        holdChange(fixture, createNetwork(relay, createProbe("b-relay", 1, "a-relay")));

    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
    assertThat(submitChange(fixture, addition).state()).isEqualTo(ChangeState.HELD);
  }

  private static ChangeRequest holdChange(FaultFixture fixture, Network network) {
    ChangeRequest request = new ChangeRequest("held", network, null, true, "");
    fixture.testbed.waitUntil(
        () -> submitChange(fixture, request).state() == ChangeState.HELD,
        () -> "the change is not held: " + submitChange(fixture, request));
    return request;
  }

  private static ChangeStatus submitChange(FaultFixture fixture, ChangeRequest request) {
    return fixture.testbed.callLeader(service -> service.submitChange("operator", request));
  }

  @Test
  void reportsAnOverdueCut() {
    FaultFixture fixture = new FaultFixture(1, 2);
    fixture.applyNetwork(
        createNetwork(
            new ComponentSpec(
                createProbe("a-relay", 1, "a").definition(), 1, List.of("worker-0"))));

    fixture.simulation.getNode("worker-1").crash();
    fixture.runSeconds(15);

    assertThat(fixture.testbed.fetchStatus().problems())
        .extracting(Problem::kind)
        .contains(Problem.Kind.CHECKPOINT_OVERDUE);
    fixture.simulation.getNode("worker-1").start();
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
    assertThat(fixture.testbed.fetchStatus().problems()).isEmpty();
  }

  @Test
  void refusesToStopAWorkerOfASecondPipeline() {
    FaultFixture fixture =
        new FaultFixture(
            1,
            SimulatedCluster.createTopology(3, 6, 3, 0),
            new ManagerSettings(Duration.ofMinutes(1), Duration.ofSeconds(2)));
    fixture.applyNetwork(
        createNetwork(
            createProbe("filter", 1, "a", 0, 1, 2), createProbe("a-relay", 1, "filter", 3, 4, 5)));
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());

    fixture.simulation.getNode("worker-0").crash();
    fixture.runSeconds(3);

    assertThat(listStopRefusals(fixture, "worker-4"))
        .singleElement()
        .asString()
        .contains("a quorum of pipelines");
    assertThat(listStopRefusals(fixture, "worker-3")).isEmpty();
  }

  private static List<String> listStopRefusals(FaultFixture fixture, String worker) {
    StopVerdict verdict = fixture.testbed.callLeader(service -> service.checkSafeToStop(worker));
    return verdict.reasons();
  }
}

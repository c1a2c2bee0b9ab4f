package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.ComponentStatus;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.Relocation;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Nine workers and gateways in three sites. A relay starts on the first three of each, and the
 * others are spares.
 */
class RelocationTest {
  private static final long STALL_NS = 10_000_000;
  private static final List<String> FIRST_HOSTS = List.of("worker-0", "worker-1", "worker-2");

  private final Simulation simulation = new Simulation(1);
  private final RandomGenerator random = simulation.splitRandom();
  private final Testbed testbed =
      new Testbed(simulation, SimulatedCluster.createTopology(9, 9, 3, 2_000));
  private boolean isStalling = true;

  @Test
  void replicasMoveToTheFasterSpareOfTheZoneWithinTwelveSeconds() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));
    startStalls("worker-3");
    runSeconds(10);

    startStalls("worker-0");
    for (int round = 0; round < 120; round++) {
      simulation.runFor(Duration.ofMillis(100));
      assertThat(getRelay().readyNodes()).hasSizeGreaterThanOrEqualTo(3);
    }

    assertThat(getRelay().nodes()).containsExactlyInAnyOrder("worker-6", "worker-1", "worker-2");
    assertThat(listRelocations())
        .extracting(Relocation::worker, Relocation::spare, Relocation::cause)
        .containsExactly(tuple("worker-0", "worker-6", Relocation.Cause.DELAYS));
    assertThat(testbed.fetchStatus().latency().relocations()).isEqualTo(listRelocations());
    checkCycles();
  }

  @Test
  void twoSlowReplicasOfOneComponentMoveOneAfterTheOther() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"), Probes.createProbe("b-relay", 1, "b"));
    List<String> slowHosts = getRelay().nodes().subList(0, 2);

    slowHosts.forEach(this::startStalls);
    runSeconds(25);

    assertThat(getRelay().nodes()).hasSize(3).doesNotContainAnyElementsOf(slowHosts);
    assertThat(listRelocations()).extracting(Relocation::unixUs).hasSize(2).doesNotHaveDuplicates();
    checkCycles();
  }

  @Test
  void withoutASpareLightReplicasJoinABusyWorkerUntilTheirsRecovers() {
    applyRelay(
        Probes.createProbe("a-relay", 1, "a"),
        Probes.createProbe("b-relay", 1, "b"),
        Probes.createProbe("c-relay", 1, "c"));

    startStalls("worker-0");
    runSeconds(60);
    assertThat(listUsedNodes(NodeRole.WORKER)).hasSize(8).doesNotContain("worker-0");
    isStalling = false;
    runSeconds(30);

    assertThat(listUsedNodes(NodeRole.WORKER)).hasSize(9);
    assertThat(listRelocations()).hasSize(1);
    checkCycles();
  }

  @Test
  void nothingMovesWhileAllWorkersAreEquallySlow() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));

    testbed.getNames(NodeRole.WORKER).forEach(this::startStalls);
    runSeconds(120);

    assertThat(listRelocations()).isEmpty();
  }

  @Test
  void nothingMovesAfterOnePause() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));
    runSeconds(10);

    simulation.getNode("worker-0").stallProcess(Duration.ofSeconds(3).toNanos());
    runSeconds(20);

    assertThat(listRelocations()).isEmpty();
  }

  @Test
  void replicasStayIfTheSparesOfTheirZoneAreSlowOrDrained() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));
    var _ = testbed.callLeader(service -> service.setDrained("operator", "worker-6", true));

    startStalls("worker-0");
    startStalls("worker-3");
    runSeconds(30);

    assertThat(getRelay().nodes()).isEqualTo(FIRST_HOSTS);
  }

  @Test
  void mildlySlowWorkerIsLeftOnlyOnceAnotherReplicaIsSlowToo() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"), Probes.createProbe("b-relay", 1, "b"));

    startMildStalls("worker-0");
    runSeconds(40);
    assertThat(listRelocations()).isEmpty();
    startMildStalls("worker-1");
    runSeconds(40);

    assertThat(listRelocations()).hasSize(1);
    checkCycles();
  }

  @Test
  void slowTargetOfAMoveIsReplaced() {
    applyRelay(Probes.createRelay("a", "1", 200, Map.of("state_bytes", "" + (64 << 20))));
    simulation.getNetwork().setNodeConditions("worker-3", createSlowLink(150));

    var _ = testbed.callLeader(service -> service.setDrained("operator", "worker-0", true));
    runSeconds(25);

    assertThat(listRelocations())
        .extracting(Relocation::worker, Relocation::spare)
        .containsExactly(tuple("worker-3", "worker-6"));
    assertThat(getRelay().nodes()).containsExactlyInAnyOrder("worker-6", "worker-1", "worker-2");
    checkCycles();
  }

  @Test
  void moveToPinnedWorkersIsAppliedBeforeTheSlowestHasItsState() {
    ComponentSpec relay = Probes.createRelay("a", "1", 200, Map.of("state_bytes", "" + (64 << 20)));
    applyRelay(relay);
    List<String> targets = List.of("worker-3", "worker-4", "worker-5");
    simulation.getNetwork().setNodeConditions("worker-3", createSlowLink(150));

    testbed.operator.applyNetwork(
        Probes.createNetwork(new ComponentSpec(relay.definition(), 3, targets)));

    assertThat(getRelay().readyNodes()).containsAll(FIRST_HOSTS).doesNotContain("worker-3");
    testbed.waitUntil(() -> getRelay().nodes().equals(targets), () -> "the move has not ended");
    checkCycles();
  }

  @Test
  void streamOfChangesDoesNotKeepReplicasOnASlowWorker() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));
    startStalls("worker-0");

    applyVersionsFor(Duration.ofSeconds(15));

    assertThat(getRelay().nodes()).hasSize(3).doesNotContain("worker-0");
    checkCycles();
  }

  @Test
  void pinnedReplicasStay() {
    applyRelay(Probes.createProbe("a-relay", 1, "a", 0, 1, 2));

    startStalls("worker-0");
    runSeconds(30);

    assertThat(listRelocations()).isEmpty();
  }

  @Test
  void largeStateMovesOnlyAfterALongerTime() {
    applyRelay(Probes.createRelay("a", "1", 200, Map.of("state_bytes", "" + (64 << 20))));

    startStalls("worker-0");
    runSeconds(17);
    assertThat(listRelocations()).isEmpty();
    runSeconds(13);

    assertThat(listRelocations()).hasSize(1);
  }

  @Test
  void safeguardKeepsReplicasUntilItIsDisabled() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));
    setSafeguard(Safeguard.NO_RELOCATION, true);

    startStalls("worker-0");
    runSeconds(20);
    assertThat(listRelocations()).isEmpty();
    setSafeguard(Safeguard.NO_RELOCATION, false);
    runSeconds(2);

    assertThat(listRelocations()).hasSize(1);
  }

  @Test
  void freezeKeepsReplicasUntilACycleIsLate() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));
    setSafeguard(Safeguard.FREEZE, true);

    startStalls("worker-0");
    runSeconds(20);
    assertThat(listRelocations()).isEmpty();
    FIRST_HOSTS.forEach(host -> simulation.getNode(host).stallProcess(20 * STALL_NS));
    runSeconds(8);

    assertThat(listRelocations()).hasSize(1);
  }

  @Test
  void replicasLeaveAWorkerWithASlowLink() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));

    simulation.getNetwork().setNodeConditions("worker-1", createSlowLink(9));
    runSeconds(20);

    assertThat(getRelay().nodes()).hasSize(3).doesNotContain("worker-1");
    checkCycles();
  }

  @Test
  void workerWithSlowStepsIsLeftAndNotChosenAsASpare() {
    applyRelay(Probes.createRelay("a", "1", 10_000, Map.of()));
    var _ = testbed.callLeader(service -> service.setDrained("operator", "worker-6", true));
    for (String worker : testbed.getNames(NodeRole.WORKER)) {
      simulation.getNode(worker).setStepTimeFactor(worker.equals("worker-0") ? 1 : 0.4);
    }

    runSeconds(25);
    startStalls("worker-3");
    runSeconds(30);

    assertThat(listRelocations())
        .extracting(Relocation::worker, Relocation::spare, Relocation::cause)
        .containsExactly(tuple("worker-0", "worker-3", Relocation.Cause.SLOW_STEPS));
  }

  @Test
  void replicasThatSlowTheirOwnWorkerMoveLessAndLessOften() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));
    String[] host = {"worker-0"};
    scheduleStall(() -> host[0], STALL_NS);

    for (int second = 0; second < 300; second++) {
      runSeconds(1);
      listRelocations().forEach(relocation -> host[0] = relocation.spare());
    }

    assertThat(listRelocations())
        .extracting(Relocation::repeatCount)
        .containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void firstPlacementAvoidsASlowWorker() {
    simulation.runFor(Duration.ofSeconds(1));
    startStalls("worker-1");
    runSeconds(15);

    testbed.operator.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));

    assertThat(getRelay().nodes()).containsExactly("worker-0", "worker-4", "worker-2");
    assertThat(listRelocations()).isEmpty();
  }

  @Test
  void changeThatPinsAStepToBusyWorkersFirstMovesTheirReplicasToSpares() {
    ComponentSpec first = Probes.createRelay("a", "1", 25_000, Map.of());
    ComponentSpec second = Probes.createRelay("b", "1", 25_000, Map.of());
    testbed.operator.applyNetwork(Probes.createNetwork(first, second));
    List<String> busyWorkers = getRelay().nodes();

    testbed.operator.applyNetwork(
        Probes.createNetwork(first, new ComponentSpec(second.definition(), 3, busyWorkers)));

    assertThat(getRelay().nodes()).containsExactly("worker-6", "worker-7", "worker-8");
    checkCycles();
  }

  @Test
  void groupStaysWhileAllGatewaysAreEquallySlow() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));

    testbed.getNames(NodeRole.GATEWAY).forEach(this::startStalls);
    runSeconds(60);

    assertThat(listUsedNodes(NodeRole.GATEWAY))
        .containsExactly("gateway-0", "gateway-1", "gateway-2");
  }

  @Test
  void groupLeavesASlowGatewayForTheFasterOneOfItsZone() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));

    startStalls("gateway-0");
    startStalls("gateway-3");
    runSeconds(100);

    assertThat(listUsedNodes(NodeRole.GATEWAY))
        .containsExactly("gateway-1", "gateway-2", "gateway-6");
    checkCycles();
  }

  @Test
  void groupLeavesTwoSlowGateways() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));

    startStalls("gateway-0");
    startStalls("gateway-1");
    runSeconds(30);

    assertThat(listUsedNodes(NodeRole.GATEWAY)).hasSize(3).doesNotContain("gateway-0", "gateway-1");
    checkCycles();
  }

  @Test
  void groupKeepsTwoGatewaysThatItsClientReaches() {
    List<String> knownGateways = List.of("gateway-0", "gateway-1", "gateway-2");
    var _ =
        simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, _) ->
                    !sender.equals("client") || knownGateways.contains(receiver));
    applyRelay(Probes.createProbe("a-relay", 1, "a"));

    startStalls("gateway-0");
    startStalls("gateway-1");
    runSeconds(40);

    assertThat(listUsedNodes(NodeRole.GATEWAY)).filteredOn(knownGateways::contains).hasSize(2);
    checkCycles();
  }

  @Test
  void streamOfChangesDoesNotKeepAGroupOnASlowGateway() {
    applyRelay(Probes.createProbe("a-relay", 1, "a"));
    startStalls("gateway-0");

    applyVersionsFor(Duration.ofSeconds(20));

    assertThat(listUsedNodes(NodeRole.GATEWAY)).hasSize(3).doesNotContain("gateway-0");
    checkCycles();
  }

  /** Submits each version of the relay as soon as the previous one is applied. */
  private void applyVersionsFor(Duration duration) {
    long endNs = simulation.getNowNs() + duration.toNanos();
    for (int version = 2; simulation.getNowNs() < endNs; version++) {
      long startNs = simulation.getNowNs();
      testbed.operator.applyNetwork(
          Probes.createNetwork(Probes.createProbe("a-relay", version, "a")));
      assertThat(Duration.ofNanos(simulation.getNowNs() - startNs))
          .isLessThan(Duration.ofSeconds(2));
    }
  }

  private List<String> listUsedNodes(NodeRole role) {
    return testbed.fetchStatus().nodes().stream()
        .filter(node -> node.role() == role && node.replicaCount() > 0)
        .map(ClusterStatus.Node::name)
        .toList();
  }

  private void applyRelay(ComponentSpec... relays) {
    testbed.operator.applyNetwork(Probes.createNetwork(relays));
    assertThat(getRelay().nodes()).isEqualTo(FIRST_HOSTS);
  }

  /** Stops {@code worker} for half of the time from now on. */
  private void startStalls(String worker) {
    scheduleStall(() -> worker, STALL_NS);
  }

  /** Stops {@code worker} for a fifth of the time from now on. */
  private void startMildStalls(String worker) {
    scheduleStall(() -> worker, 4 * STALL_NS);
  }

  private void scheduleStall(Supplier<String> worker, long meanGapNs) {
    simulation.schedule(
        STALL_NS + random.nextLong(2 * meanGapNs),
        () -> {
          if (isStalling) {
            simulation.getNode(worker.get()).stallProcess(STALL_NS);
            scheduleStall(worker, meanGapNs);
          }
        });
  }

  private static SimulatedNetwork.Conditions createSlowLink(long delayMs) {
    return new SimulatedNetwork.Conditions(delayMs * 1_000_000, (delayMs + 1) * 1_000_000, 0, 0);
  }

  private void setSafeguard(Safeguard safeguard, boolean isEnabled) {
    var request = new SafeguardRequest(safeguard, isEnabled, "");
    var _ = testbed.callLeader(service -> service.setSafeguard("administrator", request));
  }

  private ComponentStatus getRelay() {
    return testbed
        .<List<ComponentStatus>>callLeader(service -> service.listComponents("a-group"))
        .getFirst();
  }

  private List<Relocation> listRelocations() {
    return testbed.callLeader(OperatorService::getAdministration).relocations();
  }

  private void runSeconds(long seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  private void checkCycles() {
    testbed.checkHistory();
    testbed.checkDeadlines(_ -> true);
  }
}

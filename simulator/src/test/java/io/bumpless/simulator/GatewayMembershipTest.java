package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.Problem;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The managers change the members of input groups while cycles run. Gateway i is in zone i % 3. */
class GatewayMembershipTest {
  private static final long LINK_DELAY_US = 5_000;

  @Test
  void spareReplacesADeadGatewaySoThatAnotherCanRestart() {
    FaultFixture fixture = startCluster(6, 4);
    for (int index = 0; index < 3; index++) {
      String dead = "gateway-" + index;
      fixture.simulation.getNode(dead).crash();
      waitUntilUnused(fixture, dead);
      fixture.restartNodes(List.of("gateway-" + (index + 1)));
      fixture.runSeconds(3);
    }

    assertThat(listGroupGateways(fixture))
        .containsOnly(Set.of("gateway-3", "gateway-4", "gateway-5"));
    assertNoMiss(fixture);
  }

  @Test
  void groupWithoutASpareContinuesWithTwoMembersUntilTheThirdReturns() {
    FaultFixture fixture = startCluster(3, 2);
    fixture.simulation.getNode("gateway-0").crash();
    waitUntilUnused(fixture, "gateway-0");
    assertThat(fixture.testbed.fetchStatus().problems())
        .anyMatch(problem -> problem.kind() == Problem.Kind.GATEWAY_MISSING);
    assertThat(fixture.testbed.callLeader(service -> service.checkSafeToStop("gateway-1")).isSafe())
        .isFalse();

    fixture.runSeconds(2);
    long outageTick = fixture.testbed.getCurrentTick() - 1;
    fixture.replaceDisk("gateway-1");
    fixture.runSeconds(3);
    long recoveredTick = fixture.testbed.getCurrentTick();
    fixture.replaceDisk("gateway-0");
    fixture.testbed.waitUntil(
        () -> fixture.testbed.isSafeToStop("gateway-2"), () -> "gateway-2 must keep running");
    fixture.simulation.getNode("gateway-2").crash();
    fixture.runSeconds(2);

    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
    fixture.testbed.checkDeadlines(
        result -> result.tick() < outageTick || result.tick() >= recoveredTick);
  }

  @Test
  void drainedGatewayHandsOverItsGroupsAndTheirHistory() {
    FaultFixture fixture = startCluster(4, 2);
    for (int index = 0; index < 4; index++) {
      String gateway = "gateway-" + index;
      setDrained(fixture, gateway, true);
      waitUntilUnused(fixture, gateway);
      fixture.replaceDisk(gateway);
      setDrained(fixture, gateway, false);
    }
    fixture.testbed.waitUntilHealthy();

    // The check of the history reads the absent links of all ticks from the gateways.
    assertNoMiss(fixture);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void changeIsAppliedAfterMembersWereReplacedSinceItsPlan(int replacedCount) {
    FaultFixture fixture = startCluster(6, 1);
    Network network = createNetwork(1, 1);
    ChangeRequest request = new ChangeRequest("held", network, null, /* hold= */ true, "");
    fixture.testbed.callLeader(service -> service.submitChange("operator", request));
    fixture.runSeconds(3);
    for (String gateway :
        List.copyOf(listGroupGateways(fixture).getFirst()).subList(0, replacedCount)) {
      setDrained(fixture, gateway, true);
      waitUntilUnused(fixture, gateway);
    }

    ChangeStatus status =
        fixture.testbed.awaitChange(service -> service.commitChange("operator", "held"));

    fixture.addActivation(network, status);
    fixture.runSeconds(1);
    assertNoMiss(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyOfARemovedGroupOutlivesItsGateways(boolean isDrained) {
    FaultFixture fixture = startTwoGroups(9);
    removeSecondGroup(fixture);
    CycleResult removedCycle = findRemovedCycle(fixture);

    for (String gateway : fixture.testbed.getNames(NodeRole.GATEWAY).subList(0, 6)) {
      if (isDrained) {
        setDrained(fixture, gateway, true);
        waitUntilUnused(fixture, gateway);
      }
      fixture.simulation.getNode(gateway).crash();
      fixture.runSeconds(isDrained ? 0 : 20);
      setDrained(fixture, gateway, true);
      fixture.runSeconds(5);
    }

    assertThat(new ResultLogCheck(fixture.testbed).readRecords(removedCycle)).hasSize(3);
  }

  /** Bug 651. */
  @Test
  void groupThatWasRemovedWithTwoMembersGetsAThirdHost() {
    FaultFixture fixture = startTwoGroups(3);
    fixture.simulation.getNode("gateway-2").crash();
    waitUntilUnused(fixture, "gateway-2");
    removeSecondGroup(fixture);
    fixture.testbed.waitUntil(
        () -> countGroups(fixture, "gateway-0") == 1, () -> "no cut retires the removed group");
    assertThat(listGroupGateways(fixture).getLast()).hasSize(2);

    fixture.simulation.getNode("gateway-2").start();
    fixture.runSeconds(10);

    assertThat(listGroupGateways(fixture).getLast()).hasSize(3);
    // The returning gateway has the earlier ones on its own disk.
    CycleResult lastCycle =
        streamRemovedCycles(fixture).max(Comparator.comparingLong(CycleResult::tick)).orElseThrow();
    assertThat(new ResultLogCheck(fixture.testbed).readRecords(lastCycle)).hasSize(3);
  }

  /** Bug 651. */
  @Test
  void lostHostOfARemovedGroupIsAskedUntilTheOthersHaveItsHistory() {
    FaultFixture fixture = startTwoGroups(7);
    removeSecondGroup(fixture);
    List<String> hosts = List.copyOf(listGroupGateways(fixture).getLast());
    Runnable resumeCopies = dropHistoryPages(fixture);
    fixture.simulation.getNode(hosts.getFirst()).crash();
    fixture.testbed.waitUntil(
        () -> !hosts.containsAll(listGroupGateways(fixture).getLast()), () -> "no spare is added");

    hosts.subList(1, 3).forEach(fixture::replaceDisk);
    resumeCopies.run();
    fixture.runSeconds(3);
    fixture.simulation.getNode(hosts.getFirst()).start();
    fixture.runSeconds(20);

    assertThat(new ResultLogCheck(fixture.testbed).readRecords(findRemovedCycle(fixture)))
        .hasSize(4);
  }

  /** A gap that no other host can fill would otherwise wait for it forever. */
  @Test
  void abandonedHostOfARemovedGroupLeavesWithoutACompleteCopy() {
    FaultFixture fixture = startTwoGroups(7);
    removeSecondGroup(fixture);
    String lost = listGroupGateways(fixture).getLast().iterator().next();
    dropHistoryPages(fixture);

    fixture.simulation.getNode(lost).crash();

    fixture.testbed.waitUntil(
        () -> !listGroupGateways(fixture).getLast().contains(lost),
        () -> lost + " is still a host");
    assertThat(listGroupGateways(fixture).getLast()).hasSize(3);
  }

  @Test
  void gatewayWithoutAReplacementStaysAMemberWhileItIsDrained() {
    FaultFixture fixture = startCluster(3, 1);
    setDrained(fixture, "gateway-0", true);
    fixture.runSeconds(10);

    assertThat(countGroups(fixture, "gateway-0")).isEqualTo(1);
  }

  @Test
  void returningGatewayTakesItsShareOfTheGroupsAgain() {
    FaultFixture fixture = startCluster(6, 4);
    fixture.simulation.getNode("gateway-0").crash();
    waitUntilUnused(fixture, "gateway-0");
    assertThat(countGroups(fixture, "gateway-3")).isEqualTo(4);

    fixture.simulation.getNode("gateway-0").start();
    fixture.testbed.waitUntil(
        () -> countGroups(fixture, "gateway-3") == 2, () -> "the groups are not balanced");
    fixture.runSeconds(10);

    assertThat(fixture.testbed.getNames(NodeRole.GATEWAY))
        .allMatch(gateway -> countGroups(fixture, gateway) == 2);
    assertNoMiss(fixture);
  }

  @Test
  void shortOutageOfAZoneChangesNoMembers() {
    FaultFixture fixture = startCluster(6, 2);
    List<Set<String>> before = listGroupGateways(fixture);
    fixture.testbed.cluster.getTopology().nodes().stream()
        .filter(node -> node.zone().equals("zone-0"))
        .forEach(node -> fixture.simulation.getNode(node.name()).crash());

    fixture.runSeconds(20);
    assertThat(listGroupGateways(fixture)).isEqualTo(before);

    waitUntilUnused(fixture, "gateway-0");
    assertThat(listGroupGateways(fixture)).allMatch(gateways -> gateways.size() >= 3);
    assertNoMiss(fixture);
  }

  @Test
  void operatorVouchesForTheDisksOfTheSurvivorsOfAPowerLoss() {
    FaultFixture fixture = startCluster(4, 1);
    fixture.crashNodes(NodeRole.GATEWAY);
    List<String> survivors = List.of("gateway-1", "gateway-2");
    fixture.restartNodes(List.of("gateway-1", "gateway-2", "gateway-3"));
    fixture.runSeconds(10);
    fixture.waitForProblem(Problem.Kind.GATEWAY_CANNOT_VOTE);

    survivors.forEach(gateway -> trustDisk(fixture, gateway));
    fixture.runSeconds(3);
    long recoveredTick = fixture.testbed.getCurrentTick();
    waitUntilUnused(fixture, "gateway-0");

    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
    fixture.testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
  }

  @Test
  void gatewayTrustsNoEmptyDisk() {
    FaultFixture fixture = startCluster(3, 1);
    fixture.simulation.getNode("gateway-0").crash();
    fixture.replaceDisk("gateway-1");
    fixture.runSeconds(2);

    trustDisk(fixture, "gateway-1");
    fixture.runSeconds(2);

    assertThat(fixture.testbed.fetchStatus().problems())
        .anyMatch(problem -> problem.kind() == Problem.Kind.GATEWAY_CANNOT_VOTE);
  }

  private static void trustDisk(FaultFixture fixture, String gateway) {
    fixture.testbed.callLeader(
        service -> service.trustDisk("operator", gateway).thenApply(_ -> gateway));
  }

  private static FaultFixture startCluster(int gatewayCount, int groupCount) {
    Topology topology = SimulatedCluster.createTopology(gatewayCount, 3, 3, LINK_DELAY_US);
    FaultFixture fixture = new FaultFixture(1, topology, SimulatedCluster.MANAGER_SETTINGS);
    fixture.applyNetwork(createNetwork(groupCount, 0));
    fixture.runSeconds(3);
    return fixture;
  }

  private static Network createNetwork(int groupCount, int upgradedCount) {
    return new RegionalNetwork(groupCount, 2, upgradedCount)
        .createNetwork(definition -> new ComponentSpec(definition, 3, List.of()));
  }

  private static FaultFixture startTwoGroups(int gatewayCount) {
    Topology topology = SimulatedCluster.createTopology(gatewayCount, 3, 3, 0);
    FaultFixture fixture = new FaultFixture(1, topology, SimulatedCluster.MANAGER_SETTINGS);
    fixture.applyNetwork(
        Probes.createNetwork(
            Probes.createProbe("a-relay", 1, "a"), Probes.createProbe("b-relay", 1, "b")));
    fixture.runSeconds(2);
    return fixture;
  }

  private static void removeSecondGroup(FaultFixture fixture) {
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.runSeconds(8);
  }

  private static CycleResult findRemovedCycle(FaultFixture fixture) {
    return streamRemovedCycles(fixture).findFirst().orElseThrow();
  }

  private static Stream<CycleResult> streamRemovedCycles(FaultFixture fixture) {
    return fixture.testbed.feed.getResults().values().stream()
        .filter(result -> result.substation().equals("b") && result.command() != null);
  }

  /** Returns what ends the loss of those pages. */
  private static Runnable dropHistoryPages(FaultFixture fixture) {
    return fixture
        .simulation
        .getNetwork()
        .addFilter((_, _, message) -> !(message instanceof ResultPeerMessage.FetchedHistory));
  }

  private static void setDrained(FaultFixture fixture, String gateway, boolean isDrained) {
    fixture.testbed.callLeader(
        service -> service.setDrained("operator", gateway, isDrained).thenApply(_ -> gateway));
  }

  private static void waitUntilUnused(FaultFixture fixture, String gateway) {
    fixture.testbed.waitUntil(
        () -> countGroups(fixture, gateway) == 0, () -> gateway + " still hosts a group");
  }

  private static int countGroups(FaultFixture fixture, String gateway) {
    return fixture.testbed.fetchStatus().nodes().stream()
        .filter(node -> node.name().equals(gateway))
        .mapToInt(ClusterStatus.Node::replicaCount)
        .sum();
  }

  /** Returns the gateways from which `explain` and `replay` read each group's history. */
  private static List<Set<String>> listGroupGateways(FaultFixture fixture) {
    NetworkHistory history =
        fixture.testbed.callLeader(service -> service.getNetworkHistory(0, Long.MAX_VALUE));
    return history.groups().stream()
        .<Set<String>>map(group -> new TreeSet<>(group.gateways()))
        .toList();
  }

  private static void assertNoMiss(FaultFixture fixture) {
    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
    fixture.testbed.checkDeadlines(_ -> true);
  }
}

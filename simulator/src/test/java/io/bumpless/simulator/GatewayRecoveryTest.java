package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleStatus;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes catch up with their peers, in a whole cluster. */
class GatewayRecoveryTest {
  private static final int GROUP_COUNT = 2;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 3);
  private final SubstationFeed feed =
      new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
  private final SimulatedOperator operator =
      new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
  private int resentRecordCount;
  private int resentBlockCount;

  @ParameterizedTest
  @CsvSource({"gateway-0, 5000", "gateway-1, 5700", "worker-0, 5000", "worker-1, 6400"})
  void cyclesResumeWithoutManagersAfterATotalOutageAndOneEmptyDisk(String wipedNode, int uptimeMs) {
    runNetwork(Duration.ofMillis(uptimeMs));
    cluster.getTopology().nodes().forEach(node -> simulation.getNode(node.name()).crash());
    simulation.getNode(wipedNode).setStorage(new MemoryStorage());
    simulation.runFor(Duration.ofSeconds(1));

    for (NodeRole role : List.of(NodeRole.GATEWAY, NodeRole.WORKER)) {
      cluster.getTopology().getNames(role).forEach(name -> simulation.getNode(name).start());
    }
    simulation.runFor(Duration.ofSeconds(4));
    long recoveredTick = feed.getLastTick();
    simulation.runFor(Duration.ofSeconds(1));
    cluster
        .getTopology()
        .getNames(NodeRole.MANAGER)
        .forEach(name -> simulation.getNode(name).start());

    assertNoMissAfter(recoveredTick);
  }

  @Test
  void firstNetworkIsAppliedWhileAGatewayIsDown() {
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getNode("gateway-2").crash();

    runNetwork(Duration.ofSeconds(1));

    assertNoMissAfter(feed.getLastTick() - 10);
  }

  @Test
  void firstNetworkIsAppliedWhileAGatewayHasNeverRun() {
    simulation.getNode("gateway-2").crash();

    runNetwork(Duration.ofSeconds(1));

    assertNoMissAfter(feed.getLastTick() - 10);
  }

  @Test
  void statusNamesTicksThatFastClocksHaveSealed() {
    FaultFixture fixture = restartSilentGateways(name -> !name.startsWith("manager"), false);

    assertThat(fixture.testbed.fetchStatus().problems())
        .anyMatch(problem -> problem.description().contains("while their clocks were fast"));
  }

  /** Besides the gateways, one more node is fast, or the managers are down. */
  @ParameterizedTest
  @CsvSource({"gateway-0, false", "gateway-0, true", "worker-0, false", "worker-0, true"})
  void gatewaysThatStartWithFastClocksAndNoInputsSealNoFutureTick(
      String fastNode, boolean areManagersDown) {
    assertResumedInputsAreOnTime(
        restartSilentGateways(
            name -> name.startsWith("gateway") || name.equals(fastNode), areManagersDown));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 9: fast clocks at half of the other nodes look like a long outage",
      withExceptions = AssertionError.class)
  void gatewaysAndWorkersThatStartWithFastClocksSealNoFutureTick() {
    assertResumedInputsAreOnTime(restartSilentGateways(name -> !name.startsWith("manager"), false));
  }

  private static void assertResumedInputsAreOnTime(FaultFixture fixture) {
    long firstTick = fixture.testbed.getCurrentTick() + 20;
    fixture.testbed.feed.setSubstations(List.of("a"));
    fixture.runSeconds(3);

    fixture.testbed.feed.drainCycles();
    assertThat(fixture.testbed.feed.getResults().values())
        .filteredOn(result -> result.tick() >= firstTick && result.status() != CycleStatus.UNSENT)
        .hasSizeGreaterThan(20)
        .allMatch(result -> result.status() == CycleStatus.ON_TIME);
  }

  @Test
  void silentGroupResumesWithoutManagersOnceItsWorkersConfirmTheTime() {
    FaultFixture fixture = new FaultFixture(1, 3);
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.testbed.feed.setSubstations(List.of());
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.crashNodes(NodeRole.GATEWAY);
    fixture.runSeconds(20);
    fixture.startNodes(NodeRole.GATEWAY);
    fixture.runSeconds(4);
    List<Long> requestedTicks = new ArrayList<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (sender.startsWith("worker")
                  && message instanceof StreamMessage.Controls(var controls, _)) {
                for (StreamMessage.Control control : controls) {
                  if (control instanceof StreamMessage.Renew renewal) {
                    requestedTicks.add(renewal.firstTick());
                  }
                }
              }
              return true;
            });
    long firstTick = fixture.testbed.getCurrentTick();

    fixture.runSeconds(3);

    assertThat(requestedTicks).anyMatch(tick -> tick > firstTick);
  }

  @Test
  void slowManagersDelayNoSilentGroupAfterARestart() {
    FaultFixture fixture = new FaultFixture(1, 3);
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.testbed.feed.setSubstations(List.of());
    fixture
        .testbed
        .getNames(NodeRole.MANAGER)
        .forEach(name -> fixture.simulation.getNode(name).setClockOffsetUs(-3_600_000_000L));
    fixture.crashNodes(NodeRole.GATEWAY);
    fixture.runSeconds(3);
    fixture.startNodes(NodeRole.GATEWAY);

    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
  }

  /** The clocks of the nodes that {@code isFast} accepts are a minute fast for the first 6 s. */
  private static FaultFixture restartSilentGateways(
      Predicate<String> isFast, boolean areManagersDown) {
    FaultFixture fixture = new FaultFixture(1, 3);
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.testbed.feed.setSubstations(List.of());
    List<SimulatedNode> nodes =
        Stream.of(NodeRole.values())
            .flatMap(role -> fixture.testbed.getNames(role).stream())
            .filter(isFast)
            .map(fixture.simulation::getNode)
            .toList();
    if (areManagersDown) {
      fixture.crashNodes(NodeRole.MANAGER);
    }
    fixture.crashNodes(NodeRole.GATEWAY);
    nodes.forEach(node -> node.setClockOffsetUs(60_000_000));
    fixture.startNodes(NodeRole.GATEWAY);
    fixture.runSeconds(6);
    nodes.forEach(node -> node.setClockOffsetUs(0));
    fixture.runSeconds(2);
    return fixture;
  }

  /** Only managers know which components a worker runs. */
  @Test
  void theOnlyReplicaOnAnEmptyDiskWaitsForManagers() {
    operator.applyNetwork(
        new RegionalNetwork(GROUP_COUNT, 1, 0)
            .createNetwork(definition -> new ComponentSpec(definition, 1, List.of("worker-0"))));
    simulation.runFor(Duration.ofSeconds(6));
    List<String> managers = cluster.getTopology().getNames(NodeRole.MANAGER);
    managers.forEach(name -> simulation.getNode(name).crash());
    simulation.getNode("worker-0").crash();
    simulation.getNode("worker-0").setStorage(new MemoryStorage());
    simulation.getNode("worker-0").start();
    long restartTick = feed.getLastTick() + 1;
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(feed.getResults().values())
        .noneMatch(result -> result.tick() > restartTick && result.command() != null);

    managers.forEach(name -> simulation.getNode(name).start());
    simulation.runFor(Duration.ofSeconds(4));
    long recoveredTick = feed.getLastTick();
    simulation.runFor(Duration.ofSeconds(1));
    assertNoMissAfter(recoveredTick);
  }

  @Test
  void repliesQueuedForALaggingGatewayStayBelowTheLiveTraffic() {
    runNetwork(Duration.ofSeconds(1));
    long firstTick = feed.getLastTick();
    simulation.getNetwork().addFilter(this::countResentData);
    // Only heartbeats arrive, so the gateway knows that it lags and repeats its requests.
    Runnable heal =
        simulation
            .getNetwork()
            .addFilter(
                (_, receiver, message) ->
                    !receiver.equals("gateway-2") || retainHeartbeats(message));
    simulation.runFor(Duration.ofSeconds(4));

    long liveRecordCount = GROUP_COUNT * (feed.getLastTick() - firstTick);
    assertThat((long) resentRecordCount).isBetween(1L, liveRecordCount);
    assertThat(resentBlockCount).isZero();
    heal.run();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNode("gateway-0").crash();
    simulation.runFor(Duration.ofSeconds(1));
    assertNoMissAfter(firstTick);
  }

  @Test
  void repeatedRequestsForResultsGetOneBlockEach() {
    runNetwork(Duration.ofSeconds(1));
    Set<List<?>> answeredRequests = new HashSet<>();
    List<Integer> blockCounts = new ArrayList<>();
    // The gateway seals, but gets neither commands nor its peers' results.
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              if (receiver.equals("gateway-2")
                  && message instanceof ResultPeerMessage.FetchedResults results) {
                if (!answeredRequests.add(
                    List.of(sender, results.groupId(), results.firstTick()))) {
                  blockCounts.add(results.blocks().size());
                }
                return false;
              }
              return !(receiver.equals("gateway-2") && sender.startsWith("worker"));
            });
    simulation.runFor(Duration.ofSeconds(2));
    blockCounts.clear();

    simulation.runFor(Duration.ofSeconds(4));

    assertThat(blockCounts).containsOnly(1);
  }

  private static boolean retainHeartbeats(Message message) {
    if (message instanceof GatewayPeerMessage.Batch batch) {
      batch
          .messages()
          .removeIf(addressed -> !(addressed.message() instanceof GroupMessage.Progress));
      return true;
    }
    return false;
  }

  private boolean countResentData(String sender, String receiver, Message message) {
    if (message instanceof GatewayPeerMessage.Batch batch) {
      for (GatewayPeerMessage.Addressed addressed : batch.messages()) {
        if (addressed.message() instanceof GroupMessage.Decided decided) {
          resentRecordCount += decided.records().size();
        }
      }
    } else if (message instanceof ResultPeerMessage.FetchedResults results) {
      resentBlockCount += results.blocks().size();
    }
    return true;
  }

  private void runNetwork(Duration duration) {
    operator.applyNetwork(
        new RegionalNetwork(GROUP_COUNT, 1, 0)
            .createNetwork(definition -> new ComponentSpec(definition, 2, List.of())));
    simulation.runFor(duration);
  }

  private void assertNoMissAfter(long tick) {
    new HistoryChecker(feed).checkHistory(operator.getActivations());
    assertThat(
            feed.getResults().values().stream()
                .filter(result -> result.tick() > tick)
                .map(SubstationFeed::isMissed)
                .distinct())
        .containsExactly(false);
  }
}

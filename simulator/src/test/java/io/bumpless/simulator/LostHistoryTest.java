package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.manager.ManagerSettings;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.api.Problem;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.simulator.DefectiveType.Defect;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * All replicas of nondeterministic code restart, so no state follows from the delivered outputs.
 */
class LostHistoryTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(FieldCounterType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);

  private final FaultFixture fixture =
      new FaultFixture(1, SimulatedCluster.createTopology(3, 3, 3, 0), ManagerSettings.DEFAULT);
  private final Testbed testbed = fixture.testbed;

  @Test
  @ExpectedToFail(
      value = "Bug 1: the delivered outputs of nondeterministic code exist nowhere after a restart",
      withExceptions = AssertionError.class)
  void consumerOfANondeterministicComponentKeepsItsSumThroughARestart() {
    checkRestart(fixture::restartProcesses);

    assertThat(listSums()).isSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartOfAllWorkersIsReportedAndDeliversNoOtherHistory(boolean isPowerLoss) {
    checkRestart(isPowerLoss ? fixture::restartNodes : fixture::restartProcesses);
  }

  /** The inputs pause first, because a gateway's disk lacks the results of the last second. */
  @Test
  void powerLossEverywhereIsReportedAndDeliversNoOtherHistory() {
    checkRestart(
        _ -> {
          testbed.feed.setSubstations(List.of());
          fixture.runSeconds(2);
          fixture.restartAllNodes();
          testbed.feed.setSubstations(List.of("a"));
        });
  }

  @Test
  void powerLossEverywhereUnderLoadIsReported() {
    runUntilAfterACut();
    fixture.restartAllNodes();

    fixture.waitForResolution(Resolution.Kind.HISTORY_LOST);
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
  }

  @Test
  void powerLossEverywhereBehindALaggingGatewayIsReported() {
    checkPowerLossBehindALaggingGateway(0);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 652: the replay goes unnoticed if the gateways exchange their results before it",
      withExceptions = AssertionError.class)
  void powerLossEverywhereBehindALaggingGatewayIsReportedIfWorkersStartLater() {
    checkPowerLossBehindALaggingGateway(3);
  }

  /** The fence starts a generation, and the gateways have delivered nothing in it. */
  @ParameterizedTest
  @EnumSource(names = {"COMPONENTS_FENCED", "CANDIDATES_REQUESTED"})
  void powerLossDuringTheDisputeStillReportsTheLoss(Resolution.Kind step) {
    runUntilAfterACut();
    fixture.restartProcesses(testbed.getNames(NodeRole.WORKER));
    fixture.waitForResolution(step);
    fixture.simulation.runFor(Duration.ofMillis(30));
    fixture.crashNodes(NodeRole.WORKER);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_STARTED)).isZero();
    fixture.runSeconds(2);

    fixture.restartAllNodes();

    fixture.waitForResolution(Resolution.Kind.HISTORY_LOST);
    checkFailureAndRemedy(createNetwork(1L << 60));
  }

  /** The replay has another value for the tick that only the other gateways have delivered. */
  @Test
  void laggingGatewayDeliversNoOtherCommand() {
    checkRestart(
        workers -> {
          fixture.runUntilJustBefore(testbed.getCurrentTick() + 2);
          Runnable heal =
              fixture.simulation.getNetwork().partitionNodes(List.of("gateway-2"), false);
          fixture.runUntilJustBefore(testbed.getCurrentTick() + 4);
          fixture.restartProcesses(workers);
          fixture
              .simulation
              .getNetwork()
              .addFilter(
                  (sender, receiver, message) ->
                      !(receiver.equals("gateway-2")
                          && message instanceof ResultPeerMessage.FetchedResults
                          && fixture.simulation.getPathCount(Resolution.Kind.SELECTION_LOGGED)
                              == 0));
          heal.run();
        });
  }

  @ParameterizedTest
  @CsvSource({
    "2, false, false",
    "2, true, false",
    "3, false, false",
    "2, false, true",
    "3, false, true"
  })
  void loneReplicaThatContradictsTheDeliveredOutputsIsFailed(
      int replicaCount, boolean losesDisks, boolean staysAlone) {
    testbed.callLeader(service -> service.storeArtifact(SHA256, JAR));
    List<String> hosts = testbed.getNames(NodeRole.WORKER).subList(0, replicaCount);
    List<String> peers = hosts.subList(1, replicaCount);
    long firstTick = testbed.getCurrentTick() + 200;
    ComponentSpec relay =
        new ComponentSpec(
            createComponent("a-relay", "counter", Map.of()).definition(), replicaCount, hosts);
    LongFunction<Network> createNetwork =
        tick ->
            Probes.createNetwork(
                new ComponentSpec(
                    createComponent("counter", "a", Map.of("first_tick", Long.toString(tick)))
                        .definition(),
                    replicaCount,
                    hosts),
                relay);
    fixture.applyNetwork(createNetwork.apply(firstTick));
    fixture.waitForCutAfter(firstTick + 100);
    peers.forEach(peer -> fixture.simulation.getNode(peer).killProcess());
    int sumCount = listSums().size();
    testbed.waitUntil(
        () -> listSums().size() > sumCount + 50, () -> "the remaining replica gives no commands");

    fixture.restartProcesses(hosts.subList(0, 1));
    fixture.runSeconds(3);
    for (String peer : staysAlone ? List.<String>of() : peers) {
      if (losesDisks) {
        fixture.simulation.getNode(peer).setStorage(new MemoryStorage());
      }
      fixture.simulation.getNode(peer).start();
    }
    // Workers that fail together count as lost only after three repair delays.
    fixture.runSeconds(staysAlone ? 90 : 5);

    checkFailureAndRemedy(createNetwork.apply(1L << 60));
  }

  @Test
  void contradictionBeforeTheQuorumIsLoweredDoesNotPreventThat() {
    testbed.callLeader(service -> service.storeArtifact(SHA256, JAR));
    long firstTick = testbed.getCurrentTick() + 200;
    fixture.applyNetwork(createNetwork(firstTick));
    fixture.waitForCutAfter(firstTick + 100);
    fixture.runSeconds(2);

    testbed
        .getNames(NodeRole.WORKER)
        .forEach(name -> fixture.simulation.getNode(name).killProcess());
    fixture.simulation.getNode("worker-0").start();
    fixture.runSeconds(100);

    checkFailureAndRemedy(createNetwork(1L << 60));
  }

  private void checkPowerLossBehindALaggingGateway(int workerDelaySeconds) {
    runUntilAfterACut();
    fixture.simulation.getNode("gateway-2").crash();
    fixture.runSeconds(1);
    Stream.of(NodeRole.values()).forEach(fixture::crashNodes);
    fixture.startNodes(NodeRole.GATEWAY);
    fixture.startNodes(NodeRole.MANAGER);
    fixture.runSeconds(workerDelaySeconds);
    fixture.startNodes(NodeRole.WORKER);
    fixture.runSeconds(30);

    assertThat(listSums()).as("the sums of one history").isSorted();
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.HISTORY_LOST)).isPositive();
  }

  private void runUntilAfterACut() {
    testbed.callLeader(service -> service.storeArtifact(SHA256, JAR));
    long firstTick = testbed.getCurrentTick() + 200;
    fixture.applyNetwork(createNetwork(firstTick));
    fixture.waitForCutAfter(firstTick + 100);
    fixture.runSeconds(2);
  }

  private void checkRestart(Consumer<List<String>> restartWorkers) {
    runUntilAfterACut();

    restartWorkers.accept(testbed.getNames(NodeRole.WORKER));
    fixture.runSeconds(8);
    checkFailureAndRemedy(createNetwork(1L << 60));
  }

  /** No command of the replay is delivered, and one change lets the region continue. */
  private void checkFailureAndRemedy(Network corrected) {
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    List<Long> deliveredSums = listSums();
    assertThat(deliveredSums).isSorted();
    assertThat(fixture.listProblems(Problem.Kind.COMPONENT_FAILED))
        .singleElement()
        .extracting(Problem::description)
        .asString()
        .contains("counter is not deterministic", "has not reproduced the delivered outputs");

    fixture.applyNetwork(corrected);
    fixture.runSeconds(2);
    testbed.feed.drainCycles();

    assertThat(listSums())
        .hasSizeGreaterThan(deliveredSums.size())
        .startsWith(deliveredSums.toArray(Long[]::new));
    assertThat(testbed.feed.getResults().values()).allMatch(result -> result.conflictCount() == 0);
    fixture.runSeconds(2);
    new ResultLogCheck(testbed).checkResults(List.copyOf(testbed.feed.getResults().values()));
  }

  private static Network createNetwork(long firstTick) {
    return Probes.createNetwork(
        createComponent("counter", "a", Map.of("first_tick", Long.toString(firstTick))),
        createComponent("a-relay", "counter", Map.of()));
  }

  private List<Long> listSums() {
    return testbed.feed.getResults().values().stream()
        .filter(result -> result.command() != null)
        .sorted(Comparator.comparingLong(CycleResult::tick))
        .map(result -> ByteBuffer.wrap(requireNonNull(result.command()).payload()))
        .map(payload -> payload.order(ByteOrder.LITTLE_ENDIAN).getLong())
        .toList();
  }

  @Test
  void returningGatewayLogsTheDeliveredCommandsOfALostState() {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(Probes.createNetwork(Probes.createDefectiveRelay(1, Defect.NONE, 0)));
    fixture.waitForCutAfter(0);
    fixture.simulation.getNode("gateway-2").crash();
    fixture.runSeconds(1);
    // The client must resolve the following cycles at the returning gateway.
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, _) -> !receiver.equals("client") || sender.equals("gateway-2"));
    long firstTick = testbed.getCurrentTick() + 1;
    fixture.runSeconds(1);
    testbed.getNames(NodeRole.WORKER).forEach(fixture::replaceDisk);
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);

    fixture.simulation.getNode("gateway-2").start();
    fixture.runSeconds(5);

    assertThat(testbed.feed.getResults().values())
        .filteredOn(result -> result.tick() >= firstTick && result.tick() < firstTick + 10)
        .isNotEmpty()
        .noneMatch(CycleResult::hasFailed);
  }

  private static ComponentSpec createComponent(
      String name, String input, Map<String, String> params) {
    return new ComponentSpec(
        Probes.createDefinition(name, "1", input, 200, params).withArtifact(SHA256), 3, List.of());
  }
}

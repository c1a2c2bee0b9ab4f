package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.protocol.assignment.AssignmentEntry;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.worker.replica.RecoveryPath;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One worker computes from a corrupt input, in a whole cluster with cuts and repair. */
class WrongReplicaTest {
  private boolean isCorruptionDue;
  private int corruptBatchCount;

  static LongStream listSeeds() {
    return LongStream.concat(
        LongStream.range(0, Long.getLong("seedCount", 6)), LongStream.of(9, 35, 67, 115));
  }

  /** Odd seeds have a dead third replica, which may cost time but no wrong command. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void noCommandIsWrong(long seed) {
    Simulation simulation = new Simulation(seed);
    var random = simulation.splitRandom();
    simulation.getNetwork().addFilter(this::inspectMessage);
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 5);
    SubstationFeed feed =
        new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
    SimulatedOperator operator =
        new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
    int thirdHostCount = random.nextInt(1, 4);
    operator.applyNetwork(
        new RegionalNetwork(2, 1, 0)
            .createNetwork(
                definition ->
                    new ComponentSpec(
                        definition,
                        3,
                        List.of(
                            "worker-0",
                            "worker-1",
                            "worker-" + (2 + random.nextInt(thirdHostCount))))));
    simulation.runFor(Duration.ofMillis(random.nextInt(500, 6_000)));
    boolean isThirdDead = seed % 2 == 1;
    if (isThirdDead) {
      simulation.getNode("worker-1").crash();
      simulation.runFor(Duration.ofMillis(random.nextInt(7_000)));
    }

    isCorruptionDue = true;
    simulation.runFor(Duration.ofSeconds(10));
    long recoveredTick = isThirdDead ? feed.getLastTick() : 0;
    simulation.runFor(Duration.ofSeconds(1));

    new HistoryChecker(feed).checkHistory(operator.getActivations());
    assertThat(
            simulation.getPathCount(RecoveryPath.DIVERGED)
                + simulation.getPathCount(Resolution.Kind.RECOMPUTATION_AGREED))
        .isPositive();
    assertThat(
            feed.getResults().values().stream()
                .filter(result -> SubstationFeed.isMissed(result) && result.tick() > recoveredTick)
                .count())
        .as("missed cycles")
        .isZero();
  }

  @Test
  void changeThatEndsPipelinesBesideAWrongWorkerCostsNoCycle() {
    FaultFixture fixture = new FaultFixture(1, 6);
    ComponentSpec source = Probes.createProbe("source", 1, "a", 0, 1, 2);
    ComponentSpec unread = Probes.createProbe("unread", 1, "source", 3, 4, 5);
    fixture.applyNetwork(
        Probes.createNetwork(source, unread, Probes.createProbe("a-relay", 1, "a", 0, 1, 2)));
    fixture.waitForCutAfter(0);
    fixture.corruptEveryInput("worker-1");
    fixture.runSeconds(1);

    var reader =
        new ComponentDefinition(
            "reader",
            "probe",
            null,
            "1",
            List.of("a", "unread"),
            List.of(),
            200,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    fixture.applyNetwork(
        Probes.createNetwork(
            source,
            unread,
            new ComponentSpec(reader, 3, List.of("worker-3", "worker-4", "worker-1")),
            Probes.createProbe("a-relay", 1, "reader", 0, 1, 2)));
    fixture.runSeconds(2);

    assertThat(fixture.testbed.feed.getResults().values()).noneMatch(SubstationFeed::isMissed);
  }

  /** The corrupt worker writes a snapshot before the dispute is resolved. */
  @ParameterizedTest
  @ValueSource(strings = {"worker-0", "worker-1"})
  void twoDifferingReplicasRecomputeAndThenSurviveAPowerLoss(String corruptWorker) {
    FaultFixture fixture = new FaultFixture(1, 3);
    fixture.testbed.operator.applyNetwork(
        Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.waitForCutAfter(0);
    fixture.simulation.getNode("worker-2").crash();
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.corruptInput(corruptWorker);
    fixture.runSeconds(3);
    fixture.startNodes(NodeRole.MANAGER);
    fixture.testbed.waitUntil(
        () -> fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_AGREED) > 0,
        () -> "the dispute has not ended");

    for (String worker : List.of("worker-0", "worker-1")) {
      fixture.simulation.getNode(worker).crash();
      fixture.simulation.getNode(worker).start();
    }
    fixture.runSeconds(5);
    long recoveredTick = fixture.testbed.getCurrentTick();
    fixture.waitForCutAfter(recoveredTick);

    assertThat(fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_STARTED))
        .as("no wrong snapshot has caused a second dispute")
        .isOne();
    fixture.testbed.checkHistory();
    fixture.testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 2: the first copy of two replicas is delivered before they are compared",
      withExceptions = AssertionError.class)
  void aWrongReplicaOfTwoDeliversNoWrongCommand() {
    FaultFixture fixture = new FaultFixture(1, 3);
    fixture.testbed.operator.applyNetwork(
        Probes.createNetwork(
            new ComponentSpec(
                Probes.createProbe("a-relay", 1, "a").definition(),
                2,
                List.of("worker-0", "worker-1"))));
    fixture.runSeconds(1);
    fixture.simulation.getNode("worker-1").setPaused(true);
    fixture.corruptInput("worker-0");
    fixture.simulation.getNode("worker-1").setPaused(false);
    fixture.runSeconds(5);

    fixture.testbed.checkHistory();
  }

  @Test
  void aRepairDuringADisputeGivesTheWrongWorkerNoSecondVote() {
    FaultFixture fixture = new FaultFixture(1, 4);
    fixture.testbed.operator.applyNetwork(
        Probes.createNetwork(
            Probes.createProbe("estimator", 1, "a", 0, 2, 3),
            Probes.createProbe("a-relay", 1, "estimator", 1, 2, 3)));
    fixture.waitForCutAfter(0);
    fixture.simulation.getNode("worker-2").crash();
    fixture.runSeconds(2);

    fixture.corruptInputPermanently("worker-0");
    fixture.runSeconds(20);
    fixture.simulation.getNode("worker-2").start();
    fixture.runSeconds(10);

    fixture.testbed.checkHistory();
  }

  @Test
  void anErrorJustBeforeARepairGivesTheWrongWorkerNoSecondVote() {
    FaultFixture fixture = new FaultFixture(1, 4);
    fixture.testbed.operator.applyNetwork(
        Probes.createNetwork(
            Probes.createProbe("estimator", 1, "a", 0, 2, 3),
            Probes.createProbe("a-relay", 1, "estimator", 1, 2, 3)));
    fixture.waitForCutAfter(0);
    fixture.simulation.getNode("worker-2").crash();

    corruptInputBeforeSecondPipeline(fixture);

    fixture.testbed.checkHistory();
  }

  @Test
  void anErrorJustBeforeAMoveGivesTheWrongWorkerNoSecondVote() {
    FaultFixture fixture = new FaultFixture(1, 4);
    ComponentSpec estimator = Probes.createProbe("estimator", 1, "a", 0, 2, 3);
    fixture.testbed.operator.applyNetwork(
        Probes.createNetwork(estimator, Probes.createProbe("a-relay", 1, "estimator", 1, 2, 3)));
    fixture.waitForCutAfter(0);
    fixture.simulation.getNode("worker-2").crash();
    Network moved =
        Probes.createNetwork(estimator, Probes.createProbe("a-relay", 1, "estimator", 1, 0, 3));
    ChangeRequest request = new ChangeRequest("move", moved, null, true, "");
    fixture.testbed.callLeader(service -> service.submitChange("operator", request));

    corruptInputBeforeSecondPipeline(fixture);

    fixture.testbed.checkHistory();
  }

  /**
   * Corrupts an input of worker-0 just before the workers learn that it hosts both components. The
   * managers then fail, so that no fence precedes the new replica's votes.
   */
  private static void corruptInputBeforeSecondPipeline(FaultFixture fixture) {
    Set<String> receivers = new HashSet<>();
    AtomicBoolean isCorrupted = new AtomicBoolean();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (receiver.startsWith("worker")
                  && message instanceof AssignmentMessage.Update update
                  && !isPipelined(update)) {
                receivers.add(receiver);
                return isCorrupted.get();
              }
              return true;
            });
    assertThat(fixture.simulation.runUntil(() -> !receivers.isEmpty(), Duration.ofSeconds(30)))
        .isTrue();
    fixture.corruptInputPermanently("worker-0");
    StatusFilter workerFilter =
        new StatusFilter((_, status) -> status.replicas().streams().disputes().isEmpty());
    Runnable restoreReports =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, message) ->
                    workerFilter.acceptMessage(sender, receiver, message)
                        && !isGatewayDispute(message));
    receivers.clear();
    isCorrupted.set(true);
    assertThat(
            fixture.simulation.runUntil(
                () -> receivers.containsAll(List.of("worker-0", "worker-1", "worker-3")),
                Duration.ofSeconds(5)))
        .isTrue();
    fixture.simulation.runFor(Duration.ofMillis(10));
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.runSeconds(30);
    restoreReports.run();
    fixture.startNodes(NodeRole.MANAGER);
    fixture.runSeconds(20);
    fixture.simulation.getNode("worker-2").start();
    fixture.runSeconds(10);
  }

  private static boolean isPipelined(AssignmentMessage.Update update) {
    return AssignmentEdits.decode(update.edits()).entries().stream()
        .flatMap(
            entry ->
                entry instanceof AssignmentEntry.RouteEntry(_, var route)
                    ? Stream.of(route)
                    : Stream.empty())
        .allMatch(route -> route.quorum() == 1 || route.isPipelined());
  }

  private static boolean isGatewayDispute(Message message) {
    return message instanceof GatewayReport.Status status && !status.streams().disputes().isEmpty();
  }

  @Test
  void aReplicaReturnsDuringASeriesOfDisputesAndEndsIt() {
    Simulation simulation = new Simulation(1);
    simulation.getNetwork().addFilter(this::inspectMessage);
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 3);
    SubstationFeed feed =
        new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
    SimulatedOperator operator =
        new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
    operator.applyNetwork(
        new RegionalNetwork(2, 1, 0)
            .createNetwork(definition -> new ComponentSpec(definition, 3, List.of())));
    simulation.runFor(Duration.ofSeconds(2));
    Runnable heal = simulation.getNetwork().partitionNodes(List.of("worker-1"), false);
    simulation.runFor(Duration.ofSeconds(25));

    corruptEachSecond(simulation, 3);
    heal.run();
    corruptEachSecond(simulation, 10);
    long recoveredTick = feed.getLastTick();
    corruptEachSecond(simulation, 10);

    new HistoryChecker(feed).checkHistory(operator.getActivations());
    assertThat(
            feed.getResults().values().stream()
                .filter(result -> result.tick() > recoveredTick)
                .map(SubstationFeed::isMissed)
                .distinct())
        .containsExactly(false);
  }

  private void corruptEachSecond(Simulation simulation, int secondCount) {
    for (int index = 0; index < secondCount; index++) {
      isCorruptionDue = true;
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private boolean inspectMessage(String sender, String receiver, Message message) {
    if (isCorruptionDue
        && sender.startsWith("gateway")
        && receiver.equals("worker-0")
        && message instanceof StreamMessage.Entries(byte[] batch, _)) {
      // The worker steps whichever gateway's copy arrives first.
      batch[batch.length - 1] ^= 1;
      isCorruptionDue = ++corruptBatchCount % 3 != 0;
    }

    return true;
  }
}

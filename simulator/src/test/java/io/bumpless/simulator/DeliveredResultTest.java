package io.bumpless.simulator;

import static io.bumpless.simulator.NetworkGenerator.TIMING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.engine.Interpreter;
import io.bumpless.manager.ManagerSettings;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import io.bumpless.simulator.SimulatedOperator.Activation;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A resolution changes no tick that a gateway has delivered. */
class DeliveredResultTest {
  enum Restart {
    PROCESSES,
    MACHINES,
    ALL_MACHINES
  }

  private final FaultFixture fixture =
      new FaultFixture(1, SimulatedCluster.createTopology(3, 5, 3, 0), ManagerSettings.DEFAULT);
  private final Testbed testbed = fixture.testbed;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerOfALostStateKeepsTheDeliveredTicks(boolean restartsAfterResolution) {
    if (restartsAfterResolution) {
      checkLostState(List.of(), List.of("worker-0", "worker-1", "worker-2"));
    } else {
      checkLostState(List.of("worker-0", "worker-1"), List.of());
    }
  }

  /** The listed consumers restart before and after the resolution. */
  private void checkLostState(List<String> earlyWorkers, List<String> lateWorkers) {
    long lossTick = loseSourceState();
    fixture.restartNodes(earlyWorkers);
    fixture.waitForResolution(Resolution.Kind.SELECTION_LOGGED);
    fixture.restartNodes(lateWorkers);
    fixture.runSeconds(2);
    fixture.applyNetwork(createNetwork(2, Defect.NONE, 0));
    fixture.runSeconds(1);

    HistoryChecker checker = new HistoryChecker(testbed);
    checker.expectReset("source", fixture.activations.getLast().status().activationTick());
    checker.checkHistory(
        List.of(
            new Activation(
                createNetwork(1, Defect.THROW, lossTick), fixture.activations.getFirst().status()),
            fixture.activations.getLast()));
  }

  /**
   * Replaces the disks of both replicas of the source. Returns its first tick without a command.
   */
  private long loseSourceState() {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(createNetwork(1, Defect.NONE, 0));
    fixture.waitForCutAfter(0);
    fixture.runSeconds(2);
    fixture.simulation.runFor(
        Duration.of(
            TIMING.getStartUs(testbed.getCurrentTick() + 2) - 2000 - fixture.simulation.getUnixUs(),
            ChronoUnit.MICROS));
    long lossTick = testbed.getCurrentTick() + 1;
    List.of("worker-3", "worker-4").forEach(fixture::replaceDisk);
    return lossTick;
  }

  @ParameterizedTest
  @EnumSource(names = {"DIVERGE_IN_OUTPUT", "DIVERGE_IN_STATE"})
  void twoReplicasThatKeepDifferingFailAndTheirConsumerDoesNot(Defect defect) {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(createNetwork(1, defect, testbed.getCurrentTick() + 100));

    waitForProblem(Problem.Kind.COMPONENT_FAILED);
    fixture.waitForCutAfter(testbed.getCurrentTick());

    assertThat(testbed.fetchStatus().problems())
        .filteredOn(problem -> problem.kind() == Problem.Kind.COMPONENT_FAILED)
        .flatMap(Problem::subjects)
        .containsExactly("source");
  }

  @Test
  void noCutNamesOneOfTwoDifferingStatesWhileAMoveLoadsItsReplica() {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 300;
    ComponentSpec pair = createPair("a-relay", 1, Defect.DIVERGE_IN_STATE, defectTick);
    fixture.applyNetwork(Probes.createNetwork(pair));
    fixture.runUntilJustBefore(defectTick);
    Runnable allowCopies =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (_, receiver, message) ->
                    !receiver.equals("worker-0") || !(message instanceof TransferMessage.Chunk));
    Network moved =
        Probes.createNetwork(
            new ComponentSpec(pair.definition(), 2, List.of("worker-3", "worker-0")));
    testbed.callLeader(
        service ->
            service.submitChange("operator", new ChangeRequest("move", moved, null, true, "")));

    testbed.waitUntil(
        () ->
            fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_STARTED) > 0
                || fixture.fetchCutTick() >= defectTick,
        () -> "there is neither a dispute nor a cut");

    assertThat(fixture.fetchCutTick()).isLessThan(defectTick);
    allowCopies.run();
    waitForProblem(Problem.Kind.COMPONENT_FAILED);
  }

  @Test
  void twoReplicasAreComparedByASingleConsumerBesideOneOfThem() {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(
        Probes.createNetwork(
            createPair("source", 1, Defect.DIVERGE_IN_OUTPUT, testbed.getCurrentTick() + 100),
            new ComponentSpec(
                Probes.createProbe("a-relay", 1, "source").definition(), 1, List.of("worker-3"))));

    waitForProblem(Problem.Kind.COMPONENT_FAILED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker-3", "worker-4"})
  void twoReplicasRecomputeTheStateAfterOneWrongStep(String wrongWorker) {
    DefectiveArtifact.uploadJar(testbed);
    Network network = Probes.createNetwork(createPair("a-relay", 1, Defect.NONE, 0));
    fixture.applyNetwork(network);
    fixture.runSeconds(1);
    long wrongTick = fixture.corruptInput(wrongWorker);
    fixture.waitForCutAfter(wrongTick);
    fixture.runSeconds(3);
    testbed.feed.drainCycles();

    Map<SubstationFeed.CycleId, CycleResult> results = testbed.feed.getResults();
    try (Interpreter interpreter = new Interpreter(DefectiveArtifact::findCode)) {
      interpreter.switchNetwork(network);
      for (long tick = fixture.activations.getFirst().status().activationTick();
          tick <= testbed.feed.getLastTick();
          tick++) {
        var id = new SubstationFeed.CycleId("a", tick);
        CycleResult result = results.get(id);
        byte[] payload =
            result != null && result.input() == InputAnswer.ACCEPTED
                ? testbed.feed.getSentPayloads().get(id)
                : null;
        interpreter.runTick(tick, _ -> payload, (_, _) -> false);
      }
      CycleResult last =
          requireNonNull(results.get(new SubstationFeed.CycleId("a", testbed.feed.getLastTick())));
      assertThat(requireNonNull(last.command()).payload())
          .isEqualTo(interpreter.getCommand("a").copyPayload());
    }
  }

  @ParameterizedTest
  @EnumSource
  void restartOfALostStatesConsumersIsReportedAndKeepsTheLoggedResults(Restart restart) {
    long lossTick = loseSourceState();
    List<String> consumers = List.of("worker-0", "worker-1", "worker-2");
    switch (restart) {
      case PROCESSES -> fixture.restartProcesses(consumers);
      case MACHINES -> fixture.restartNodes(consumers);
      case ALL_MACHINES -> fixture.restartAllNodes();
    }
    waitForProblem(Problem.Kind.COMPONENT_FAILED);

    assertThat(testbed.callLeader(OperatorService::getAdministration).actions())
        .extracting(Administration.Action::description)
        .anyMatch(line -> line.contains("no worker has the state of source"))
        .anyMatch(line -> line.contains("no replica of a-relay has kept the state behind"));
    fixture.applyNetwork(createNetwork(2, Defect.NONE, 0));
    fixture.runSeconds(2);
    long recoveredTick = testbed.getCurrentTick();
    fixture.runSeconds(1);
    testbed.feed.drainCycles();
    testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
    Collection<CycleResult> results = testbed.feed.getResults().values();
    assertThat(results).noneMatch(result -> result.tick() >= recoveredTick && result.hasFailed());
    // The gateways write their results once a second.
    long loggedTick = restart == Restart.ALL_MACHINES ? lossTick - 2L * TIMING.rateHz() : lossTick;
    new ResultLogCheck(testbed)
        .checkResults(results.stream().filter(result -> result.tick() < loggedTick).toList());
  }

  @Test
  @ExpectedToFail(
      value = "Bug 3: only the running consumers have the effect of a lost state's last outputs",
      withExceptions = AssertionError.class)
  void restartedConsumersOfALostStateKeepTheDeliveredTicks() {
    checkLostState(List.of("worker-0", "worker-1", "worker-2"), List.of());
  }

  private void waitForProblem(Problem.Kind kind) {
    testbed.waitUntil(
        () -> testbed.fetchStatus().problems().stream().anyMatch(problem -> problem.kind() == kind),
        () -> "status has no problem of kind " + kind);
  }

  private static Network createNetwork(int version, Defect defect, long defectTick) {
    return Probes.createNetwork(
        createPair("source", version, defect, defectTick),
        Probes.createProbe("a-relay", 1, "source", 0, 1, 2));
  }

  private static ComponentSpec createPair(
      String name, int version, Defect defect, long defectTick) {
    return new ComponentSpec(
        DefectiveArtifact.createDefinition(
            Probes.createProbe(name, version, "a").definition(), version, defect, defectTick),
        2,
        List.of("worker-3", "worker-4"));
  }
}

package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dispute in which {@code worker-2} cannot vote, and no other worker can replace it. */
class MissingVoteTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(WrongAfterRestartType.class);

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @Test
  void builtInComponentWaitsForTheThirdVote() {
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.simulation.getNode("worker-2").crash();
    fixture.runSeconds(8);

    fixture.corruptInputPermanently("worker-0");
    fixture.runSeconds(5);
    fixture.simulation.getNode("worker-2").start();
    fixture.runSeconds(10);

    assertThat(fixture.simulation.getPathCount(Resolution.Kind.COMPONENT_FAILED)).isZero();
    fixture.waitForCutAfter(testbed.getCurrentTick());
    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  @Test
  void nondeterministicProbeWaitsForTheThirdVote() {
    String onsetTick = Long.toString(testbed.getCurrentTick() + 200);
    Map<String, String> params = Map.of("fault", "nondeterministic", "onset_tick", onsetTick);
    fixture.applyNetwork(Probes.createNetwork(Probes.createRelay("a", "1", 200, params)));
    fixture.simulation.getNode("worker-2").crash();
    checkWaitIsReported();
    fixture.simulation.getNode("worker-2").start();

    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
  }

  @Test
  void jarWaitsForTheThirdVoteIfOneReplicaReproducesItsOutputs() {
    Runnable heal = startSplitVote();

    heal.run();
    long healedTick = testbed.getCurrentTick();
    fixture.runSeconds(10);

    StepCounts.checkLastCommand(testbed.feed, healedTick);
  }

  @Test
  void newVersionEndsTheWaitForTheThirdVote() {
    startSplitVote();

    fixture.applyNetwork(StepCounts.createNetwork(JAR, WrongAfterRestartType.NAME, 2, 3, Map.of()));

    testbed.waitUntil(
        () -> fixture.simulation.getPathCount(Resolution.Kind.COMPONENT_FAILED) > 0,
        () -> "the replaced version is not failed");
  }

  @Test
  void removalEndsTheWaitForTheThirdVote() {
    startSplitVote();

    fixture.applyNetwork(
        new Network(
            NetworkGenerator.TIMING,
            List.of(new SubstationSpec("a", "other", "a-group")),
            List.of(Probes.createProbe("other", 1, "a"))));

    fixture.waitForCutAfter(testbed.getCurrentTick());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertEndsTheWaitOfANondeterministicVersion(boolean isWorkerUp) {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(Probes.createNetwork(Probes.createDefectiveRelay(1, Defect.NONE, 0)));
    long defectTick = testbed.getCurrentTick() + 200;
    fixture.applyNetwork(
        Probes.createNetwork(Probes.createDefectiveRelay(2, Defect.DIVERGE_IN_FIELD, defectTick)));
    fixture.runUntilJustBefore(defectTick - 40);
    if (isWorkerUp) {
      cutOffFromGateways();
    } else {
      fixture.simulation.getNode("worker-2").crash();
    }
    checkWaitIsReported();
    fixture.revertLastChange();
    fixture.runSeconds(5);
    long recoveredTick = testbed.getCurrentTick();
    fixture.runSeconds(2);

    assertThat(testbed.callLeader(OperatorService::getAdministration).actions())
        .anyMatch(action -> action.description().contains("may be those of a faulty worker"));
    new HistoryChecker(testbed).checkHistory(fixture.activations);
    testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
  }

  @Test
  void spareWorkerCastsTheThirdVote() {
    FaultFixture spare = new FaultFixture(1, 4);
    DefectiveArtifact.uploadJar(spare.testbed);
    long defectTick = spare.testbed.getCurrentTick() + 200;
    ComponentSpec relay = Probes.createDefectiveRelay(1, Defect.DIVERGE_IN_FIELD, defectTick);
    spare.applyNetwork(
        Probes.createNetwork(
            new ComponentSpec(relay.definition(), 3, List.of("worker-0", "worker-1", "worker-2"))));
    spare.runUntilJustBefore(defectTick - 5);
    spare.simulation.getNode("worker-2").crash();
    spare.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    new HistoryChecker(spare.testbed).checkHistory(spare.activations);
  }

  private void checkWaitIsReported() {
    fixture.waitForResolution(Resolution.Kind.VOTE_AWAITED);
    fixture.runSeconds(20);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.STATE_SELECTED)).isZero();
    assertThat(fixture.listProblems(Problem.Kind.DISPUTE))
        .singleElement()
        .extracting(Problem::description)
        .asString()
        .contains("a-relay keep differing", "start or add a worker, or revert");
  }

  @Test
  void transientDisputeEndsWhileOneOfTwoReplicasIsCutOffFromTheGateways() {
    ComponentSpec pair = Probes.createProbe("pair", 1, "a");
    fixture.applyNetwork(
        Probes.createNetwork(
            Probes.createProbe("a-relay", 1, "a"),
            new ComponentSpec(pair.definition(), 2, List.of("worker-1", "worker-2"))));
    fixture.waitForCutAfter(0);
    cutOffFromGateways();
    fixture.runSeconds(2);

    fixture.corruptInput("worker-0");
    fixture.runSeconds(10);

    assertThat(fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_AGREED)).isPositive();
    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  @Test
  void correctJarIsNotFailedForAnUndeliveredDifference() {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(Probes.createNetwork(Probes.createDefectiveRelay(1, Defect.NONE, 0)));
    fixture.simulation.getNode("worker-2").crash();
    fixture.runSeconds(8);

    fixture.corruptInputPermanently("worker-0");
    fixture.runSeconds(5);

    assertThat(fixture.simulation.getPathCount(Resolution.Kind.COMPONENT_FAILED)).isZero();
  }

  @Test
  void completesACutWhileOneOfTwoReplicasHasNoInputs() {
    ComponentSpec relay = Probes.createProbe("a-relay", 1, "a");
    fixture.applyNetwork(
        Probes.createNetwork(
            new ComponentSpec(relay.definition(), 2, List.of("worker-1", "worker-2"))));
    cutOffFromGateways();
    long cutOffTick = testbed.getCurrentTick();

    fixture.runSeconds(30);

    assertThat(fixture.fetchCutTick()).isGreaterThan(cutOffTick);
  }

  /** Returns the action that reconnects {@code worker-2}. */
  private Runnable startSplitVote() {
    testbed.callLeader(service -> service.storeArtifact(Sha256.computeHex(JAR), JAR));
    fixture.applyNetwork(StepCounts.createNetwork(JAR, WrongAfterRestartType.NAME, 1, 3, Map.of()));
    fixture.runSeconds(2);
    Runnable heal = fixture.simulation.getNetwork().partitionNodes(List.of("worker-2"), false);
    fixture.runSeconds(8);
    fixture.waitForCutAfter(testbed.getCurrentTick());
    fixture.restartProcesses(List.of("worker-0"));
    fixture.runSeconds(10);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_STARTED)).isPositive();
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.COMPONENT_FAILED)).isZero();
    return heal;
  }

  private void cutOffFromGateways() {
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, _) ->
                !(sender.equals("worker-2") && receiver.startsWith("gateway"))
                    && !(sender.startsWith("gateway") && receiver.equals("worker-2")));
  }
}

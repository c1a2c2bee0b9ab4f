package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    new HistoryChecker(testbed.feed).checkHistory(fixture.activations);
  }

  @Test
  void nondeterministicProbeIsFailedWithoutTheThirdVote() {
    String onsetTick = Long.toString(testbed.getCurrentTick() + 200);
    Map<String, String> params = Map.of("fault", "nondeterministic", "onset_tick", onsetTick);
    fixture.applyNetwork(Probes.createNetwork(Probes.createRelay("a", "1", 200, params)));

    fixture.simulation.getNode("worker-2").crash();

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

  @Test
  void nondeterministicVersionIsFailedWhileAWorkerIsCutOffFromTheGateways() {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 200;
    fixture.applyNetwork(
        Probes.createNetwork(Probes.createDefectiveRelay(1, Defect.DIVERGE_IN_FIELD, defectTick)));
    fixture.runUntilJustBefore(defectTick - 40);

    cutOffFromGateways();

    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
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
    new HistoryChecker(testbed.feed).checkHistory(fixture.activations);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 266: a difference after the delivered outputs looks like nondeterminism",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "Bug 265: repair does not replace a worker that reaches no gateway",
      withExceptions = AssertionError.class)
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

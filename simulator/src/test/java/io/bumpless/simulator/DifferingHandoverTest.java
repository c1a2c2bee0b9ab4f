package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.api.Problem;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The states of a version differ, but only the outputs of its successor show that. */
class DifferingHandoverTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(NoisyStateType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;
  private Runnable beforeReplacement = () -> {};

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void successorAppliesEveryInputToOneOfTheStates(int replicaCount) {
    long activationTick = replaceNoisyVersion(replicaCount, false);
    fixture.runSeconds(10);

    checkSuccessor(activationTick);
  }

  @Test
  void selectionSurvivesARestartOfAllManagersAndWorkers() {
    long activationTick = replaceNoisyVersion(3, false);
    fixture.waitForResolution(Resolution.Kind.RECOMPUTATION_STARTED);
    fixture.restartNodes(testbed.getNames(NodeRole.MANAGER));
    fixture.restartNodes(testbed.getNames(NodeRole.WORKER));
    fixture.runSeconds(20);

    checkSuccessor(activationTick);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "3, true"})
  void failsNoSuccessorWhileTheGatewaysLackTheCommandsBeforeTheHandover(
      int replicaCount, boolean restartsNodes) {
    AtomicBoolean isPartitioned = new AtomicBoolean();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) ->
                !(isPartitioned.get()
                    && receiver.startsWith("gateway")
                    && message instanceof StreamMessage.Entries));
    beforeReplacement = () -> isPartitioned.set(true);
    long activationTick = replaceNoisyVersion(replicaCount, false);
    fixture.runSeconds(10);
    if (restartsNodes) {
      List.of(NodeRole.values()).forEach(role -> fixture.restartNodes(testbed.getNames(role)));
      fixture.runSeconds(10);
    }
    isPartitioned.set(false);
    fixture.runSeconds(10);

    assertThat(testbed.fetchStatus().problems())
        .noneMatch(problem -> problem.kind() == Problem.Kind.COMPONENT_FAILED);
    checkSuccessor(activationTick);
  }

  /** Two differing states of three can be those of a correct version and of one faulty worker. */
  @Test
  void namesNoStateUntilTheThirdReplicaHasVoted() {
    long activationTick = replaceNoisyVersion(3, false);
    fixture.waitForResolution(Resolution.Kind.CANDIDATES_REQUESTED);
    fixture.simulation.getNode("worker-2").crash();
    fixture.runSeconds(15);
    assertThat(fixture.fetchCutTick()).isLessThan(activationTick - 1);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.STATE_SELECTED)).isZero();

    fixture.simulation.getNode("worker-2").start();
    fixture.runSeconds(15);

    checkSuccessor(activationTick);
  }

  @Test
  void failsNoSuccessorWhileTheThirdReplicaIsLost() {
    beforeReplacement = () -> fixture.simulation.getNode("worker-2").crash();
    long activationTick = replaceNoisyVersion(3, false);
    fixture.waitForResolution(Resolution.Kind.VOTE_AWAITED);

    fixture.simulation.getNode("worker-2").start();
    fixture.runSeconds(15);

    checkSuccessor(activationTick);
  }

  @Test
  void failsASuccessorThatIsNondeterministicToo() {
    replaceNoisyVersion(3, true);

    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
  }

  private long replaceNoisyVersion(int replicaCount, boolean isSuccessorNoisy) {
    testbed.callLeader(service -> service.storeArtifact(SHA256, JAR));
    long noiseTick = testbed.getCurrentTick() + 360;
    fixture.applyNetwork(createNetwork(replicaCount, 1, noiseTick));
    testbed.waitUntil(() -> testbed.getCurrentTick() >= noiseTick, () -> "time has stopped");
    beforeReplacement.run();
    fixture.applyNetwork(
        createNetwork(replicaCount, 2, isSuccessorNoisy ? noiseTick + 10 : Long.MAX_VALUE));
    return fixture.activations.getLast().status().activationTick();
  }

  private void checkSuccessor(long activationTick) {
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_STARTED)).isPositive();
    assertThat(fixture.fetchCutTick()).isGreaterThan(activationTick);
    StepCounts.checkLastCommand(testbed.feed, activationTick + 100);
  }

  private static Network createNetwork(int replicaCount, int version, long noiseTick) {
    Map<String, String> params =
        Map.of(
            "noise_tick", Long.toString(noiseTick), "reads_noise", Boolean.toString(version > 1));
    return StepCounts.createNetwork(JAR, NoisyStateType.NAME, version, replicaCount, params);
  }
}

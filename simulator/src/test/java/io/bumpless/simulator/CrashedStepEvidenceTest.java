package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.ManagerSettings;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import io.bumpless.worker.replica.RecoveryPath;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crashing step is repeated if a quorum may have passed it before. */
class CrashedStepEvidenceTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(ReplayCrashType.class);

  private final FaultFixture fixture =
      new FaultFixture(1, SimulatedCluster.createTopology(3, 3, 3, 0), ManagerSettings.DEFAULT);
  private final Testbed testbed = fixture.testbed;
  private long crashCount = 10;

  /** No command of its own region depends on {@code counter}. */
  @ParameterizedTest
  @ValueSource(strings = {"a-relay", "counter"})
  void repeatsAStepThatADelayedInputHasRead(String name) {
    restartAfterCrashTick(name);

    checkRecovery();
  }

  @Test
  void repeatsAStepThatCrashesOnOneReplicaWhileAnotherIsLost() {
    crashCount = Long.MAX_VALUE;
    restartAfterCrashTick("a-relay", () -> fixture.restartNodes(List.of("worker-0")));
    Runnable heal = fixture.simulation.getNetwork().partitionNodes(List.of("worker-2"), false);
    fixture.runSeconds(40);

    heal.run();

    checkRecovery();
  }

  @Test
  void restoresALoweredQuorumWhoseOnlyVoterCrashes() {
    crashCount = Long.MAX_VALUE;
    restartAfterCrashTick("a-relay", () -> fixture.restartNodes(List.of("worker-0")));
    Runnable heal =
        fixture.simulation.getNetwork().partitionNodes(List.of("worker-1", "worker-2"), false);
    fixture.runSeconds(10);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.QUORUM_LOWERED)).isPositive();

    heal.run();

    checkRecovery();
  }

  @Test
  void repeatsAStepWhoseStateANewVersionTakesOver() {
    testbed.callLeader(service -> service.storeArtifact(Sha256.computeHex(JAR), JAR));
    long crashTick = testbed.getCurrentTick() + 600;
    Map<String, String> params = createParams(crashTick);
    fixture.applyNetwork(StepCounts.createNetwork(JAR, ReplayCrashType.NAME, 1, 3, params));
    fixture.runUntilJustBefore(crashTick + 1);
    Runnable heal =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (_, receiver, message) ->
                    !(receiver.startsWith("gateway") && message instanceof StreamMessage.Entries));
    fixture.applyNetwork(StepCounts.createNetwork(JAR, ReplayCrashType.NAME, 2, 3, params));
    fixture.restartNodes(testbed.getNames(NodeRole.WORKER));
    heal.run();

    checkRecovery();
    StepCounts.checkLastCommand(testbed.feed, crashTick);
  }

  private Map<String, String> createParams(long crashTick) {
    return Map.of("crash_tick", Long.toString(crashTick), "crash_count", Long.toString(crashCount));
  }

  private void restartAfterCrashTick(String name) {
    restartAfterCrashTick(name, () -> fixture.restartNodes(testbed.getNames(NodeRole.WORKER)));
  }

  private void restartAfterCrashTick(String name, Runnable restartWorkers) {
    testbed.callLeader(service -> service.storeArtifact(Sha256.computeHex(JAR), JAR));
    long crashTick = testbed.getCurrentTick() + 600;
    Map<String, String> params = createParams(crashTick);
    fixture.applyNetwork(
        Probes.createNetwork(
            createComponent(name, ReplayCrashType.NAME, "a", List.of(), params),
            name.equals("counter")
                ? Probes.createProbe("a-relay", 1, "a")
                : Probes.createProbe("unread", 1, "a"),
            createComponent("b-relay", "probe", "b", List.of(name), Map.of())));
    fixture.waitForCutAfter(0);
    fixture.runUntilJustBefore(crashTick);
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.runUntilJustBefore(crashTick + 5);
    restartWorkers.run();
    fixture.startNodes(NodeRole.MANAGER);
  }

  private void checkRecovery() {
    fixture.runSeconds(60);

    assertThat(fixture.simulation.getPathCount(RecoveryPath.STEP_CRASHED)).isPositive();
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.COMPONENT_FAILED)).isZero();
    testbed.waitUntilHealthy();
  }

  @Test
  void failsAStepAfterWhichOnlyAFormerConsumerHasGivenCommands() {
    DefectiveArtifact.uploadJar(testbed);
    long crashTick = testbed.getCurrentTick() + 600;
    ComponentSpec producer = Probes.createDefectiveRelay(1, Defect.CRASH, crashTick);
    fixture.applyNetwork(
        Probes.createNetwork(producer, Probes.createProbe("b-relay", 1, "a-relay")));
    fixture.runUntilJustBefore(crashTick - 20);
    fixture.applyNetwork(Probes.createNetwork(producer, Probes.createProbe("b-relay", 2, "b")));
    fixture.runUntilJustBefore(crashTick);
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.runSeconds(1);
    fixture.startNodes(NodeRole.MANAGER);

    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
  }

  private static ComponentSpec createComponent(
      String name,
      String type,
      String input,
      List<String> delayedInputs,
      Map<String, String> params) {
    return new ComponentSpec(
        new ComponentDefinition(
            name,
            type,
            type.equals("probe") ? null : Sha256.computeHex(JAR),
            "1",
            List.of(input),
            delayedInputs,
            200,
            new TreeMap<>(params),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false),
        3,
        List.of());
  }
}

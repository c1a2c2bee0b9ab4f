package io.bumpless.simulator;

import static io.bumpless.simulator.Probes.createNetwork;
import static io.bumpless.simulator.Probes.createProbe;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A nondeterministic source is replaced before its dispute. No command shows the difference, so
 * only the next snapshots of its consumer do.
 */
class LateDisputeTest {
  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;
  private int replicaCount = 3;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void resolutionDoesNotFailTheCorrectSuccessor(int sourceReplicaCount) {
    replicaCount = sourceReplicaCount;
    replaceSource(Defect.DIVERGE_IN_OUTPUT, Defect.NONE);
    runPastNextSnapshots();

    assertThat(listSourceFailures()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void resolutionFailsANondeterministicSuccessor(int sourceReplicaCount) {
    replicaCount = sourceReplicaCount;
    replaceSource(Defect.DIVERGE_IN_OUTPUT, Defect.DIVERGE_IN_OUTPUT);
    runPastNextSnapshots();

    assertThat(listSourceFailures()).isNotEmpty();
  }

  @Test
  void resolutionDoesNotFailTheSuccessorOfADifferingState() {
    replaceSource(Defect.DIVERGE_IN_STATE, Defect.NONE);
    runPastNextSnapshots();

    assertThat(listSourceFailures()).isEmpty();
  }

  private void replaceSource(Defect firstDefect, Defect successorDefect) {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 360;
    ComponentSpec relay = createProbe("a-relay", 1, "a");
    fixture.applyNetwork(
        createRegion(createComponent("source", 1, "a", firstDefect, defectTick), relay));
    testbed.waitUntil(() -> testbed.getCurrentTick() >= defectTick, () -> "time has stopped");

    fixture.applyNetwork(
        createRegion(createComponent("source", 2, "a", successorDefect, defectTick + 10), relay));
    fixture.runSeconds(10);

    assertThat(fixture.simulation.getPathCount(Resolution.Kind.SELECTION_LOGGED)).isPositive();
    assertThat(fixture.fetchCutTick()).isGreaterThan(defectTick + 10);
  }

  /** A successor is failed only in a second dispute, at the following snapshots. */
  private void runPastNextSnapshots() {
    fixture.runSeconds(10);
  }

  private List<Problem> listSourceFailures() {
    return testbed.fetchStatus().problems().stream()
        .filter(problem -> problem.kind() == Problem.Kind.COMPONENT_FAILED)
        .filter(problem -> problem.subjects().contains("source"))
        .toList();
  }

  private Network createRegion(ComponentSpec source, ComponentSpec relay) {
    ComponentSpec monitor = createProbe("monitor", 1, "source");
    return createNetwork(
        source, relay, new ComponentSpec(monitor.definition(), replicaCount, List.of()));
  }

  private ComponentSpec createComponent(
      String name, int version, String input, Defect defect, long defectTick) {
    return new ComponentSpec(
        DefectiveArtifact.createDefinition(
            createProbe(name, version, input).definition(), version, defect, defectTick),
        replicaCount,
        List.of());
  }
}

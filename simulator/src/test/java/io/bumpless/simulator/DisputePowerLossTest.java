package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes lose power just after each step of a resolution. */
class DisputePowerLossTest {
  private final FaultFixture fixture = new FaultFixture(1, 4);
  private final Testbed testbed = fixture.testbed;

  static Stream<Arguments> listCases() {
    return Stream.of(
            Resolution.Kind.DISPUTE_STARTED,
            Resolution.Kind.COMPONENTS_STOPPED,
            Resolution.Kind.COMPONENTS_FENCED,
            Resolution.Kind.CANDIDATES_REQUESTED,
            Resolution.Kind.RECOMPUTATION_STARTED,
            Resolution.Kind.STATE_SELECTED,
            Resolution.Kind.SELECTION_LOGGED)
        .flatMap(
            step ->
                Stream.of("manager", "worker-1", "worker", "")
                    .map(prefix -> Arguments.of(step, prefix)));
  }

  /** {@code prefix} selects the nodes by their names. */
  @ParameterizedTest
  @MethodSource("listCases")
  void resolutionKeepsTheDeliveredHistory(Resolution.Kind step, String prefix) {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 150;
    fixture.applyNetwork(createNetwork(1, Defect.DIVERGE_IN_OUTPUT, defectTick));
    fixture.waitForResolution(step);
    fixture.simulation.runFor(Duration.ofMillis(30));

    fixture.restartNodes(
        Stream.of(NodeRole.values())
            .flatMap(role -> testbed.getNames(role).stream())
            .filter(name -> name.startsWith(prefix))
            .toList());
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    fixture.applyNetwork(createNetwork(2, Defect.NONE, 0));
    fixture.runSeconds(5);
    long recoveredTick = testbed.getCurrentTick();
    fixture.runSeconds(1);

    assertThat(fixture.simulation.getPathCount(Resolution.Kind.HISTORY_LOST)).isZero();
    new HistoryChecker(testbed).checkHistory(fixture.activations);
    testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
  }

  /** The pipelines share workers, and substation {@code b} does not depend on the defect. */
  private static Network createNetwork(int version, Defect defect, long defectTick) {
    ComponentSpec estimator = Probes.createProbe("estimator", version, "filter", 0, 1, 2);
    return Probes.createNetwork(
        Probes.createProbe("filter", 1, "a", 0, 1, 2),
        new ComponentSpec(
            DefectiveArtifact.createDefinition(estimator.definition(), version, defect, defectTick),
            3,
            estimator.nodes()),
        Probes.createProbe("a-relay", 1, "estimator", 1, 2, 3),
        Probes.createProbe("b-relay", 1, "filter", 1, 2, 3));
  }
}

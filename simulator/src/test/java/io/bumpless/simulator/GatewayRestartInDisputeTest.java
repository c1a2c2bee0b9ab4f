package io.bumpless.simulator;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import io.bumpless.simulator.SimulatedOperator.Activation;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway restarts during a dispute, and forgets what it has delivered. */
class GatewayRestartInDisputeTest {
  private final FaultFixture fixture = new FaultFixture(1, 4);
  private final Testbed testbed = fixture.testbed;

  @ParameterizedTest
  @CsvSource({
    "CRASH, 20",
    "DIVERGE_IN_FIELD, 8",
    "DIVERGE_IN_FIELD, 14",
    "DIVERGE_IN_FIELD, 20",
    "DIVERGE_IN_FIELD, 40"
  })
  void failsTheVersionAndKeepsItsDeliveredSteps(Defect defect, int restartDelayTicks) {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 150;
    fixture.applyNetwork(createNetwork(1, defect, defectTick));
    fixture.runUntilJustBefore(defectTick + 1);
    String gateway = testbed.getNames(NodeRole.GATEWAY).getFirst();
    fixture.simulation.getNode(gateway).crash();
    fixture.runUntilJustBefore(defectTick + restartDelayTicks);
    fixture.simulation.getNode(gateway).start();

    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    fixture.runSeconds(3);
    fixture.applyNetwork(createNetwork(2, Defect.NONE, 0));
    fixture.runSeconds(3);

    new HistoryChecker(testbed)
        .checkHistory(
            List.of(
                new Activation(
                    createNetwork(1, defect == Defect.CRASH ? Defect.THROW : defect, defectTick),
                    fixture.activations.getFirst().status()),
                fixture.activations.getLast()));
  }

  /**
   * The pipelines share workers, so that workers vote on the source's outputs during a
   * recomputation.
   */
  private static Network createNetwork(int version, Defect defect, long defectTick) {
    ComponentSpec source = Probes.createProbe("source", version, "a", 0, 1, 2);
    var reader =
        new ComponentDefinition(
            "b-relay",
            "probe",
            null,
            "1",
            List.of("b"),
            List.of("a-relay"),
            200,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return Probes.createNetwork(
        new ComponentSpec(
            DefectiveArtifact.createDefinition(source.definition(), version, defect, defectTick),
            source.replicas(),
            source.nodes()),
        Probes.createProbe("filter", 1, "source", 1, 2, 3),
        Probes.createProbe("a-relay", 1, "filter", 0, 2, 3),
        new ComponentSpec(reader, 3, List.of()));
  }
}

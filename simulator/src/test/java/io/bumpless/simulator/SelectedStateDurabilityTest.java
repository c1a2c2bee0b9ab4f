package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resolution selects the snapshot of one host, which no other has yet. */
class SelectedStateDurabilityTest {
  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void stateSurvivesTheLossOfTheSelectedSnapshot(int replicaCount) {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 120;
    fixture.applyNetwork(createNetwork(replicaCount, 1, Defect.DIVERGE_IN_STATE, defectTick));
    Runnable allowCopies =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, message) ->
                    sender.equals(receiver) || !(message instanceof TransferMessage.Chunk));
    fixture.waitForResolution(Resolution.Kind.STATE_SELECTED);
    fixture.runSeconds(5);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.SELECTION_LOGGED)).isZero();

    fixture.replaceDisk("worker-0");
    allowCopies.run();
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    fixture.applyNetwork(createNetwork(replicaCount, 2, Defect.NONE, 0));
    fixture.waitForCutAfter(testbed.getCurrentTick());
    fixture.runSeconds(6);

    assertThat(testbed.callLeader(OperatorService::getAdministration).actions())
        .noneMatch(action -> action.description().contains("no worker has the state"));
    assertThat(testbed.fetchStatus().problems()).isEmpty();
    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  private static Network createNetwork(
      int replicaCount, int version, Defect defect, long defectTick) {
    return Probes.createNetwork(
        new ComponentSpec(
            Probes.createDefectiveRelay(version, defect, defectTick).definition(),
            replicaCount,
            List.of("worker-0", "worker-1", "worker-2").subList(0, replicaCount)));
  }
}

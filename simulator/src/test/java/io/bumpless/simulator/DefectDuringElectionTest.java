package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class DefectDuringElectionTest {
  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @Test
  void revertsAVersionThatFailedOnlyWhileNoManagerLed() {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(
        Probes.createNetwork(Probes.createDefectiveRelay(1, DefectiveType.Defect.NONE, 0)));
    Network defective =
        Probes.createNetwork(
            Probes.createDefectiveRelay(
                2, DefectiveType.Defect.THROW, testbed.getCurrentTick() + 100));
    ChangeRequest request =
        new ChangeRequest("upgrade", defective, null, false, "").withAutoRevertMs(60_000);
    assertThat(testbed.awaitChange(service -> service.submitChange("operator", request)).state())
        .isEqualTo(ChangeState.APPLIED);

    fixture.crashNodes(NodeRole.MANAGER);
    fixture.runSeconds(6);
    testbed.feed.setSubstations(List.of());
    fixture.runSeconds(5);
    fixture.startNodes(NodeRole.MANAGER);
    fixture.runSeconds(10);

    ChangeStatus revert = testbed.fetchStatus().changes().getLast();
    assertThat(revert.revertedId()).isEqualTo("upgrade");
    assertThat(revert.state()).isEqualTo(ChangeState.APPLIED);
  }
}

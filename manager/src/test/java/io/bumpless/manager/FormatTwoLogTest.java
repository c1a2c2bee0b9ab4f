package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RevertRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormatTwoLogTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void revertGivesTheNetworkThatItsReleaseActivated() throws IOException {
    TestNetwork.Component control = cluster.network.getComponent("control-0");
    cluster.network.addComponent("stage", "sub-0");
    cluster.network.addComponent("spare", "sub-0");
    control.inputs = List.of("filter-0", "sub-0");
    cluster.applyChange("extension");
    control.inputs = List.of("filter-0", "sub-0", "stage");
    cluster.network.timing = new Timing(20, 200_000, 40_000);
    cluster.applyChange("regretted");
    control.inputs = List.of("spare", "sub-0", "stage");
    cluster.network.timing = new Timing(20, 200_000, 50_000);
    cluster.applyChange("later");

    cluster.logFormatTwoRevert(new RevertRequest("undo", "regretted", false, ""));
    cluster.awaitState("undo", ChangeState.APPLIED);

    control.inputs = List.of("sub-0", "spare");
    assertThat(cluster.getDeployment().network()).isEqualTo(cluster.network.build());
  }
}

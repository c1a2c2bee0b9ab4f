package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import org.junit.jupiter.api.Test;

class DisputeWaitTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void connectingChangeTimesOutIfTheDisputeLasts() {
    // No resolution of the leader ends the dispute.
    cluster.log.isLost =
        entry -> entry instanceof LogEntry.Resolve resolve && !resolve.descriptions().isEmpty();
    var dispute = new ComponentTrust.Dispute(cluster.getTick(), false, 0);
    cluster.logTrust("filter-0", ComponentTrust.INITIAL.withDispute(1, dispute));
    cluster.network.getComponent("control-1").inputs = List.of("filter-1", "filter-0");

    cluster.submitChange("connect");
    cluster.runSeconds(50);
    assertThat(cluster.getChange("connect").state()).isEqualTo(ChangeState.QUEUED);
    cluster.runSeconds(20);

    assertThat(cluster.getChange("connect").state()).isEqualTo(ChangeState.REFUSED);
    assertThat(cluster.getChange("connect").reason()).contains("timed out", "the dispute of");
  }
}

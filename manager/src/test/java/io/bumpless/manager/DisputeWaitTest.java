package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.dispute.DisputeRecord;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.protocol.StepStatistics.ProblemKind;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DisputeWaitTest {
  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void connectingChangeTimesOutIfTheDisputeLasts() {
    // No resolution of the leader ends the dispute.
    cluster.log.isLost =
        entry -> entry instanceof LogEntry.Resolve resolve && !resolve.descriptions().isEmpty();
    logDispute(new Dispute.Comparing(cluster.getTick()));
    cluster.network.getComponent("control-1").inputs = List.of("filter-1", "filter-0");

    cluster.submitChange("connect");
    cluster.runSeconds(50);
    assertThat(cluster.getChange("connect").state()).isEqualTo(ChangeState.QUEUED);
    cluster.runSeconds(20);

    assertThat(cluster.getChange("connect").state()).isEqualTo(ChangeState.REFUSED);
    assertThat(cluster.getChange("connect").reason()).contains("timed out", "the dispute of");
  }

  @Test
  void timeoutExcludesTheWaitForAnEarlierChange() {
    cluster.log.isLost =
        entry -> entry instanceof LogEntry.Resolve resolve && !resolve.descriptions().isEmpty();
    cluster.network.getComponent("control-1").version = "held";
    cluster.holdChange("held");
    logDispute(new Dispute.Comparing(cluster.getTick()));
    cluster.network.getComponent("control-1").inputs = List.of("filter-1", "filter-0");
    cluster.submitChange("connect");
    cluster.runSeconds(100);

    cluster.awaitResult(cluster.service.cancelChange(ManagerFixture.USER, "held"));
    cluster.runSeconds(50);

    assertThat(cluster.getChange("connect").state()).isEqualTo(ChangeState.QUEUED);
    assertThat(cluster.getChange("connect").reason()).contains("the dispute of");
  }

  @Test
  void connectingAutomaticRevertTimesOutAndIsSubmittedAgainAfterTheDispute() {
    TestNetwork.Component control = cluster.network.getComponent("control-1");
    control.inputs = List.of("filter-1", "filter-0");
    cluster.applyChange("connect");
    control.inputs = List.of("filter-1");
    var request =
        new ChangeRequest(
            "split",
            cluster.network.build(),
            null,
            false,
            "",
            new TreeMap<>(),
            false,
            null,
            false,
            30_000);
    cluster.awaitResult(cluster.service.submitChange(ManagerFixture.USER, request));
    cluster.awaitState("split", ChangeState.APPLIED);
    // The regions separate at the next cut.
    cluster.takeCheckpoint();
    cluster.log.isLost =
        entry -> entry instanceof LogEntry.Resolve resolve && !resolve.descriptions().isEmpty();
    logDispute(new Dispute.Comparing(cluster.getTick()));

    cluster.reportProblem("control-1", ProblemKind.FAILING, 2);
    cluster.runSeconds(10);
    assertThat(cluster.getChange("split-revert-1").reason()).contains("the dispute of");
    cluster.runSeconds(300);

    ChangeStatus revert = cluster.getChange("split-revert-1");
    assertThat(revert.state()).as(revert.reason()).isEqualTo(ChangeState.REFUSED);
    assertThatThrownBy(() -> cluster.getChange("split-revert-2"))
        .hasMessageContaining("split-revert-2");

    logDispute(null);
    cluster.runSeconds(2);
    cluster.awaitState("split-revert-2", ChangeState.APPLIED);
  }

  private void logDispute(@Nullable Dispute dispute) {
    cluster.logTrust(
        "filter-0",
        ComponentTrust.INITIAL.withDisputes(new DisputeRecord(dispute, 0, 0, 0, List.of())));
  }
}

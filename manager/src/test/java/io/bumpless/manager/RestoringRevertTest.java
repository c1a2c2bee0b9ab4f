package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.PlanReport;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.StateImport;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Restores the state that an import replaced, while another change of that region is held. */
class RestoringRevertTest {
  private static final RevertRequest REVERT = new RevertRequest("undo", "load", false, true, "");

  private final ManagerFixture cluster = importStateAndHoldChange();

  private static ManagerFixture importStateAndHoldChange() {
    ManagerFixture cluster = ManagerFixture.createRunning();
    cluster.awaitResult(
        cluster
            .service
            .getStateService()
            .startImport(ManagerFixture.USER, new StateImport(1, 64, 0)));
    Network network = cluster.network.build();
    cluster.awaitResult(
        cluster.service.submitChange(
            ManagerFixture.USER,
            new ChangeRequest(
                    "load", network, null, false, "", new TreeMap<>(Map.of("control-1", 1L)), false)
                .withBase(network)));
    cluster.awaitState("load", ChangeState.APPLIED);
    cluster.submitEdit("trial", true, edited -> edited.getComponent("filter-1").version = "2");
    cluster.awaitState("trial", ChangeState.HELD);
    return cluster;
  }

  @Test
  void overtakesTheHeldChange() {
    cluster.awaitResult(cluster.service.revertChange(ManagerFixture.USER, REVERT));

    long revertEpoch = cluster.awaitState("undo", ChangeState.APPLIED).epoch();
    commitHeldChange();

    assertThat(cluster.awaitState("trial", ChangeState.APPLIED).epoch()).isGreaterThan(revertEpoch);
  }

  @Test
  void plansACommittedChangeAgainThatARevertOfLogFormatTwoSuperseded() {
    // The release that wrote such a log neither refused the revert's plan nor repaired its effect.
    cluster.log.isLost =
        entry -> entry instanceof LogEntry.Abort || entry instanceof LogEntry.Requeue;
    cluster.logFormatTwoRevert(REVERT);
    cluster.log.propose(createRevertPlan());
    cluster.runSeconds(1);
    long revertEpoch = cluster.awaitState("undo", ChangeState.APPLIED).epoch();
    // A real gateway never activates an epoch below the running one.
    cluster.gateways.forEach(gateway -> gateway.activates = false);
    commitHeldChange();

    cluster.log.isLost = _ -> false;
    cluster.replaceLeader();
    cluster.runSeconds(5);
    cluster.gateways.forEach(gateway -> gateway.activates = true);

    ChangeStatus trial = cluster.awaitState("trial", ChangeState.APPLIED);
    assertThat(trial.epoch()).isGreaterThan(revertEpoch);
    assertThat(trial.decidedBy()).isEqualTo("approver");
  }

  @Test
  void previewPlansTheImport() {
    Network network = cluster.network.build();
    ChangeRequest request =
        new ChangeRequest(
            "again", network, null, false, "", new TreeMap<>(Map.of("control-1", 1L)), false);

    PlanReport plan =
        cluster.awaitResult(cluster.service.previewChange(ManagerFixture.USER, request)).plan();

    assertThat(plan.refusals()).isEmpty();
    assertThat(plan.deletedState()).containsOnlyKeys("control-1");
  }

  private void commitHeldChange() {
    cluster.awaitState("trial", ChangeState.HELD);
    cluster.runSeconds(2);
    cluster.awaitResult(cluster.service.commitChange("approver", "trial"));
  }

  /** Returns the revert's {@link LogEntry.Prepare} from an equal cluster. */
  private static byte[] createRevertPlan() {
    ManagerFixture other = importStateAndHoldChange();
    other.awaitResult(other.service.revertChange(ManagerFixture.USER, REVERT));
    other.awaitState("undo", ChangeState.PREPARING);
    return other.log.entries.reversed().stream()
        .filter(entry -> VersionedCodec.ENTRY.decode(entry) instanceof LogEntry.Prepare)
        .findFirst()
        .orElseThrow();
  }
}

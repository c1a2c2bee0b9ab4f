package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.migration.LogMigration;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.Timing;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.StateImport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FormatTwoLogTest {
  private static final LogEntry.Origin ORIGIN = new LogEntry.Origin("operator", 1);

  private final ManagerFixture cluster = ManagerFixture.createRunning();

  @Test
  void revertGivesTheNetworkThatItsReleaseActivated() {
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

  @Test
  void replayDropsADeletedImportThatAQueuedChangeNames() {
    var deletion = new LogEntry.DeleteImport(1, ORIGIN);

    assertThat(replayDeletion(VersionedCodec.ENTRY.encode(deletion)).imports()).hasSize(1);
    assertThat(replayDeletion(ManagerFixture.encodeInFormatTwo(deletion)).imports()).isEmpty();
  }

  private SavedStates replayDeletion(byte[] deletion) {
    ClusterState state = new ClusterState(ClusterState.Snapshot.EMPTY);
    var request =
        new ChangeRequest(
            "import",
            cluster.network.build(),
            null,
            false,
            "",
            new TreeMap<>(Map.of("filter-0", 1L)),
            false,
            null,
            false,
            0);
    state.applyEntry(
        1, new LogEntry.AddImport(new StateImport(1, 1, 1), List.of("worker-0"), ORIGIN));
    state.applyEntry(2, new LogEntry.Submit(request, ORIGIN));
    LogMigration.applyEntry(state, 3, deletion);
    return state.getDesired().savedStates();
  }

  @Test
  void replayDropsTheRestorePointsThatItsReleaseDropped() {
    cluster.network.getComponent("filter-0").version = "2";
    cluster.applyChange("upgrade");
    for (int count = 0; count < SavedStates.MAX_RESTORE_POINT_COUNT; count++) {
      cluster.applyChange("empty-" + count);
    }
    ClusterState replayed = new ClusterState(ClusterState.Snapshot.EMPTY);

    for (int index = 0; index < cluster.log.entries.size(); index++) {
      byte[] stored = cluster.log.entries.get(index);
      LogMigration.applyEntry(
          replayed,
          index + 1,
          VersionedCodec.ENTRY.decode(stored) instanceof LogEntry.Apply apply
              ? ManagerFixture.encodeInFormatTwo(apply)
              : stored);
    }

    assertThat(cluster.log.readState().desired().savedStates().findRestorePoint("upgrade"))
        .isPresent();
    assertThat(replayed.getDesired().savedStates().findRestorePoint("upgrade")).isEmpty();
  }
}

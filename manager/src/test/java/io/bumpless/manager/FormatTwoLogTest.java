package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.Timing;
import io.bumpless.protocol.Codec;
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

  @Test
  void replayDropsTheRestorePointsThatItsReleaseDropped() {
    cluster.network.getComponent("filter-0").version = "2";
    cluster.applyChange("upgrade");
    for (int count = 0; count < SavedStates.MAX_RESTORE_POINT_COUNT; count++) {
      cluster.applyChange("empty-" + count);
    }
    Codec<LogEntry> formatTwo = Codec.of(LogEntry.class, 2);
    ClusterState replayed = new ClusterState(ClusterState.Snapshot.EMPTY);

    for (int index = 0; index < cluster.log.entries.size(); index++) {
      LogEntry entry = VersionedCodec.ENTRY.decode(cluster.log.entries.get(index));
      replayed.applyEntry(
          index + 1,
          entry instanceof LogEntry.Apply ? formatTwo.decode(formatTwo.encode(entry)) : entry);
    }

    assertThat(cluster.log.readState().desired().savedStates().findRestorePoint("upgrade"))
        .isPresent();
    assertThat(replayed.getDesired().savedStates().findRestorePoint("upgrade")).isEmpty();
  }
}

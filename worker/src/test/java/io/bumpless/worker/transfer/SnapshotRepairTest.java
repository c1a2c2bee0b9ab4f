package io.bumpless.worker.transfer;

import static io.bumpless.worker.transfer.TransferFixture.DESTINATION;
import static io.bumpless.worker.transfer.TransferFixture.SOURCES;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.snapshot.CheckpointFile;
import io.bumpless.worker.snapshot.CheckpointStore;
import io.bumpless.worker.snapshot.SnapshotDigest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotRepairTest {
  private static final int STREAM_ID = 7;
  private static final long TICK = 100;

  private final TransferFixture fixture = new TransferFixture(1);

  @Test
  void asksEachHolderInTurnAndStoresOnlyTheLoggedDigest() throws IOException {
    byte[] expected = {1, 2, 3};
    fixture.crashNodes("a");
    storeSnapshot("b", new byte[] {1, 2, 4});
    storeSnapshot("c", expected);
    SnapshotDigest digest = new SnapshotDigest();
    digest.addBlocks(expected, 0, expected.length);
    var selector = new TransferMessage.Selector(STREAM_ID, TICK, TICK, digest.getValue());
    TransferNode destination = fixture.getRole(DESTINATION);
    SnapshotRepair repair =
        new SnapshotRepair(
            destination.environment, destination.store, destination.client, () -> {});
    var missing = List.of(List.of(new WorkerAssignment.SavedStatePlan(selector, SOURCES)));

    for (String _ : SOURCES) {
      assertThat(destination.store.getTicks(STREAM_ID)).isEmpty();
      fixture.simulation.getNode(DESTINATION).execute(() -> repair.copySnapshots(missing));
      fixture.simulation.runFor(Duration.ofSeconds(3));
    }

    fixture.crashNodes(DESTINATION);
    fixture.simulation.getNode(DESTINATION).start();
    fixture.simulation.runFor(Duration.ofMillis(1));
    CheckpointStore reloaded = fixture.getRole(DESTINATION).store;
    reloaded.load();
    assertThat(reloaded.findSnapshot(selector)).isNotNull();
  }

  @Test
  void snapshotThatNoHolderHasDoesNotBlockItsGroup() throws IOException {
    storeSnapshot("a", new byte[] {1, 2, 3});
    TransferNode destination = fixture.getRole(DESTINATION);
    SnapshotRepair repair =
        new SnapshotRepair(
            destination.environment, destination.store, destination.client, () -> {});
    List<WorkerAssignment.SavedStatePlan> group =
        Stream.of(STREAM_ID - 1, STREAM_ID)
            .map(streamId -> new TransferMessage.Selector(streamId, TICK, TICK, null))
            .map(selector -> new WorkerAssignment.SavedStatePlan(selector, SOURCES))
            .toList();

    fixture.simulation.getNode(DESTINATION).execute(() -> repair.copySnapshots(List.of(group)));
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(destination.store.getTicks(STREAM_ID)).containsExactly(TICK);
  }

  private void storeSnapshot(String worker, byte[] bytes) throws IOException {
    TransferNode node = fixture.getRole(worker);
    CheckpointFile.Writer file = new CheckpointFile.Writer(node.environment);
    file.startSnapshot(STREAM_ID, TICK);
    file.writeBlocks(bytes, 0, bytes.length);
    node.store.addFile(file.finish());
  }
}

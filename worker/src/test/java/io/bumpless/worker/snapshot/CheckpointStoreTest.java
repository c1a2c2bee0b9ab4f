package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two components have their snapshots of one tick in one file. */
class CheckpointStoreTest {
  private static final int REVOKED_STREAM_ID = 1;
  private static final int OTHER_STREAM_ID = 2;
  private static final long TICK = 100;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.addNode("worker", StoreRole::new);
  private final List<StoreRole> roles = new ArrayList<>();

  @BeforeEach
  void storeSharedFile() throws IOException {
    restartNode();
    CheckpointFile.Writer file = new CheckpointFile.Writer(roles.getLast().environment);
    for (int streamId : List.of(REVOKED_STREAM_ID, OTHER_STREAM_ID)) {
      file.startSnapshot(streamId, TICK);
      file.writeBlocks(new byte[] {(byte) streamId}, 0, 1);
    }
    getStore().addFile(file.finish());
  }

  @Test
  void revokedSnapshotStaysDeletedAfterAPowerLossAlthoughItsFileIsShared() {
    getStore().revokeRange(REVOKED_STREAM_ID, TICK, TICK + 1);
    getStore().raiseGeneration(5);

    restartNode();

    assertThat(getStore().getTicks(REVOKED_STREAM_ID)).isEmpty();
    assertThat(getStore().getTicks(OTHER_STREAM_ID)).containsExactly(TICK);
    assertThat(getStore().getGeneration()).isEqualTo(5);
  }

  @Test
  void fileAndTombstoneAreDeletedWithTheLastSnapshot() throws IOException {
    getStore().revokeRange(REVOKED_STREAM_ID, TICK, TICK + 1);
    restartNode();

    getStore().deleteRange(OTHER_STREAM_ID, TICK, TICK + 1);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(node.getStorage().list("")).isEmpty();
  }

  @Test
  void failedReadOfAReplacedSnapshotKeepsItsReplacement() throws IOException {
    var selector = new TransferMessage.Selector(OTHER_STREAM_ID, TICK, TICK, null);
    ReadableSnapshot replaced = requireNonNull(getStore().findSnapshot(selector));
    CheckpointFile.Writer file = new CheckpointFile.Writer(roles.getLast().environment);
    file.startSnapshot(OTHER_STREAM_ID, TICK);
    file.writeBlocks(new byte[1], 0, 1);
    getStore().addFile(file.finish());

    getStore().revokeUnreadable(replaced);

    assertThat(getStore().getTicks(OTHER_STREAM_ID)).containsExactly(TICK);
  }

  /** The reads are those of the footer, the index and the two snapshots. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void oneFaultyReadDeletesNoSnapshot(int faultyReadIndex) {
    restartNode(faultyReadIndex);
    Environment environment = roles.getLast().environment;

    node.execute(
        () ->
            getStore()
                .verifySnapshots(
                    new Pacer(environment.clock(), environment.scheduler()), () -> false));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(getStore().isVerified()).isTrue();
    assertThat(getStore().getTicks(REVOKED_STREAM_ID)).containsExactly(TICK);
    assertThat(getStore().getTicks(OTHER_STREAM_ID)).containsExactly(TICK);
  }

  @Test
  void writerClosesADiscardedSnapshotWithoutReadingTheRest() throws IOException {
    Environment environment = roles.getLast().environment;
    CheckpointWriter writer =
        new CheckpointWriter(
            environment,
            getStore(),
            new Pacer(environment.clock(), environment.scheduler()),
            IncrementalPolicy.DEFAULT);
    LargeSnapshot snapshot = new LargeSnapshot();
    List<String> fileNames = node.getStorage().list("");
    node.execute(() -> writer.write(snapshot));
    assertThat(simulation.runUntil(() -> snapshot.readBytes > 0, Duration.ofSeconds(1))).isTrue();

    node.execute(() -> writer.discardPendingSnapshots(snapshot.getStreamId()));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(snapshot.isClosed).isTrue();
    assertThat(snapshot.readBytes).isLessThan(snapshot.getSizeBytes() / 2);
    assertThat(node.getStorage().list("")).isEqualTo(fileNames);
  }

  private void restartNode() {
    restartNode(-1);
  }

  private void restartNode(int faultyReadIndex) {
    simulation.runFor(Duration.ofSeconds(1));
    node.crash();
    node.getStorage().corruptRead(faultyReadIndex);
    node.start();
    simulation.runFor(Duration.ofMillis(1));
  }

  private CheckpointStore getStore() {
    return roles.getLast().store;
  }

  private static final class LargeSnapshot implements ReadableSnapshot {
    long readBytes;
    boolean isClosed;

    @Override
    public int getStreamId() {
      return REVOKED_STREAM_ID;
    }

    @Override
    public long getTick() {
      return TICK + 1;
    }

    @Override
    public long getSizeBytes() {
      return 32 << 20;
    }

    @Override
    public boolean read(long offset, byte[] target, int targetOffset, int length) {
      readBytes += length;
      return true;
    }

    @Override
    public void release(long offset) {}

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private final class StoreRole implements Role {
    final Environment environment;
    final CheckpointStore store;

    StoreRole(Environment environment) {
      this.environment = environment;
      store = new CheckpointStore(environment);
    }

    @Override
    public void start() throws IOException {
      store.load();
      roles.add(this);
    }

    @Override
    public void handleMessage(String sender, Message message) {}

    @Override
    public boolean finishTurn() {
      return false;
    }
  }
}

package io.bumpless.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.AssignmentMessage.Update;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.protocol.assignment.AssignmentEntry;
import io.bumpless.protocol.assignment.WorkerAssembler;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The digest of each version is that version, and version N above 1 adds the epoch N. */
class AssignmentStoreTest {
  private static final int BASE_EPOCH_COUNT = 40;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.addNode("worker", Receiver::new);
  private final List<Message> replies = new ArrayList<>();
  private AssignmentStore<WorkerAssignment, WorkerAssignment> store;
  private WorkerAssignment applied;

  private final class Receiver implements Role {
    Receiver(Environment environment) {
      applied = null;
      store =
          new AssignmentStore<>(
              environment, new WorkerAssembler(), joined -> joined, joined -> applied = joined);
    }

    @Override
    public void start() throws IOException {
      store.load();
    }

    @Override
    public void handleMessage(String sender, Message message) {
      store.handleUpdate(sender, (Update) message);
    }

    @Override
    public boolean finishTurn() {
      return false;
    }
  }

  @BeforeEach
  void sendFirstAssignment() {
    simulation
        .getNetwork()
        .addFilter((sender, _, message) -> !sender.equals("worker") || !replies.add(message));
    node.start();
    List<AssignmentEntry> entries = new ArrayList<>();
    entries.add(new AssignmentEntry.WorkerSettings(new Timing(20, 100_000, 40_000), 0));
    LongStream.range(1_000, 1_000 + BASE_EPOCH_COUNT).forEach(n -> entries.add(createEpoch(n)));
    sendUpdate(
        new Update(1, 0, Update.EMPTY_DIGEST, 1, AssignmentEdits.ofEntries(entries).encode()));
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void restartKeepsEveryAcknowledgedVersion() {
    for (int version = 2; version < 300; version++) {
      sendUpdate(createDelta(version));
      simulation.runFor(Duration.ofNanos(version % 97 == 0 ? version * 3_000L : 1_000_000_000));
      long acknowledgedVersion = store.getAppliedVersion();
      if (version % 97 == 0 || version > 290) {
        restartNode();
        assertThat(store.getAppliedVersion()).isGreaterThanOrEqualTo(acknowledgedVersion);
        sendUpdate(createDelta(version));
        simulation.runFor(Duration.ofSeconds(1));
      }
      assertThat(applied.epochs()).hasSize(BASE_EPOCH_COUNT + version - 1);
    }
    assertThat(replies).isEmpty();
  }

  @Test
  void updateAfterLostOneIsRefused() {
    sendUpdate(createDelta(3));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(store.getAppliedVersion()).isEqualTo(1);
    assertThat(replies).containsExactly(new AssignmentMessage.MissingBase(0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"assignment", "assignment-updates"})
  void damagedFileLeavesNoOlderAssignment(String name) throws IOException {
    sendUpdate(createDelta(2));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(node.getStorage().list(name)).contains(name);
    try (StorageFile file = node.getStorage().open(name, Storage.AccessPattern.RANDOM)) {
      file.write(file.getSize() - 2, ByteBuffer.wrap(new byte[] {-1, -1}));
      file.sync();
    }

    restartNode();

    assertThat(store.getAppliedVersion()).isZero();
    assertThat(applied).isNull();
  }

  private void restartNode() {
    node.crash();
    node.start();
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void sendUpdate(Update update) {
    simulation.getNetwork().sendMessage("manager", "worker", update);
  }

  private static Update createDelta(long version) {
    return new Update(
        version,
        0,
        version - 1,
        version,
        AssignmentEdits.ofEntries(List.of(createEpoch(version))).encode());
  }

  private static AssignmentEntry createEpoch(long number) {
    return new AssignmentEntry.EpochEntry(new Epoch(number, number));
  }
}

package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.api.Problem;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.worker.snapshot.CheckpointArchive;
import io.bumpless.worker.snapshot.CheckpointFile;
import io.bumpless.worker.snapshot.CheckpointStore;
import io.bumpless.worker.snapshot.DiskSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArchivedSnapshotTest {
  /** No component of the network has this stream, as after its removal. */
  private static final int REMOVED_STREAM_ID = 900;

  private final FaultFixture fixture = new FaultFixture(1, 4);
  private final Testbed testbed = fixture.testbed;
  private final List<String> workers = testbed.getNames(NodeRole.WORKER);
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void applyNetwork() {
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.waitForCutAfter(0);
  }

  @Test
  void survivesReimagingEveryWorkerInTurn() throws IOException {
    for (String worker : workers) {
      archiveSnapshots(fixture.simulation.getNode(worker).getStorage());
    }
    List<TransferMessage.Snapshot> snapshots = new ArrayList<>();
    for (String worker : workers) {
      snapshots.addAll(listSnapshots(worker));
      waitUntilSafeToStop(worker);
      fixture.restartNodes(List.of(worker));
    }

    reimageWorkers();

    assertThat(snapshots).isNotEmpty();
    for (TransferMessage.Snapshot snapshot : snapshots) {
      assertThat(countCopies(snapshot)).as("copies of %s", snapshot).isGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void keepsTwoCopiesOfARemovedComponentsSnapshotsAcrossPages() throws IOException {
    List<TransferMessage.Snapshot> snapshots = createSnapshots(2500);
    writeArchive(workers.get(0), snapshots.subList(0, 1500));
    writeArchive(workers.get(1), snapshots);
    writeArchive(workers.get(2), snapshots.subList(1500, 2500));

    reimageWorkers();

    List<Long> ticks = new ArrayList<>();
    for (String worker : workers) {
      for (DiskSnapshot snapshot : openArchive(worker).findArchivedSnapshots(snapshots)) {
        byte[] bytes = new byte[Long.BYTES];
        assertThat(snapshot.read(0, bytes, 0, bytes.length)).isTrue();
        snapshot.close();
        assertThat(ByteBuffer.wrap(bytes).getLong()).isEqualTo(snapshot.getTick());
        ticks.add(snapshot.getTick());
      }
    }
    assertThat(ticks.stream().sorted())
        .containsExactlyElementsOf(
            snapshots.stream()
                .flatMap(snapshot -> List.of(snapshot.tick(), snapshot.tick()).stream())
                .toList());
  }

  @Test
  void refusesToStopTheLastHolderUntilARestartedCopyHasFinished() throws IOException {
    List<TransferMessage.Snapshot> snapshots = createSnapshots(3);
    writeArchive(workers.get(0), snapshots);
    writeArchive(workers.get(1), snapshots);
    Runnable removeFilter =
        fixture
            .simulation
            .getNetwork()
            .addFilter((_, _, message) -> !(message instanceof TransferMessage.OpenArchived));
    waitUntilSafeToStop(workers.get(0));
    fixture.replaceDisk(workers.get(0));
    fixture.runSeconds(10);
    fixture.restartNodes(List.of(workers.get(0)));
    fixture.runSeconds(20);

    assertThat(testbed.isSafeToStop(workers.get(1))).isFalse();
    fixture.waitForProblem(Problem.Kind.SAVED_STATE_MISSING);

    removeFilter.run();
    waitUntilSafeToStop(workers.get(1));
    assertThat(listSnapshots(workers.get(0))).containsAll(snapshots);
  }

  @Test
  void otherHostsCopyASnapshotThatOnlyOneHasArchived() throws IOException {
    List<TransferMessage.Snapshot> snapshots = listSnapshots(archiveSnapshotsOnOneHost());

    fixture.runSeconds(310);

    for (TransferMessage.Snapshot snapshot : snapshots) {
      assertThat(countCopies(snapshot)).as("copies of %s", snapshot).isBetween(2, 3);
    }
  }

  @Test
  void approvesNoStopOfTheOnlyHolderOfASnapshot() throws IOException {
    String holder = archiveSnapshotsOnOneHost();

    waitUntilSafeToStop(holder);

    assertThat(countCopies(listSnapshots(holder).getFirst())).isGreaterThan(1);
  }

  @Test
  void skipsACorruptSnapshot() throws IOException {
    List<TransferMessage.Snapshot> snapshots = createSnapshots(3);
    writeArchive(workers.get(1), snapshots);
    Storage storage = fixture.simulation.getNode(workers.get(1)).getStorage();
    try (StorageFile file =
        storage.open(storage.list("archived-").getFirst(), Storage.AccessPattern.RANDOM)) {
      file.write(0, ByteBuffer.wrap(new byte[] {1}));
    }
    waitUntilSafeToStop(workers.get(0));
    fixture.replaceDisk(workers.get(0));

    waitUntilSafeToStop(workers.get(1));

    assertThat(listSnapshots(workers.get(0))).containsExactly(snapshots.get(2), snapshots.get(1));
  }

  @Test
  void copiesOlderSnapshotsIfTheNewestExceedsTheNewDisksArchive() throws IOException {
    List<TransferMessage.Snapshot> snapshots = createSnapshots(3);
    writeArchive(workers.get(1), snapshots);
    writeArchive(
        workers.get(1), List.of(new TransferMessage.Snapshot(REMOVED_STREAM_ID + 1, 4, 1001)));
    waitUntilSafeToStop(workers.get(0));
    MemoryStorage smallDisk = new MemoryStorage();
    smallDisk.setSpace(new Storage.Space(10_000, 10_000));
    fixture.simulation.getNode(workers.get(0)).crash();
    fixture.simulation.getNode(workers.get(0)).setStorage(smallDisk);
    fixture.simulation.getNode(workers.get(0)).start();

    waitUntilSafeToStop(workers.get(1));

    assertThat(listSnapshots(workers.get(0))).containsExactlyInAnyOrderElementsOf(snapshots);
  }

  @Test
  void keepsTheSnapshotOfASingleReplicaWhileEachWorkerIsDrainedAndReimaged() throws IOException {
    ComponentSpec relay = Probes.createProbe("a-relay", 1, "a");
    fixture.applyNetwork(Probes.createNetwork(new ComponentSpec(relay.definition(), 1, List.of())));
    fixture.runSeconds(10);
    List<TransferMessage.Snapshot> snapshots = new ArrayList<>();
    for (String worker : workers) {
      archiveSnapshots(fixture.simulation.getNode(worker).getStorage());
      snapshots.addAll(listSnapshots(worker));
    }
    fixture.restartNodes(workers);

    for (String worker : workers) {
      testbed.callLeader(service -> service.setDrained("operator", worker, true));
      waitUntilSafeToStop(worker);
      fixture.replaceDisk(worker);
      testbed.callLeader(service -> service.setDrained("operator", worker, false));
    }
    fixture.runSeconds(5);

    assertThat(snapshots).isNotEmpty();
    for (TransferMessage.Snapshot snapshot : snapshots) {
      assertThat(countCopies(snapshot)).as("copies of %s", snapshot).isGreaterThanOrEqualTo(2);
    }
  }

  /** Returns that host. */
  private String archiveSnapshotsOnOneHost() throws IOException {
    for (String worker : workers) {
      waitUntilSafeToStop(worker);
      archiveSnapshots(fixture.simulation.getNode(worker).getStorage());
      fixture.restartNodes(List.of(worker));
      if (!listSnapshots(worker).isEmpty()) {
        return worker;
      }
    }
    throw new IllegalStateException("no worker has a snapshot");
  }

  private void reimageWorkers() {
    for (String worker : workers) {
      waitUntilSafeToStop(worker);
      fixture.replaceDisk(worker);
    }
    workers.forEach(this::waitUntilSafeToStop);
  }

  private void waitUntilSafeToStop(String worker) {
    fixture.runSeconds(2);
    testbed.waitUntil(() -> testbed.isSafeToStop(worker), () -> worker + " is not safe to stop");
  }

  private int countCopies(TransferMessage.Snapshot snapshot) throws IOException {
    int copyCount = 0;
    for (String worker : workers) {
      copyCount += openArchive(worker).findArchivedSnapshots(List.of(snapshot)).size();
    }
    return copyCount;
  }

  private List<TransferMessage.Snapshot> listSnapshots(String worker) throws IOException {
    return openArchive(worker)
        .listArchivedSnapshots(new TransferMessage.ListArchive(0, null), Integer.MAX_VALUE)
        .snapshots();
  }

  private static List<TransferMessage.Snapshot> createSnapshots(int snapshotCount) {
    return LongStream.rangeClosed(1, snapshotCount)
        .mapToObj(tick -> new TransferMessage.Snapshot(REMOVED_STREAM_ID, tick, Long.BYTES))
        .toList();
  }

  /** Archives {@code snapshots}, each of which holds its tick. */
  private void writeArchive(String worker, List<TransferMessage.Snapshot> snapshots)
      throws IOException {
    waitUntilSafeToStop(worker);
    fixture.simulation.getNode(worker).crash();
    CheckpointFile.Writer file = new CheckpointFile.Writer(createEnvironment(worker));
    for (TransferMessage.Snapshot snapshot : snapshots) {
      file.startSnapshot(snapshot.streamId(), snapshot.tick());
      file.writeBlocks(
          ByteBuffer.allocate((int) snapshot.sizeBytes()).putLong(snapshot.tick()).array(),
          0,
          (int) snapshot.sizeBytes());
    }
    openArchive(worker).addCopiedFile(file);
    fixture.simulation.getNode(worker).start();
  }

  private CheckpointArchive openArchive(String worker) {
    return new CheckpointStore(createEnvironment(worker)).getArchive();
  }

  private Environment createEnvironment(String worker) {
    return new Environment(
        worker, null, null, null, fixture.simulation.getNode(worker).getStorage(), random);
  }

  /** The worker would do so itself only after 85 minutes. It never archives a delta. */
  private static void archiveSnapshots(Storage storage) throws IOException {
    for (String name : storage.list("checkpoint-")) {
      if (requireNonNull(CheckpointFile.readIndex(storage, name)).extents().getFirst().delta()
          != null) {
        continue;
      }
      try (StorageFile source = storage.open(name, Storage.AccessPattern.RANDOM);
          StorageFile target = storage.open("archived-" + name, Storage.AccessPattern.RANDOM)) {
        ByteBuffer content = ByteBuffer.allocate((int) source.getSize());
        source.read(0, content);
        target.write(0, content.flip());
        target.sync();
      }
    }
  }
}

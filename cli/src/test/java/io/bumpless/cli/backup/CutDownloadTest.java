package io.bumpless.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Timing;
import io.bumpless.protocol.api.NetworkCut;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.api.StoredSnapshot;
import io.bumpless.worker.snapshot.SnapshotDigest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutDownloadTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  static final Network NETWORK =
      new Network(
          new Timing(20, 100_000, 40_000),
          List.of(),
          NAMES.stream().map(CutDownloadTest::createComponent).toList());

  /** The last cut stays. Each snapshot is the tick of its cut, as one byte. */
  private final Queue<NetworkCut> cuts = new ArrayDeque<>();

  private final Set<String> deadWorkers = new HashSet<>();
  @TempDir private Path root;
  private int auditRecordBytes;

  private final SnapshotSource source =
      new SnapshotSource() {
        @Override
        public NetworkCut describeCut() {
          return cuts.size() > 1 ? cuts.remove() : cuts.element();
        }

        @Override
        public List<StoredSnapshot> findSnapshots(SnapshotQuery query) {
          return Stream.of("worker-0", "worker-1")
              .flatMap(
                  worker ->
                      query.streamIds().stream()
                          .map(
                              streamId -> new StoredSnapshot(worker, streamId, query.maxTick(), 1)))
              .toList();
        }

        @Override
        public void downloadSnapshot(StoredSnapshot snapshot, Consumer<byte[]> consumer)
            throws IOException {
          consumer.accept(new byte[] {(byte) snapshot.tick()});
          if (deadWorkers.contains(snapshot.worker())) {
            throw new IOException("no manager leader answered");
          }
        }
      };

  @Test
  void copiesARegionThatSplitsOnlyOnce() throws IOException {
    cuts.add(new NetworkCut(1, NETWORK, List.of(createCut(10, "a", "b")), List.of("c")));
    cuts.add(
        new NetworkCut(
            1,
            NETWORK,
            List.of(createCut(20, "a"), createCut(20, "b"), createCut(20, "c")),
            List.of()));

    assertThat(copyStates()).containsExactly(10, 10, 20);
  }

  @Test
  void startsAgainIfAChangeWasAppliedDuringACompleteCopy() throws IOException {
    cuts.add(new NetworkCut(1, NETWORK, List.of(createCut(10, "a", "b", "c")), List.of()));
    cuts.add(new NetworkCut(2, NETWORK, List.of(createCut(20, "a", "b", "c")), List.of()));

    assertThat(copyStates()).containsExactly(20, 20, 20);
  }

  @Test
  void readsFromAnotherWorkerIfOneDies() throws IOException {
    cuts.add(new NetworkCut(1, NETWORK, List.of(createCut(10, "a", "b", "c")), List.of()));
    deadWorkers.add("worker-0");

    assertThat(copyStates()).containsExactly(10, 10, 10);
  }

  @Test
  void restoresTheLaterSnapshotOfAComponentThatWasSavedTwice() throws IOException {
    BackupManifest manifest = writeBackup("a", "b", "b", "c").verifyFiles();

    assertThat(manifest.listImportParts())
        .extracting(StateImport.Part::component)
        .doesNotHaveDuplicates()
        .hasSize(4)
        .startsWith("a")
        .endsWith("b", "c");
  }

  @Test
  void refusesABackupWithoutTheStateOfAComponent() throws IOException {
    assertThatThrownBy(writeBackup("a", "c")::verifyFiles)
        .hasMessageContaining("components without a state: 1 (b)");
  }

  @Test
  void readsAManifestWithALargeAuditRecord() throws IOException {
    auditRecordBytes = 17 << 20;

    assertThat(writeBackup("a", "b", "c").verifyFiles().auditRecord()).hasSize(auditRecordBytes);
  }

  private BackupDirectory writeBackup(String... names) throws IOException {
    BackupDirectory directory = new BackupDirectory(root);
    Files.write(directory.getStatesFile(), new byte[names.length]);
    directory.writeManifest(
        new BackupManifest(
            BackupManifest.FORMAT_VERSION,
            1,
            new TreeMap<>(),
            NETWORK,
            Stream.of(names).map(name -> new StateImport.Part(name, 1)).toList(),
            directory.computeStatesCrc32c(),
            List.of(),
            new byte[auditRecordBytes],
            List.of()));
    return directory;
  }

  private byte[] copyStates() throws IOException {
    Path path = root.resolve("states");
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      CutDownload download = new CutDownload(source, file, _ -> {}, Duration.ofMinutes(1));
      do {
        download.copyRegions();
      } while (download.restartIfChanged());
      assertThat(download.getParts()).extracting(StateImport.Part::component).isEqualTo(NAMES);
    }
    return Files.readAllBytes(path);
  }

  private static NetworkCut.RegionCut createCut(long tick, String... names) {
    SnapshotDigest digest = new SnapshotDigest();
    digest.addBlocks(new byte[] {(byte) tick}, 0, 1);
    return new NetworkCut.RegionCut(
        names[0],
        tick,
        Stream.of(names)
            .map(
                name ->
                    new NetworkCut.Snapshot(name, NAMES.indexOf(name), digest.getValue(), false))
            .toList());
  }

  private static ComponentSpec createComponent(String name) {
    return new ComponentSpec(
        new ComponentDefinition(
            name,
            "probe",
            null,
            "1",
            List.of("north"),
            List.of(),
            100,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false),
        1,
        List.of());
  }
}

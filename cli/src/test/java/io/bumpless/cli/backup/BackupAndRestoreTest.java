package io.bumpless.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bumpless.cli.CommandResult;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.engine.state.StateFile;
import io.bumpless.node.launch.ClusterSize;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 3, unit = TimeUnit.MINUTES)
@Tag("slow")
class BackupAndRestoreTest {
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      replicas: 2
      substations:
        - {name: north, command_from: counter, group: north}
        - {name: south, command_from: relay, group: south}
      components:
        - {name: counter, type: counter, artifact: counter.jar, version: "1", inputs: [north], wcet_us: 50}
        - {name: relay, type: probe, version: "1", inputs: [filter], wcet_us: 50, params: {state_bytes: 0}}
        - {name: filter, type: probe, version: "%1$d", inputs: [south], wcet_us: 50,
           params: {state_bytes: 1500000, writes_per_tick: 8, state_format: %1$d}}
      """;

  @TempDir private Path root;

  @Test
  void backupUnderLoadRestoresOnOtherMachinesWithExactState() throws Exception {
    try (FileSystem archive =
        FileSystems.newFileSystem(Path.of("src/test/resources/releases/format-1.zip"))) {
      Files.copy(archive.getPath("counter.jar"), root.resolve("counter.jar"));
    }
    Path backup = root.resolve("backup");
    long savedCount;
    byte[] filterSnapshot;
    JsonNode history;
    try (InProcessCluster old =
        new InProcessCluster(root.resolve("old"), new ClusterSize(1, 1, 2))) {
      assertThat(old.runCommand("backup", backup, "--timeout=60").assertExitCode(1).stderr())
          .contains("no network");
      old.runForJson("apply", writeNetwork(1), "--id=first");
      old.runCycles(6, "north", "south");
      old.runForJson("apply", writeNetwork(2), "--id=second", "-m", "migrates the filter");
      old.runCycles(3, "south");
      old.runForJson("safeguard", "freeze");
      // A backup holds the last checkpoint, which may otherwise be older than every input.
      long loadedTick = old.runCycles(6, "north").getLast().tick();
      while (Math.min(getCutTick(old, "north"), getCutTick(old, "south")) <= loadedTick) {
        old.runCycles(3, "north");
      }

      FutureTask<JsonNode> running = new FutureTask<>(() -> old.runForJson("backup", backup));
      Thread.ofPlatform().start(running);
      while (!running.isDone()) {
        old.runCycles(3, "north");
      }
      long cutTick = running.get().at("/ticks_by_region/north").asLong();
      savedCount =
          old.listAcceptedCycles("north").stream().filter(cycle -> cycle.tick() <= cutTick).count();
      assertThat(savedCount).isGreaterThan(3);
      filterSnapshot = exportFilter(old);
      history = old.runForJson("history", "second");
      assertThat(old.runCommand("restore", backup).assertExitCode(1).stderr())
          .contains("already has a network");
      assertThat(old.runCommand("backup", backup).assertExitCode(2).stderr()).contains("exists");
    }

    for (boolean isInterrupted : List.of(false, true)) {
      try (InProcessCluster restored =
          new InProcessCluster(root.resolve("new-" + isInterrupted), new ClusterSize(1, 1, 3))) {
        assertDamageIsRefused(restored, backup.resolve("states"));
        assertDamageIsRefused(restored, backup.resolve("manifest.json"));
        if (isInterrupted) {
          restoreWithInterruption(restored, backup);
        } else {
          restored.runForJson("restore", backup, "--timeout=60");
        }

        assertThat(exportFilter(restored)).isEqualTo(filterSnapshot);
        CycleResult first = restored.runCycles(1, "north").getFirst();
        assertThat(
                ByteBuffer.wrap(first.command().payload()).order(ByteOrder.LITTLE_ENDIAN).getLong())
            .isEqualTo(savedCount + 1);
        assertThat(
                restored
                    .runForJson("explain", "north", first.tick(), "--no-outputs")
                    .at("/change/id")
                    .asText())
            .startsWith("restore-");
        JsonNode restoredHistory = restored.runForJson("history", "second");
        for (String key : new String[] {"comment", "submitted_by", "submitted_us", "state"}) {
          assertThat(restoredHistory.get(key)).isNotNull().isEqualTo(history.get(key));
        }
        assertThat(restored.runForJson("safeguard").at("/safeguards/0").asText())
            .isEqualTo("freeze");
        assertThat(restored.runForJson("state", "list")).isEmpty();
      }
    }
  }

  /**
   * Interrupts the command once it has submitted its change, and repeats it unless it had ended.
   */
  private static void restoreWithInterruption(InProcessCluster cluster, Path backup)
      throws Exception {
    FutureTask<CommandResult> command =
        new FutureTask<>(() -> cluster.runCommand("restore", backup, "--timeout=60"));
    Thread thread = Thread.ofPlatform().start(command);
    InProcessCluster.waitUntil(
        () -> cluster.runCommand("history", "--timeout=60").stdout().contains("restore-"));
    thread.interrupt();
    int exitCode = command.get().exitCode();
    assertThat(exitCode).isIn(0, 1, 3);
    assertThat(
            cluster
                .runCommand("restore", copyWithoutSafeguards(backup), "--timeout=60")
                .assertExitCode(1)
                .stderr())
        .contains("restore onto a new cluster");
    if (exitCode != 0) {
      cluster.runForJson("restore", backup, "--timeout=60");
    }
  }

  /** Returns another backup with the same states. */
  private static Path copyWithoutSafeguards(Path backup) throws IOException {
    Path copy = Files.createDirectory(backup.resolveSibling("other-backup"));
    try (Stream<Path> files = Files.list(backup)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    BackupDirectory directory = new BackupDirectory(copy);
    BackupManifest original = directory.verifyFiles();
    directory.writeManifest(
        new BackupManifest(
            original.formatVersion(),
            original.epoch(),
            original.ticksByRegion(),
            original.network(),
            original.states(),
            original.statesCrc32c(),
            List.of(),
            original.auditRecord(),
            original.failedComponents()));
    return copy;
  }

  private static long getCutTick(InProcessCluster cluster, String regionName) throws IOException {
    for (JsonNode region : cluster.runForJson("status").get("regions")) {
      if (region.get("name").asText().equals(regionName)) {
        return region.get("cut_tick").asLong();
      }
    }
    throw new AssertionError("status has no region with name=" + regionName);
  }

  private static void assertDamageIsRefused(InProcessCluster cluster, Path file)
      throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);
    assertThat(cluster.runCommand("restore", file.getParent()).assertExitCode(2).stderr())
        .contains(file + " does not match its checksum");
    content[content.length / 2] ^= 1;
    Files.write(file, content);
  }

  private byte[] exportFilter(InProcessCluster cluster) throws IOException {
    cluster.runForJson("state", "export", "filter", root.resolve("filter.state"), "--force");
    byte[] content = Files.readAllBytes(root.resolve("filter.state"));
    return Arrays.copyOfRange(content, StateFile.HEADER_BYTES, content.length);
  }

  private Path writeNetwork(int version) throws IOException {
    return Files.writeString(root.resolve("network.yaml"), NETWORK.formatted(version));
  }
}

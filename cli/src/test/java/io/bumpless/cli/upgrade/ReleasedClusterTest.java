package io.bumpless.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bumpless.cli.HistoryDirectoryFactory;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.Timing;
import io.bumpless.node.Node;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.host.SystemClock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts this build on what each release stored. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
@Tag("slow")
class ReleasedClusterTest {
  private static final Path RELEASES = Path.of("src/test/resources/releases");
  private static final long DOWNTIME_US = 60_000_000;

  /** When release 3c718a5 stopped the cluster in format-2-stage.zip. */
  private static final long STAGE_STOP_US = 1_799_590_500_000_000L;

  /** When release 4210232e last stopped the cluster in format-3-dispute.zip. */
  private static final long DISPUTE_STOP_US = 1_799_591_217_000_000L;

  private static final ClusterSize DISPUTE_SIZE = new ClusterSize(1, 1, 3);

  @TempDir(factory = HistoryDirectoryFactory.class)
  private Path root;

  @AfterEach
  void resetClock() {
    System.clearProperty(SystemClock.OFFSET_FILE_PROPERTY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-2.zip", "format-3.zip"})
  void restoresABackupAndImportsAnExportedState(String archiveName) throws Exception {
    var expected = extractArchive(archiveName);
    try (InProcessCluster cluster =
        new InProcessCluster(root.resolve("new"), ReleaseFixture.SIZE)) {
      cluster.runForJson("restore", root.resolve("backup"), "--timeout=60");
      assertCounterContinues(cluster, 0, expected.backupCommand());
      assertThat(cluster.runForJson("history", "swap").get("comment").asText())
          .isEqualTo("migrates the filter");
      JsonNode state = cluster.runForJson("state", "import", root.resolve("counter.state"));
      JsonNode imported =
          cluster.runForJson(
              "apply",
              ReleaseFixture.writeNetwork(root, 1),
              "--yes",
              "--state=counter=" + state.get("id").asLong());
      assertCounterContinues(
          cluster, imported.get("activation_tick").asLong(), expected.savedCommand());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-1.zip", "format-2.zip", "format-3.zip"})
  void keepsStateResultsAndHistory(String archiveName) throws Exception {
    ClusterDirectory directory = createReleasedDirectory(ReleaseFixture.SIZE);
    var expected = extractArchive(archiveName);
    clearOwners(directory);
    setClock(expected.stopUs() + DOWNTIME_US);

    try (InProcessCluster cluster = new InProcessCluster(directory, ReleaseFixture.SIZE)) {
      assertContains(cluster.runForJson("history", "--timeout=60"), expected.history(), "history");
      assertCounterContinues(cluster, 0, expected.lastCommand());
      for (JsonNode explanation : expected.explanations()) {
        assertContains(
            cluster.runForJson(
                "explain", explanation.get("substation").asText(), explanation.get("tick")),
            explanation,
            "explanation");
      }
      long lastTick = cluster.runCycles(6, ReleaseFixture.SUBSTATIONS).getFirst().tick();
      JsonNode replay =
          cluster.runForJson("replay", "--from", expected.firstTick(), "--to", lastTick);
      assertThat(replay.at("/recomputed/differing_count").asLong(-1)).isZero();

      JsonNode repeated =
          cluster.runForJson("apply", ReleaseFixture.writeNetwork(root, 2), "--id=swap");
      assertThat(repeated.get("sequence").asLong()).isEqualTo(2);
      JsonNode restored = cluster.runForJson("revert", "swap", "--restore-state");
      assertCounterContinues(
          cluster, restored.get("activation_tick").asLong(), expected.savedCommand());
      JsonNode imported =
          cluster.runForJson(
              "apply",
              ReleaseFixture.writeNetwork(root, 1),
              "--yes",
              "--state=counter=" + expected.importId());
      assertCounterContinues(
          cluster, imported.get("activation_tick").asLong(), expected.savedCommand());
    }
  }

  @Test
  void applyingTheRunningNetworkUpgradesItsSemanticsAtOneTick() throws Exception {
    ClusterDirectory directory = createReleasedDirectory(ReleaseFixture.SIZE);
    var expected = extractArchive("format-3.zip");
    clearOwners(directory);
    setClock(expected.stopUs() + DOWNTIME_US);
    try (InProcessCluster cluster = new InProcessCluster(directory, ReleaseFixture.SIZE)) {
      Path network = ReleaseFixture.writeNetwork(root, 2);
      assertThat(cluster.runForJson("plan", network, "--timeout=60").get("changed_components"))
          .hasSize(3);

      cluster.runForJson("apply", network);

      assertThat(cluster.runForJson("plan", network).get("changed_components")).isEmpty();
      assertCounterContinues(cluster, 0, expected.lastCommand());
      long lastTick = cluster.runCycles(6, ReleaseFixture.SUBSTATIONS).getFirst().tick();
      JsonNode replay =
          cluster.runForJson("replay", "--from", expected.firstTick(), "--to", lastTick);
      assertThat(replay.at("/recomputed/differing_count").asLong(-1)).isZero();
    }
  }

  @Test
  void refusesAProtectionStageWithInputsAfterItsCut() throws Exception {
    ClusterDirectory directory = createReleasedDirectory(ReleaseFixture.SIZE);
    copyArchive("format-2-stage.zip", root);
    Path data = root.resolve("before-checkpoint");
    Map<Path, String> expected = computeLogDigests(data);

    try (Node _ = Node.start(directory, "gateway-0", data.resolve("gateway-0"));
        Node _ = Node.start(directory, "gateway-1", data.resolve("gateway-1"));
        Node manager = Node.start(directory, "manager-0", data.resolve("manager-0"))) {
      assertThatThrownBy(() -> manager.getTermination().get(40, TimeUnit.SECONDS))
          .hasMessageContaining("after the checkpoint of stage")
          .hasMessageContaining("stop the inputs of all substations");
    }

    assertThat(computeLogDigests(data)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "during-dispute, during a dispute of estimator",
    "before-checkpoint, before the first checkpoint after a resolution of estimator"
  })
  void refusesAClusterWhoseDisputeNoCheckpointCovers(String dataName, String expectedCause)
      throws Exception {
    ClusterDirectory directory = createReleasedDirectory(DISPUTE_SIZE);
    copyArchive("format-3-dispute.zip", root);
    Path data = root.resolve(dataName);
    Map<Path, String> expected = computeLogDigests(data);

    try (Node _ = Node.start(directory, "gateway-0", data.resolve("gateway-0"));
        Node manager = Node.start(directory, "manager-0", data.resolve("manager-0"))) {
      assertThatThrownBy(() -> manager.getTermination().get(40, TimeUnit.SECONDS))
          .hasMessageContaining(expectedCause)
          .hasMessageContaining("Start the earlier release");
    }

    assertThat(computeLogDigests(data)).isEqualTo(expected);
  }

  @Test
  void revertsAComponentThatTheEarlierReleaseHasFailed() throws Exception {
    ClusterDirectory directory = createReleasedDirectory(DISPUTE_SIZE);
    copyArchive("format-3-dispute.zip", root);
    copyFiles(root.resolve("after-checkpoint"), root.resolve("cluster/data"));
    setClock(DISPUTE_STOP_US + DOWNTIME_US);

    try (InProcessCluster cluster =
        new InProcessCluster(directory, DISPUTE_SIZE, new Timing(20, 400_000, 40_000))) {
      cluster.runForJson("history", "--timeout=60");
      assertThat(cluster.runCycles(6, "north")).isNotEmpty().allMatch(CycleResult::hasFailed);

      long activationTick = cluster.runForJson("revert", "upgrade").get("activation_tick").asLong();
      cluster.runCycles(10, "north");

      assertThat(cluster.listAcceptedCycles("north"))
          .filteredOn(cycle -> cycle.tick() >= activationTick)
          .isNotEmpty()
          .allMatch(cycle -> cycle.command() != null);
    }
  }

  @Test
  void opensAProtectionStageAfterACheckpointHasFollowedTheLastInput() throws Exception {
    ClusterDirectory directory = createReleasedDirectory(ReleaseFixture.SIZE);
    copyArchive("format-2-stage.zip", root);
    copyFiles(root.resolve("after-checkpoint"), root.resolve("cluster/data"));
    setClock(STAGE_STOP_US + DOWNTIME_US);

    try (InProcessCluster cluster = new InProcessCluster(directory, ReleaseFixture.SIZE)) {
      cluster.runForJson("history", "--timeout=60");
      cluster.runCycles(10, "north");

      assertThat(cluster.listAcceptedCycles("north")).anyMatch(cycle -> cycle.command() != null);
    }
  }

  @ParameterizedTest
  @CsvSource({"format-1.zip, format-2.zip", "format-2.zip, format-1.zip"})
  void gatewayAndWorkerRefuseTheDataOfAnotherReleasedCluster(String own, String foreign)
      throws Exception {
    ClusterDirectory directory = createReleasedDirectory(ReleaseFixture.SIZE);
    extractArchive(own);
    extractArchive(foreign, root.resolve("foreign"));
    ClusterDirectory other = new ClusterDirectory(root.resolve("foreign/cluster"));
    // The manager upgrades its log only once both gateways have told their last ticks.
    try (Node _ = Node.start(directory, "manager-0", directory.getDataDirectory("manager-0"));
        Node _ = Node.start(directory, "gateway-1", directory.getDataDirectory("gateway-1"))) {
      for (String name : List.of("gateway-0", "worker-0")) {
        assertRefused(directory, name, other.getDataDirectory(name));
      }
    }
  }

  /** The foreign log is the more recent one in one case, and the less recent one in the other. */
  @ParameterizedTest
  @CsvSource({"format-1.zip, format-2.zip", "format-2.zip, format-1.zip"})
  void managerRefusesTheLogOfAnotherReleasedCluster(String own, String foreign) throws Exception {
    ClusterDirectory directory = createReleasedDirectory(new ClusterSize(3, 1, 1));
    String logPath = "cluster/data/manager-0";
    extractArchive(foreign, root.resolve("foreign"));
    extractArchive(own, root.resolve("first"));
    extractArchive(own, root.resolve("second"));
    try (Node first = Node.start(directory, "manager-1", root.resolve("first").resolve(logPath));
        Node second = Node.start(directory, "manager-2", root.resolve("second").resolve(logPath))) {
      assertRefused(directory, "manager-0", root.resolve("foreign").resolve(logPath));

      assertThat(first.getTermination()).isNotDone();
      assertThat(second.getTermination()).isNotDone();
    }
  }

  @Test
  void managersWithoutANetworkRefuseTheLogOfAnotherReleasedCluster() throws Exception {
    try (InProcessCluster own = new InProcessCluster(root.resolve("own"), ReleaseFixture.SIZE)) {
      own.runForJson("safeguard", "second_approver", "--timeout=60");
    }
    for (String name : List.of("first", "second")) {
      copyFiles(root.resolve("own/data/manager-0/raft"), root.resolve(name).resolve("raft"));
    }
    ClusterDirectory directory = createReleasedDirectory(new ClusterSize(3, 1, 1));
    extractArchive("format-2.zip", root.resolve("foreign"));

    try (Node first = Node.start(directory, "manager-1", root.resolve("first"));
        Node second = Node.start(directory, "manager-2", root.resolve("second"))) {
      assertRefused(directory, "manager-0", root.resolve("foreign/cluster/data/manager-0"));

      assertThat(first.getTermination()).isNotDone();
      assertThat(second.getTermination()).isNotDone();
    }
  }

  @Test
  void readsTheOwnerOfAReleasedDirectory() throws Exception {
    ClusterDirectory directory = createReleasedDirectory(ReleaseFixture.SIZE);
    extractArchive("format-3.zip");

    assertThatThrownBy(
            () -> Node.start(directory, "worker-1", directory.getDataDirectory("worker-0")))
        .hasMessageContaining("it has node=worker-0 authority_sha256=");
  }

  /** The archives have no credentials, so this is the step for a replaced certificate authority. */
  private static void clearOwners(ClusterDirectory directory) throws IOException {
    for (String name : ReleaseFixture.SIZE.getNames()) {
      Path owner = directory.getDataDirectory(name).resolve("owner");
      if (Files.exists(owner)) {
        Files.write(owner, new byte[0]);
      }
    }
  }

  private static Map<Path, String> computeLogDigests(Path data) throws Exception {
    Map<Path, String> digests = new HashMap<>();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().matches("assignment|(seal-|results-|log_).*")) {
          byte[] digest = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file));
          digests.put(file, HexFormat.of().formatHex(digest));
        }
      }
    }
    return digests;
  }

  private static void copyArchive(String name, Path destination) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(RELEASES.resolve(name))) {
      copyFiles(archive.getPath("/"), destination);
    }
  }

  private static void copyFiles(Path source, Path destination) throws IOException {
    try (Stream<Path> entries = Files.walk(source)) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        Path target = destination.resolve(source.relativize(entry).toString());
        Files.createDirectories(target.getParent());
        Files.copy(entry, target);
      }
    }
  }

  private static void assertRefused(ClusterDirectory directory, String name, Path data)
      throws IOException {
    try (Node node = Node.start(directory, name, data)) {
      assertThatThrownBy(() -> node.getTermination().get(40, TimeUnit.SECONDS))
          .hasMessageContaining("belongs to another node or cluster");
    }
    assertThat(data.resolve("owner")).doesNotExist();
  }

  private ClusterDirectory createReleasedDirectory(ClusterSize size) throws IOException {
    ClusterDirectory directory = InProcessCluster.createDirectory(root.resolve("cluster"), size);
    // The cluster files of these releases have no authority_sha256.
    Cluster created = directory.readCluster();
    new Cluster(created.members(), created.links()).writeFile(directory.getClusterFile());
    return directory;
  }

  private static void assertCounterContinues(
      InProcessCluster cluster, long firstTick, byte[] previousCommand) throws Exception {
    cluster.runCycles(10, "north");
    assertThat(
            cluster.listAcceptedCycles("north").stream()
                .filter(cycle -> cycle.tick() >= firstTick)
                .mapToLong(cycle -> readCount(cycle.command().payload()))
                .min())
        .hasValue(readCount(previousCommand) + 1);
  }

  /** Allows {@code actual} further keys. */
  private static void assertContains(JsonNode actual, JsonNode expected, String path) {
    if (expected.isObject()) {
      expected
          .properties()
          .forEach(
              field ->
                  assertContains(
                      actual.path(field.getKey()), field.getValue(), path + "." + field.getKey()));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as(path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContains(actual.get(index), expected.get(index), path + "[" + index + "]");
      }
    } else {
      assertThat(actual).as(path).isEqualTo(expected);
    }
  }

  private static long readCount(byte[] command) {
    return ByteBuffer.wrap(command).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }

  /** Otherwise the results would have expired. */
  private void setClock(long unixUs) throws IOException {
    ByteBuffer offsetUs =
        ByteBuffer.allocate(Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(unixUs - System.currentTimeMillis() * 1000);
    System.setProperty(
        SystemClock.OFFSET_FILE_PROPERTY,
        Files.write(root.resolve("clock-offset"), offsetUs.array()).toString());
  }

  private ReleaseFixture.Expected extractArchive(String name) throws IOException {
    return extractArchive(name, root);
  }

  private static ReleaseFixture.Expected extractArchive(String name, Path root) throws IOException {
    copyArchive(name, root);
    return new JsonMapper()
        .readValue(root.resolve("expected.json").toFile(), ReleaseFixture.Expected.class);
  }
}

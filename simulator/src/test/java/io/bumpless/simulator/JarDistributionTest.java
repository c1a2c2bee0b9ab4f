package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.api.Problem;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** JARs between three managers and three workers, on slow links and with faults. */
class JarDistributionTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(BudgetChangeType.class, 1 << 20);
  private static final String SHA256 = Sha256.computeHex(JAR);
  private static final String FILE_NAME = "artifact-" + SHA256;

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;
  private final SimulatedNetwork network = fixture.simulation.getNetwork();
  private final Map<String, Integer> sentBytesByReceiver = new HashMap<>();
  private final List<String> followers = new ArrayList<>(testbed.getNames(NodeRole.MANAGER));
  private String leader;

  @BeforeEach
  void findLeader() {
    testbed.waitUntilHealthy();
    leader = testbed.fetchStatus().leader();
    followers.remove(leader);
    network.addFilter(
        (_, receiver, message) -> {
          if (message instanceof ArtifactMessage.Chunk chunk) {
            sentBytesByReceiver.merge(receiver, chunk.bytes().length, Integer::sum);
          }
          return true;
        });
  }

  @Test
  void confirmsAnUploadOnlyOnceAMajorityHasTheFile() {
    Runnable heal = dropChunksTo(followers);
    CompletableFuture<?> upload = startUpload();
    fixture.runSeconds(10);
    assertThat(upload).isNotDone();

    heal.run();
    dropChunksTo(followers.subList(0, 1));
    assertThat(fixture.simulation.runUntil(upload::isDone, Duration.ofSeconds(10))).isTrue();

    assertThat(upload).isCompleted();
    assertThat(followers).map(this::hasFile).containsExactly(false, true);
  }

  @Test
  void copiesEachByteOnceOverALinkThatNeedsSecondsForAChunk() {
    network.setSendRate(leader, 40_000);

    CompletableFuture<?> upload = startUpload();
    fixture.simulation.getNode(followers.getFirst()).crash();
    fixture.simulation.runUntil(upload::isDone, Duration.ofMinutes(2));

    assertThat(upload).isCompleted();
    assertThat(sentBytesByReceiver).containsExactly(Map.entry(followers.getLast(), JAR.length));
  }

  @Test
  void survivesTheLossOfEveryDiskInTurn() {
    uploadAndApply();

    for (String manager : testbed.getNames(NodeRole.MANAGER)) {
      testbed.waitUntil(
          () -> testbed.isSafeToStop(manager), () -> manager + " is not safe to stop");
      fixture.replaceDisk(manager);
      fixture.runSeconds(2);
    }

    assertWorkerRecovers();
  }

  @Test
  void aManagerWithoutTheJarHasNotRecovered() {
    uploadAndApply();
    Runnable heal = dropChunksTo(followers.subList(0, 1));
    fixture.replaceDisk(followers.getFirst());

    fixture.waitForProblem(Problem.Kind.JAR_MISSING);
    testbed.waitUntilHealthy();
    assertThat(
            testbed.callLeader(service -> service.checkSafeToStop(followers.getLast())).reasons())
        .containsExactly(
            "no majority of managers would have every JAR, because of " + followers.getFirst());

    heal.run();
    testbed.waitUntil(
        () -> testbed.isSafeToStop(followers.getLast()), () -> "the JAR is not copied");
  }

  @Test
  void aWorkerContinuesAtAnotherManagerWhenItsSourceDies() {
    uploadAndApply();
    List<String> sources = new ArrayList<>();
    // Those of the first lost chunk, and of each chunk from another manager.
    List<Integer> firstBlocks = new ArrayList<>();
    network.addFilter(
        (sender, _, message) -> {
          if (message instanceof ArtifactMessage.Chunk(_, int firstBlock, byte[] bytes)) {
            if (sources.isEmpty() && firstBlock + bytes.length / ArtifactMessage.BLOCK_BYTES > 12) {
              sources.add(sender);
              firstBlocks.add(firstBlock);
            } else if (!sources.isEmpty() && !sources.contains(sender)) {
              firstBlocks.add(firstBlock);
            }
          }
          return !sources.contains(sender);
        });

    assertWorkerRecovers();

    assertThat(firstBlocks).hasSizeGreaterThan(1);
    assertThat(Collections.min(firstBlocks)).isPositive().isEqualTo(firstBlocks.getFirst());
  }

  @Test
  void aWorkerLeavesSlowManagers() {
    uploadAndApply();
    followers.forEach(follower -> network.setSendRate(follower, 40_000));
    long startNs = fixture.simulation.getNowNs();
    Runnable heal =
        network.addFilter(
            (sender, _, message) ->
                !(sender.equals(leader) && message instanceof ArtifactMessage.Location));
    fixture.simulation.schedule(1_000_000_000, heal);

    assertWorkerRecovers();

    assertThat(Duration.ofNanos(fixture.simulation.getNowNs() - startNs))
        .isLessThan(Duration.ofSeconds(8));
  }

  @Test
  void managersReplaceCorruptFiles() throws IOException {
    uploadAndApply();
    for (String manager : followers) {
      try (StorageFile file = getStorage(manager).open(FILE_NAME, Storage.AccessPattern.RANDOM)) {
        file.write(1000, ByteBuffer.allocate(100));
        file.sync();
      }
    }
    sentBytesByReceiver.clear();

    fixture.restartNodes(followers.subList(0, 1));
    network.addFilter(
        (sender, receiver, message) ->
            !(message instanceof ArtifactMessage.Location
                && receiver.equals("worker-0")
                && !sender.equals(followers.getLast())));
    assertWorkerRecovers();

    testbed.waitUntil(
        () -> followers.stream().allMatch(this::hasFile), () -> "a manager has no file");
    assertThat(sentBytesByReceiver).containsKeys(followers.toArray(String[]::new));
  }

  private CompletableFuture<?> startUpload() {
    List<CompletableFuture<?>> uploads = new ArrayList<>();
    testbed.cluster.callManagers(service -> uploads.add(service.storeArtifact(SHA256, JAR)));
    return uploads.get(testbed.getNames(NodeRole.MANAGER).indexOf(leader));
  }

  private void uploadAndApply() {
    testbed.callLeader(service -> service.storeArtifact(SHA256, JAR));
    Map<String, String> params =
        Map.of("costly_tick", "0", "old_iterations", "0", "new_iterations", "0");
    fixture.applyNetwork(StepCounts.createNetwork(JAR, BudgetChangeType.NAME, 1, 3, params));
    testbed.waitUntilHealthy();
    fixture.runSeconds(2);
  }

  private void assertWorkerRecovers() {
    fixture.replaceDisk("worker-0");
    testbed.waitUntil(() -> hasFile("worker-0"), () -> "worker-0 lacks the JAR");
  }

  private Runnable dropChunksTo(List<String> receivers) {
    return network.addFilter(
        (_, receiver, message) ->
            !(message instanceof ArtifactMessage.Chunk && receivers.contains(receiver)));
  }

  private boolean hasFile(String node) {
    return !getStorage(node).list(FILE_NAME).isEmpty();
  }

  private MemoryStorage getStorage(String node) {
    return fixture.simulation.getNode(node).getStorage();
  }
}

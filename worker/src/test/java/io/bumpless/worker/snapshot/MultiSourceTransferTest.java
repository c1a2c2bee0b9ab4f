package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.WorkerPeerMessage.SnapshotChunk;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MultiSourceTransferTest {
  private static final List<String> SOURCES = List.of("a", "b", "c");
  private static final List<String> DESTINATIONS = List.of("x", "y", "z");
  private static final long SIZE_BYTES = 64 << 20;

  private final Map<String, TransferNode> nodes = new TreeMap<>();
  private final Map<String, Long> sentBytes = new TreeMap<>();
  private Simulation simulation = new Simulation(0);

  @Test
  void readsOnlyFromTheNearestSourceWhileItIsFast() {
    startCluster(1, 8 * SIZE_BYTES);
    addRemoteDelay("a", "c");
    startDownload("x");
    waitUntilComplete("x");

    assertThat(sentBytes).containsOnlyKeys("b");
    assertThat(getNode("a").releasedBytes)
        .as("released by a standby")
        .isGreaterThan(4 * SIZE_BYTES);
  }

  @Test
  void keepsReceivedBytesWhenTheActiveSourceDies() {
    startCluster(1, SIZE_BYTES);
    addRemoteDelay("b", "c");
    startDownload("x");
    waitUntilHalfWritten("x");
    simulation.getNode("a").crash();
    waitUntilComplete("x");

    assertThat(sentBytes).containsKey("a");
    assertThat(getNode("x").totalWrittenBytes).isEqualTo(SIZE_BYTES);
  }

  @Test
  void sharesOneSnapshotAmongDestinationsAndClosesItAfterTheLast() {
    startCluster(1, SIZE_BYTES);
    DESTINATIONS.forEach(this::startDownload);
    waitUntilHalfWritten("x");
    SOURCES.forEach(source -> assertThat(getNode(source).openImageCount).isOne());

    DESTINATIONS.forEach(this::waitUntilComplete);
    simulation.runFor(Duration.ofMillis(100));
    SOURCES.forEach(source -> assertThat(getNode(source).openImageCount).isZero());
  }

  @Test
  void skipsAStandbyWhoseImageDiffers() {
    startSlowCluster();
    getNode("b").corruptBlockIndexes.addAll(List.of(3L, 900L));
    startDownload("x");
    waitUntilComplete("x");

    assertThat(sentBytes).containsOnlyKeys("a", "c");
    assertThat(getNode("x").failureCount).isZero();
  }

  @Test
  void restartsWithoutAnActiveSourceWhoseImageDiffersFromBothOthers() {
    startSlowCluster();
    getNode("a").corruptBlockIndexes.add(3L);
    startDownload("x");
    waitUntilComplete("x");

    assertThat(getNode("x").corruptBlockIndexes).isEmpty();
    assertThat(getNode("x").failureCount).isOne();
  }

  @Test
  void confirmsTheLastBlockOfAVotedState() {
    startVotedCluster();
    startDownload("x");
    waitUntilComplete("x");

    assertThat(getNode("x").corruptBlockIndexes).isEmpty();
    assertThat(getNode("x").failureCount).isOne();
  }

  @Test
  void refusesATieOfVotedStatesUpToALimit() {
    startVotedCluster();
    simulation.getNode("c").crash();
    startDownload("x");
    simulation.runFor(Duration.ofMinutes(3));
    waitUntilComplete("x");

    assertThat(getNode("x").failureCount).isEqualTo(SnapshotDownloader.MAX_TIE_COUNT);
  }

  @Test
  void takesTheOnlyRemainingVotedState() {
    startVotedCluster();
    List.of("a", "c").forEach(name -> simulation.getNode(name).crash());
    startDownload("x");
    waitUntilComplete("x");

    assertThat(getNode("x").failureCount).isZero();
  }

  @Test
  void readsNothingFromAWorkerWithADispute() {
    startSlowCluster();
    getNode("b").isDisputed = true;
    startDownload("x");
    waitUntilComplete("x");

    assertThat(sentBytes).containsOnlyKeys("a", "c");
  }

  @Test
  void takesTheOfferIfNoReplicaReachesTheCommonTick() {
    startCluster(1, SIZE_BYTES);
    SOURCES.forEach(source -> getNode(source).isStepping = false);
    startDownload("x");
    waitUntilComplete("x");

    assertThat(sentBytes).containsOnlyKeys("a");
    assertThat(getNode("x").failureCount).isZero();
  }

  /** {@code -DtransferMib=2048} prints the figures of journal/multi-source-transfer.md. */
  @Test
  void usesTheFastSourceWhenLinksAreUnequalAndOneSourceDies() {
    long singleSourceMs = simulateUnequalLinks(List.of());
    long multiSourceMs = simulateUnequalLinks(SOURCES);
    System.out.printf("singleSourceMs=%d multiSourceMs=%d%n", singleSourceMs, multiSourceMs);

    assertThat(sentBytes.get("c")).isGreaterThan(2 * sentBytes.getOrDefault("a", 0L));
    assertThat(multiSourceMs).as("virtual time").isLessThan(singleSourceMs * 2 / 3);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void loadsTheWholeImageOfOneReplicaUnderFaults(long seed) {
    long sizeBytes = SnapshotDownloader.MIN_MULTI_SOURCE_BYTES;
    startCluster(seed, sizeBytes);
    SplittableRandom random = simulation.splitRandom();
    simulation
        .getNetwork()
        .setConditions(
            new SimulatedNetwork.Conditions(100_000, 20_000_000, random.nextDouble(0.05), 0.02));
    for (String source : SOURCES) {
      simulation.getNetwork().setSendRate(source, random.nextLong(2_000_000, 50_000_000));
      if (random.nextInt(3) == 0) {
        random
            .longs(3, 0, sizeBytes / SnapshotImage.BLOCK_BYTES)
            .forEach(getNode(source).corruptBlockIndexes::add);
      }
    }
    startDownload("x");
    startDownload("y");
    simulation.runFor(Duration.ofMillis(random.nextLong(5_000)));
    Runnable healAction =
        simulation
            .getNetwork()
            .partitionNodes(List.of(SOURCES.get(random.nextInt(3))), random.nextBoolean());
    simulation.runFor(Duration.ofMillis(random.nextLong(8_000)));
    healAction.run();

    for (String destination : List.of("x", "y")) {
      waitUntilComplete(destination);
      assertThat(SOURCES)
          .anyMatch(
              source ->
                  getNode(source)
                      .corruptBlockIndexes
                      .equals(getNode(destination).corruptBlockIndexes));
    }
    simulation.runFor(Duration.ofSeconds(6));
    SOURCES.forEach(source -> assertThat(getNode(source).openImageCount).isZero());
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("transferSeedCount", 12));
  }

  /** Returns the virtual milliseconds until three destinations have the image. */
  private long simulateUnequalLinks(List<String> hosts) {
    long sizeBytes = Long.getLong("transferMib", 512) << 20;
    startCluster(1, sizeBytes);
    simulation.getNetwork().setSendRate("a", 45_000_000);
    simulation.getNetwork().setSendRate("b", 100_000_000);
    simulation.getNetwork().setSendRate("c", 200_000_000);
    addRemoteDelay("c");
    for (String name : DESTINATIONS) {
      List<String> offerers = name.equals("z") ? List.of("c") : List.of("b", "a");
      simulation.getNode(name).execute(() -> getNode(name).startDownload(offerers, hosts));
    }
    long startNs = simulation.getNowNs();
    simulation.runFor(Duration.ofMillis(15_000 * sizeBytes / (2L << 30)));
    simulation.getNode("b").crash();
    DESTINATIONS.forEach(this::waitUntilComplete);
    return (simulation.getNowNs() - startNs) / 1_000_000;
  }

  /** The state has one block, which is wrong on the nearest source. */
  private void startVotedCluster() {
    startCluster(1, SnapshotImage.BLOCK_BYTES);
    addRemoteDelay("b", "c");
    getNode("a").corruptBlockIndexes.add(0L);
    getNode("x").isVoted = true;
  }

  private void startSlowCluster() {
    startCluster(1, SIZE_BYTES);
    addRemoteDelay("b", "c");
    SOURCES.forEach(source -> simulation.getNetwork().setSendRate(source, 10_000_000));
  }

  private void startCluster(long seed, long sizeBytes) {
    simulation = new Simulation(seed);
    sentBytes.clear();
    SOURCES.forEach(name -> startNode(name, sizeBytes));
    DESTINATIONS.forEach(name -> startNode(name, sizeBytes));
    var _ =
        simulation
            .getNetwork()
            .addFilter(
                (sender, _, message) -> {
                  if (message instanceof SnapshotChunk chunk && chunk.bytes().length > 0) {
                    sentBytes.merge(sender, (long) chunk.bytes().length, Long::sum);
                  }
                  return true;
                });
    simulation.runFor(Duration.ofMillis(100));
  }

  private void startNode(String name, long sizeBytes) {
    simulation
        .addNode(
            name,
            environment -> {
              TransferNode node = new TransferNode(environment, sizeBytes);
              nodes.put(name, node);
              return node;
            })
        .start();
  }

  private void addRemoteDelay(String... names) {
    for (String name : names) {
      simulation
          .getNetwork()
          .setNodeConditions(name, new SimulatedNetwork.Conditions(7_500_000, 7_500_000, 0, 0));
    }
  }

  private void startDownload(String destination) {
    simulation
        .getNode(destination)
        .execute(() -> getNode(destination).startDownload(SOURCES, SOURCES));
  }

  private void waitUntilHalfWritten(String destination) {
    assertThat(
            simulation.runUntil(
                () -> getNode(destination).totalWrittenBytes > SIZE_BYTES / 2,
                Duration.ofSeconds(10)))
        .isTrue();
  }

  private void waitUntilComplete(String destination) {
    assertThat(simulation.runUntil(() -> getNode(destination).isComplete, Duration.ofMinutes(5)))
        .isTrue();
  }

  private TransferNode getNode(String name) {
    return requireNonNull(nodes.get(name));
  }
}

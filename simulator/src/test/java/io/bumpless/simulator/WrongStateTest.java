package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StatusDecoder;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.worker.snapshot.SnapshotDigest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three voting replicas has a wrong record that no step reads. */
class WrongStateTest {
  private final Simulation simulation = new Simulation(1);
  private final NavigableMap<Long, Map<String, Integer>> digestsByTickAndWorker = new TreeMap<>();
  private final Set<String> outvotedWorkers = new TreeSet<>();
  private final StatusDecoder decoder = new StatusDecoder();
  private boolean isCorruptionDue;
  private boolean hadDifferentDigests;
  private long corruptTransferId;
  private TransferMessage.@Nullable Opened confirmation;
  private long cutTick;

  /** The corruptible byte of the last transfer. No step changes it. */
  private @Nullable Byte lastSnapshotByte;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStateIsRepairedAndEntersNoCut(boolean isThirdDead) {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 3);
    SubstationFeed feed =
        new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
    SimulatedOperator operator =
        new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
    addFilters();
    operator.applyNetwork(createNetwork(List.of()));
    simulation.runUntil(() -> cutTick > 0, Duration.ofSeconds(10));

    isCorruptionDue = true;
    restartWorker("worker-0");
    assertThat(simulation.runUntil(() -> !isCorruptionDue, Duration.ofSeconds(2))).isTrue();
    simulation.runFor(Duration.ofMillis(100));
    if (isThirdDead) {
      simulation.getNode("worker-1").crash();
    } else {
      // The manager sees the two differing snapshots before the third.
      simulation.getNode("worker-1").setMaxTaskNs(800_000_000);
    }
    long corruptedTick = feed.getLastTick();
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getNode("worker-1").setMaxTaskNs(1_000_000);
    simulation.runFor(Duration.ofSeconds(5));
    long recoveredTick = isThirdDead ? feed.getLastTick() : 0;
    simulation.runFor(Duration.ofSeconds(2));

    new HistoryChecker(feed).checkHistory(operator.getActivations());
    assertThat(hadDifferentDigests).isTrue();
    assertThat(cutTick).isGreaterThan(corruptedTick);
    assertThat(getDigests(cutTick)).hasSize(isThirdDead ? 2 : 3);
    assertThat(Set.copyOf(getDigests(cutTick).values())).hasSize(1);
    assertThat(feed.getResults().values())
        .filteredOn(result -> result.tick() > recoveredTick)
        .isNotEmpty()
        .noneMatch(SubstationFeed::isMissed);
  }

  /** Copies of the wrong state would outvote the right one. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
  void noMoveOrRestartCopiesTheState(int wrongIndex, boolean isMove) {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 6);
    SubstationFeed feed =
        new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
    SimulatedOperator operator =
        new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
    addFilters();
    List<String> workers = cluster.getTopology().getNames(NodeRole.WORKER);
    List<String> hosts = workers.subList(0, 3);
    operator.applyNetwork(createNetwork(hosts));
    byte expectedByte = readSnapshotByte(hosts.getFirst());
    long previousCutTick = cutTick;
    simulation.runUntil(() -> cutTick > previousCutTick, Duration.ofSeconds(10));
    int snapshotCount = digestsByTickAndWorker.size();
    simulation.runUntil(
        () -> digestsByTickAndWorker.size() > snapshotCount, Duration.ofSeconds(10));

    isCorruptionDue = true;
    restartWorker(hosts.get(wrongIndex));
    assertThat(simulation.runUntil(() -> !isCorruptionDue, Duration.ofSeconds(2))).isTrue();
    simulation.runFor(Duration.ofMillis(50));
    // The wrong replica answers first.
    for (int distance = 1; distance < 3; distance++) {
      simulation
          .getNetwork()
          .setNodeConditions(
              hosts.get((wrongIndex + distance) % 3),
              new SimulatedNetwork.Conditions(3_000_000, 3_000_000, 0, 0));
    }
    if (isMove) {
      hosts = workers.subList(3, 6);
      operator.applyNetwork(createNetwork(hosts));
    } else {
      restartWorker(hosts.get((wrongIndex + 1) % 3));
    }
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(readSnapshotByte(hosts.getFirst())).isEqualTo(expectedByte);
    assertThat(outvotedWorkers).isSubsetOf(workers.get(wrongIndex));
    new HistoryChecker(feed).checkHistory(operator.getActivations());
  }

  /** Returns the corruptible byte of the state that {@code host} copies after a restart. */
  private byte readSnapshotByte(String host) {
    lastSnapshotByte = null;
    restartWorker(host);
    simulation.runFor(Duration.ofSeconds(2));
    return requireNonNull(lastSnapshotByte);
  }

  private void restartWorker(String name) {
    simulation.getNode(name).crash();
    simulation.getNode(name).start();
  }

  private static Network createNetwork(List<String> hosts) {
    ComponentDefinition definition =
        new ComponentDefinition(
            "c",
            "probe",
            null,
            "1",
            List.of("s"),
            List.of(),
            10,
            new TreeMap<>(Map.of("state_bytes", "1024", "writes_per_tick", "0")),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("s", "c", "g")),
        List.of(new ComponentSpec(definition, 3, hosts)));
  }

  private void addFilters() {
    simulation.getNetwork().addFilter(this::inspectMessage);
    simulation
        .getNetwork()
        .addFilter(
            new AssignmentFilter()
                .observeWorkers(
                    (_, assignment) ->
                        assignment
                            .regions()
                            .forEach(region -> recordCut(region.components().getFirst()))));
  }

  private boolean inspectMessage(String sender, String receiver, Message message) {
    switch (message) {
      case TransferMessage.OpenLive request when isCorruptionDue ->
          corruptTransferId = request.transferId();
      case TransferMessage.Opened opened
          when opened.transferId() == corruptTransferId
              && !opened.digests().isEmpty()
              && !opened.equals(confirmation) -> {
        confirmation = confirmCorruption(opened);
        simulation.getNetwork().sendMessage(sender, receiver, confirmation);
        return false;
      }
      case TransferMessage.Chunk chunk when chunk.transferId() == corruptTransferId -> {
        isCorruptionDue = false;
        chunk.bytes()[chunk.bytes().length - 1] ^= 1;
      }
      case TransferMessage.Chunk chunk ->
          lastSnapshotByte = chunk.bytes()[chunk.bytes().length - 1];
      case WorkerReport _ ->
          Stream.ofNullable(decoder.decodeStatus(sender, message))
              .flatMap(status -> status.checkpoints().stream())
              .forEach(checkpoint -> recordCheckpoint(sender, checkpoint));
      default -> {}
    }
    return true;
  }

  /**
   * The bit counts as flipped in the replica's memory, so the sources appear to confirm it. A
   * digest of one block is linear.
   */
  private static TransferMessage.Opened confirmCorruption(TransferMessage.Opened opened) {
    byte[] bytes = new byte[(int) opened.snapshots().getFirst().sizeBytes()];
    int value = opened.digests().getFirst();
    for (byte lastByte = 0; lastByte <= 1; lastByte++) {
      bytes[bytes.length - 1] = lastByte;
      SnapshotDigest digest = new SnapshotDigest();
      digest.addBlocks(bytes, 0, bytes.length);
      value ^= digest.getValue();
    }
    return new TransferMessage.Opened(opened.transferId(), opened.snapshots(), List.of(value));
  }

  private void recordCheckpoint(String worker, WorkerReport.Checkpoint checkpoint) {
    Map<String, Integer> digests = getDigests(checkpoint.tick());
    digests.put(worker, checkpoint.digests()[0]);
    hadDifferentDigests |= Set.copyOf(digests.values()).size() > 1;
  }

  private void recordCut(WorkerAssignment.ComponentPlan plan) {
    if (plan.cutTick() > cutTick) {
      cutTick = plan.cutTick();
      Integer digest = requireNonNull(plan.baseSnapshot()).digest();
      assertThat(Collections.frequency(getDigests(cutTick).values(), digest))
          .as("replicas with the digest of the cut")
          .isGreaterThan(1);
      getDigests(cutTick).entrySet().stream()
          .filter(copy -> !copy.getValue().equals(digest))
          .forEach(copy -> outvotedWorkers.add(copy.getKey()));
    }
  }

  private Map<String, Integer> getDigests(long tick) {
    return digestsByTickAndWorker.computeIfAbsent(tick, _ -> new TreeMap<>());
  }
}

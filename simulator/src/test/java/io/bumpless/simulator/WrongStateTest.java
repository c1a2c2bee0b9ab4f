package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three voting replicas has a wrong record that no step reads. */
class WrongStateTest {
  private final Simulation simulation = new Simulation(1);
  private final NavigableMap<Long, Map<String, Integer>> digestsByTickAndWorker = new TreeMap<>();
  private boolean isCorruptionDue;
  private boolean hadDifferentDigests;
  private long cutTick;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStateIsRepairedAndEntersNoCut(boolean isThirdDead) {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 3);
    SubstationFeed feed =
        new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
    SimulatedOperator operator =
        new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
    simulation.getNetwork().addFilter(this::inspectMessage);
    operator.applyNetwork(createNetwork());
    simulation.runUntil(() -> cutTick > 0, Duration.ofSeconds(10));

    isCorruptionDue = true;
    simulation.getNode("worker-0").crash();
    simulation.getNode("worker-0").start();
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
    simulation.runFor(Duration.ofSeconds(7));

    new HistoryChecker(feed).checkHistory(operator.getActivations());
    assertThat(hadDifferentDigests).isTrue();
    assertThat(cutTick).isGreaterThan(corruptedTick);
    assertThat(getDigests(cutTick)).hasSize(isThirdDead ? 2 : 3);
    assertThat(Set.copyOf(getDigests(cutTick).values())).hasSize(1);
    assertThat(feed.getResults().values())
        .noneMatch(result -> !isThirdDead && SubstationFeed.isMissed(result));
  }

  private static Network createNetwork() {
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
        List.of(new ComponentSpec(definition, 3, List.of())));
  }

  private boolean inspectMessage(String sender, String receiver, Message message) {
    switch (message) {
      case WorkerPeerMessage.SnapshotChunk chunk when isCorruptionDue -> {
        isCorruptionDue = false;
        simulation.getNetwork().sendMessage(sender, receiver, corruptChunk(chunk));
        return false;
      }
      case WorkerReport.Status status ->
          status.checkpoints().forEach(checkpoint -> recordCheckpoint(sender, checkpoint));
      case WorkerCommand.Poll poll -> poll.cuts().forEach(cut -> recordCut(cut.tick()));
      default -> {}
    }
    return true;
  }

  private static Message corruptChunk(WorkerPeerMessage.SnapshotChunk chunk) {
    byte[] bytes = chunk.bytes().clone();
    bytes[bytes.length - 1] ^= 1;
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return new WorkerPeerMessage.SnapshotChunk(
        chunk.transferId(),
        chunk.tick(),
        chunk.sizeBytes(),
        chunk.offset(),
        bytes,
        0,
        (int) checksum.getValue());
  }

  private void recordCheckpoint(String worker, WorkerReport.Checkpoint checkpoint) {
    Map<String, Integer> digests = getDigests(checkpoint.tick());
    digests.put(worker, checkpoint.digests()[0]);
    hadDifferentDigests |= Set.copyOf(digests.values()).size() > 1;
  }

  private void recordCut(long tick) {
    if (tick > cutTick) {
      cutTick = tick;
      assertThat(Set.copyOf(getDigests(tick).values()))
          .as("two digests are equal")
          .hasSizeLessThan(getDigests(tick).size());
    }
  }

  private Map<String, Integer> getDigests(long tick) {
    return digestsByTickAndWorker.computeIfAbsent(tick, _ -> new TreeMap<>());
  }
}

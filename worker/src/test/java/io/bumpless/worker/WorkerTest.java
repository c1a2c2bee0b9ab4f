package io.bumpless.worker;

import static io.bumpless.worker.ScriptedEdge.DOWNSTREAM;
import static io.bumpless.worker.ScriptedEdge.SNAPSHOT_INTERVAL_TICKS;
import static io.bumpless.worker.ScriptedEdge.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.worker.ScriptedEdge.Output;
import io.bumpless.worker.replica.RecoveryPath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerTest {
  private static final long SLOW_TASK_NS = 300_000_000;

  private final WorkerFixture fixture = new WorkerFixture();
  private final SimulatedNetwork network = fixture.simulation.getNetwork();
  private int upstreamStateBytes = 4_096;

  @Test
  void runsNewUpstreamAtActivationTickWhileOldDownstreamHasNotFinishedTheTickBefore() {
    prepareProbes(1, 0);
    fixture.runTicks(2);
    Runnable heal =
        network.addFilter((sender, receiver, _) -> !(sender.equals("a") && receiver.equals("d")));
    fixture.runTicks(1);
    prepareProbes(2, 0);

    fixture.runTicks(1);

    assertThat(getOutputs(UPSTREAM)).extracting(Output::epoch).containsExactly(1L, 1L, 1L, 2L);
    assertThat(getOutputs(DOWNSTREAM)).extracting(Output::epoch).containsExactly(1L, 1L);

    heal.run();
    fixture.runTicks(1);

    assertThat(getOutputs(DOWNSTREAM))
        .extracting(Output::epoch)
        .containsExactly(1L, 1L, 1L, 2L, 2L);
    fixture.assertSequentialOutputs();
  }

  @Test
  void carriesStateAcrossFormatMigration() {
    prepareProbes(1, 0);
    fixture.runTicks(20);

    prepareProbes(2, 13);
    fixture.runTicks(1);

    fixture.assertSequentialOutputs();
  }

  @Test
  void masksAndReseedsCorruptReplica() {
    fixture.upstreamHosts.addAll(List.of("b", "c"));
    prepareProbes(1, 0);
    fixture.runTicks(10);
    List<String> outvotedWorkers = new ArrayList<>();
    network.addFilter(
        (_, receiver, message) -> {
          if (message instanceof StreamMessage.Controls(var controls, _)
              && controls.stream().anyMatch(StreamMessage.Outvoted.class::isInstance)) {
            outvotedWorkers.add(receiver);
          }
          return true;
        });

    corruptNextInput("a");
    fixture.runTicks(40);
    fixture.simulation.getNode("b").crash();
    fixture.runTicks(20);

    assertThat(outvotedWorkers).containsOnly("a");
    assertThat(fixture.simulation.getPathCount(RecoveryPath.DIVERGED)).isOne();
    fixture.assertSequentialOutputs();
  }

  @Test
  void neverAcceptsTheLastOfThreeReplicasAlone() {
    fixture.upstreamHosts.addAll(List.of("b", "c"));
    prepareProbes(1, 0);
    fixture.runTicks(10);
    List.of("b", "c").forEach(host -> fixture.simulation.getNode(host).crash());
    fixture.runTicks(1_000);
    assertThat(getOutputs(DOWNSTREAM)).hasSize(10);

    fixture.upstreamHosts.retainAll(List.of("a"));
    fixture.sendAssignments();
    fixture.runTicks(20);
    fixture.assertSequentialOutputs();
  }

  @Test
  void finishesMoveFromAnotherReplicaWhenTheSourceDies() {
    upstreamStateBytes = 16 << 20;
    fixture.upstreamHosts.add("b");
    prepareProbes(1, 0);
    fixture.runTicks(20);
    List<String> sources = recordReceivers(TransferMessage.ReadBlocks.class);
    List<String> destinations = recordReceivers(TransferMessage.Chunk.class);
    fixture.upstreamHosts.add("c");
    fixture.sendAssignments();
    assertThat(fixture.simulation.runUntil(() -> destinations.size() >= 3, Duration.ofSeconds(5)))
        .isTrue();

    fixture.simulation.getNode(sources.getFirst()).crash();
    fixture.runTicks(200);
    fixture.upstreamHosts.retainAll(List.of("c"));
    fixture.sendAssignments();
    fixture.runTicks(10);

    assertThat(sources).containsOnly("a", "b");
    fixture.assertSequentialOutputs();
  }

  @Test
  void resumesLargeMoveFromAnotherReplicaWhenTheSourceDies() {
    upstreamStateBytes = 32 << 20;
    fixture.upstreamHosts.add("b");
    prepareProbes(1, 0);
    fixture.runTicks(20);
    List<String> sources = new ArrayList<>();
    List<Integer> firstBlocks = new ArrayList<>();
    List.of("a", "b")
        .forEach(source -> fixture.simulation.getNetwork().setSendRate(source, 20_000_000));
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (message instanceof TransferMessage.Chunk chunk && chunk.bytes().length > 0) {
                sources.add(sender);
                firstBlocks.add(chunk.firstBlock());
              }
              return true;
            });

    fixture.upstreamHosts.add("c");
    fixture.sendAssignments();
    fixture.runTicks(25);
    fixture.simulation.getNode(sources.getFirst()).crash();
    fixture.runTicks(200);
    fixture.upstreamHosts.retainAll(List.of("c"));
    fixture.sendAssignments();
    fixture.runTicks(10);

    assertThat(sources).containsOnly("a", "b");
    assertThat(firstBlocks).containsOnlyOnce(0);
    fixture.assertSequentialOutputs();
  }

  @Test
  void replaysForAConsumerWithoutDelayingTheLiveReplica() {
    fixture.upstreamHosts.add("b");
    prepareProbes(1, 0);
    fixture.runTicks(100);
    fixture.simulation.getNode("d").crash();
    prepareProbes(2, 13);
    for (String host : fixture.upstreamHosts) {
      fixture.simulation.getNode(host).crash();
      restartWorker(host);
      fixture.runTicks(40);
    }
    fixture.simulation.getNode("b").crash();

    restartWorker("d");
    for (int count = getOutputs(UPSTREAM).size() + 1, index = 0; index < 100; index++) {
      fixture.runTicks(1);
      assertThat(getOutputs(UPSTREAM)).hasSize(count + index);
    }

    assertThat(fixture.simulation.getPathCount(RecoveryPath.REPLAYED_FOR_CONSUMER)).isOne();
    fixture.assertSequentialOutputs();
  }

  @Test
  void keepsAReplayWhoseStateLoadsSlowly() {
    fixture.upstreamHosts.add("b");
    prepareProbes(1, 0);
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS + 2);
    fixture.recordCut();
    fixture.simulation.getNode("d").crash();
    fixture.simulation.getNode("a").crash();
    restartWorker("a");
    fixture.simulation.runFor(Duration.ofSeconds(10));
    fixture.simulation.getNode("b").crash();
    Runnable finishLoad =
        network.addFilter(
            (sender, _, message) ->
                !(sender.equals("a") && message instanceof TransferMessage.Chunk));

    restartWorker("d");
    fixture.simulation.runFor(Duration.ofSeconds(10));
    finishLoad.run();
    fixture.runTicks(100);

    assertThat(fixture.simulation.getPathCount(RecoveryPath.REPLAYED_FOR_CONSUMER)).isOne();
    fixture.assertSequentialOutputs();
  }

  /** Without a cut, only the limit in bytes makes a producer discard outputs. */
  @ParameterizedTest
  @CsvSource({"64, 0", "1048576, 1"})
  void recomputesLargeOutputsInsteadOfRetainingThem(String outputBytes, long expectedReplayCount) {
    fixture.prepareEpoch(
        WorkerFixture.createDefinition(
            "upstream", "probe", null, 1, Map.of("output_bytes", outputBytes)),
        WorkerFixture.createDefinition("downstream", "probe", null, 1, Map.of()));
    fixture.simulation.getNode("d").crash();
    fixture.runTicks(12);

    restartWorker("d");
    fixture.runTicks(30);

    assertThat(fixture.simulation.getPathCount(RecoveryPath.REPLAYED_FOR_CONSUMER))
        .isEqualTo(expectedReplayCount);
    fixture.assertSequentialOutputs();
  }

  @Test
  void ignoresSnapshotInTheFormatOfARetiredRevision() {
    fixture.upstreamHosts.add("b");
    prepareProbes(1, 0);
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS);
    prepareProbes(2, 13);
    fixture.runTicks(10);
    fixture.simulation.getNode("a").crash();
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS);
    fixture.recordCut();
    prepareProbes(3, 13);
    fixture.runTicks(10);
    Runnable heal =
        network.addFilter((sender, receiver, _) -> !(sender.equals("b") && receiver.equals("a")));

    restartWorker("a");
    fixture.runTicks(60);
    heal.run();
    fixture.runTicks(60);
    fixture.simulation.getNode("b").crash();
    fixture.runTicks(10);

    fixture.assertSequentialOutputs();
  }

  @Test
  void skipsRevisionThatASnapshotLoadedUnderAnOutdatedAssignmentHasPassed() {
    fixture.retainedRevisionCount = 3;
    fixture.upstreamHosts.add("b");
    prepareProbes(1, 0);
    fixture.runTicks(5);
    fixture.sendAssignments();
    fixture.runTicks(5);
    fixture.simulation.getNode("a").crash();
    prepareProbes(2, 13);
    fixture.runTicks(10);
    prepareProbes(3, 13);
    fixture.runTicks(10);

    fixture.simulation.getNode("a").start();
    fixture.runTicks(20);
    fixture.simulation.getNode("b").crash();
    fixture.sendAssignments();
    fixture.runTicks(20);

    fixture.assertSequentialOutputs();
  }

  @Test
  void discardsInitialStateWhoseRevisionIsRetiredWhileItIsBuilt() {
    upstreamStateBytes = 4 << 20;
    fixture.upstreamHosts.add("b");
    prepareProbes(1, 0);
    // The worker never learns the activation tick of the first epoch.
    Runnable heal = network.partitionNodes(List.of("a"), false);
    for (int version = 2; version <= 3; version++) {
      fixture.runTicks(5);
      prepareProbes(version, 0);
    }
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS);
    fixture.recordCut();
    fixture.simulation.getNode("a").crash();
    heal.run();
    restartWorker("a");
    fixture.runTicks(200);

    fixture.simulation.getNode("b").crash();
    fixture.upstreamHosts.remove("b");
    fixture.sendAssignments();
    fixture.runTicks(20);

    fixture.assertSequentialOutputs();
  }

  @Test
  void replacesASnapshotThatLacksTheDigestOfTheCut() {
    fixture.upstreamHosts.addAll(List.of("b", "c"));
    prepareProbes(1, 0);
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS - 1);
    corruptNextInput("a");
    fixture.runTicks(20);
    fixture.recordCut();
    fixture.runTicks(5);

    fixture.upstreamHosts.forEach(host -> fixture.simulation.getNode(host).crash());
    fixture.upstreamHosts.retainAll(List.of("a"));
    restartWorker("a");
    fixture.runTicks(100);

    assertThat(fixture.simulation.getPathCount(RecoveryPath.WRONG_SNAPSHOT_REVOKED)).isOne();
    fixture.assertSequentialOutputs();
  }

  @Test
  void copiesTheSnapshotOfTheCutBackToAnEmptyDisk() {
    fixture.upstreamHosts.add("b");
    prepareProbes(1, 0);
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS + 10);
    fixture.recordCut();
    for (String host : fixture.upstreamHosts) {
      fixture.simulation.getNode(host).crash();
      fixture.simulation.getNode(host).setStorage(new MemoryStorage());
      restartWorker(host);
      fixture.runTicks(40);
    }

    fixture.upstreamHosts.forEach(host -> fixture.simulation.getNode(host).crash());
    fixture.upstreamHosts.forEach(this::restartWorker);
    fixture.runTicks(40);

    fixture.assertSequentialOutputs();
  }

  @Test
  void restoresPreviousSnapshotAfterPowerLossDuringTheNext() {
    prepareProbes(1, 0);
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS + 10);
    fixture.recordCut();
    fixture.simulation.getNode("a").crashAtNextSync();
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS);
    assertThat(fixture.simulation.getNode("a").isRunning()).isFalse();

    restartWorker("a");
    fixture.runTicks(20);

    fixture.assertSequentialOutputs();
  }

  @Test
  void migratesSnapshotOfTheLastTickBeforeAnActivation() {
    prepareProbes(1, 0);
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS);
    prepareProbes(2, 13);
    fixture.runTicks(5);
    fixture.recordCut();
    fixture.runTicks(5);

    fixture.simulation.getNode("a").crash();
    restartWorker("a");
    fixture.runTicks(20);

    fixture.assertSequentialOutputs();
  }

  @Test
  void keepsLoadingItsOwnSnapshotWhileReadsAreStalled() {
    prepareProbes(1, 0);
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS + 10);
    fixture.recordCut();
    fixture.runTicks(5);
    fixture.simulation.getNode("a").crash();
    List<String> closedTransfers = recordReceivers(TransferMessage.Close.class);
    Runnable heal =
        network.addFilter((_, _, message) -> !(message instanceof TransferMessage.Chunk));

    restartWorker("a");
    fixture.runTicks(80);
    assertThat(closedTransfers).isEmpty();
    heal.run();
    fixture.runTicks(20);

    fixture.assertSequentialOutputs();
  }

  @Test
  void restartsInTheAppliedVersionWithoutAManager() {
    prepareProbes(1, 0);
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS + 10);
    prepareProbes(2, 13);
    fixture.runTicks(5);

    fixture.simulation.getNode("a").crash();
    fixture.simulation.getNode("a").start();
    fixture.runTicks(20);

    fixture.assertSequentialOutputs();
  }

  @Test
  void slowPreparationDelaysNoOutput() {
    prepareProbes(1, 0);
    fixture.runTicks(5);
    fixture.simulation.getNode("a").setMaxTaskNs(SLOW_TASK_NS);
    fixture.activationDelayTicks = 60;

    prepareProbes(2, 13);

    for (int index = 0; index <= fixture.activationDelayTicks; index++) {
      fixture.runTicks(1);
      fixture.assertSequentialOutputs();
    }
    assertThat(getOutputs(DOWNSTREAM).getLast().epoch()).isEqualTo(2);
  }

  @Test
  void statusPollsAndSlowSnapshotReadsDelayNoOutput() {
    prepareProbes(1, 0);
    fixture.runTicks(5);
    fixture.simulation.getNode("a").setMaxTaskNs(SLOW_TASK_NS);
    List<String> destinations = recordReceivers(TransferMessage.Chunk.class);

    for (int index = 0; index < 20; index++) {
      fixture.getEdge().sendMessage("a", new WorkerCommand.Poll(index, true));
      fixture
          .getEdge()
          .sendMessage(
              "a",
              new TransferMessage.OpenLive(
                  index, List.of(UPSTREAM), 0, ScriptedEdge.FIRST_TICK + 4 + index));
      fixture.getEdge().sendMessage("a", new TransferMessage.ReadBlocks(index, 0, 1));
      fixture.runTicks(1);
      fixture.assertSequentialOutputs();
    }
    assertThat(destinations).isNotEmpty();
  }

  private void restartWorker(String worker) {
    fixture.simulation.getNode(worker).start();
    fixture.sendAssignments();
  }

  private void prepareProbes(int version, int stateFormat) {
    Map<String, String> params =
        Map.of(
            "state_bytes",
            Integer.toString(upstreamStateBytes),
            "writes_per_tick",
            "16",
            "state_format",
            Integer.toString(stateFormat));
    fixture.prepareEpoch(
        WorkerFixture.createDefinition("upstream", "probe", null, version, params),
        WorkerFixture.createDefinition("downstream", "probe", null, version, Map.of()));
  }

  /** Flips a bit of one input, after which the worker's state differs from its peers' for good. */
  private void corruptNextInput(String worker) {
    AtomicBoolean isCorrupted = new AtomicBoolean();
    network.addFilter(
        (_, receiver, message) -> {
          if (receiver.equals(worker)
              && message instanceof StreamMessage.Entries(byte[] batch, _)
              && !isCorrupted.getAndSet(true)) {
            batch[batch.length - 1] ^= 1;
            fixture.getEdge().sendMessage(worker, message);
            return false;
          }
          return true;
        });
  }

  /** Returns a list that gains the receiver of each later message of {@code type}. */
  private List<String> recordReceivers(Class<? extends Message> type) {
    List<String> receivers = new ArrayList<>();
    network.addFilter(
        (_, receiver, message) -> !type.isInstance(message) || receivers.add(receiver));
    return receivers;
  }

  private List<Output> getOutputs(int streamId) {
    return fixture.getEdge().getOutputs(streamId);
  }
}

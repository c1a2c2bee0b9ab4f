package io.bumpless.worker;

import static io.bumpless.worker.ScriptedEdge.DOWNSTREAM;
import static io.bumpless.worker.ScriptedEdge.UPSTREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.worker.ScriptedEdge.Output;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WorkerTest {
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
    List<String> outvotedWorkers = recordReceivers(StreamMessage.Outvoted.class);

    corruptNextInput("a");
    fixture.runTicks(40);
    fixture.simulation.getNode("b").crash();
    fixture.simulation.getNode("c").crash();
    fixture.runTicks(20);

    assertThat(outvotedWorkers).containsOnly("a");
    fixture.assertSequentialOutputs();
  }

  @Test
  void finishesMoveFromAnotherReplicaWhenTheSourceDies() {
    upstreamStateBytes = 16 << 20;
    fixture.upstreamHosts.add("b");
    prepareProbes(1, 0);
    fixture.runTicks(20);
    List<String> sources = recordReceivers(WorkerPeerMessage.ReadSnapshot.class);
    List<String> destinations = recordReceivers(WorkerPeerMessage.SnapshotChunk.class);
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
  void rewindsProducerForConsumerThatWasDownLongerThanOutputsAreRetained() {
    prepareProbes(1, 0);
    fixture.runTicks(100);
    fixture.simulation.getNode("d").crash();
    prepareProbes(2, 13);
    fixture.runTicks(400);
    List<String> rewoundWorkers = recordReceivers(StreamMessage.Replay.class);

    fixture.simulation.getNode("d").start();
    fixture.sendAssignments();
    fixture.runTicks(100);

    assertThat(rewoundWorkers).containsOnly("a");
    fixture.assertSequentialOutputs();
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
              && message instanceof StreamMessage.Entries(byte[] batch)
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

package io.bumpless.runtime.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Map<String, Integer> receivedCounts = new TreeMap<>(Map.of("a", 0, "b", 0));

  /** Sends a random message to its peer every 10 ms. */
  private final class Sender implements Role {
    private final Environment environment;

    Sender(Environment environment) {
      this.environment = environment;
    }

    @Override
    public void start() {
      String peer = environment.nodeName().equals("a") ? "b" : "a";
      environment
          .scheduler()
          .scheduleRepeating(
              9_990_000,
              () ->
                  environment
                      .transport()
                      .send(
                          peer,
                          new WorkerReport.InspectionProgress(environment.random().nextInt())));
    }

    @Override
    public void handleMessage(String sender, Message message) {
      receivedCounts.merge(environment.nodeName(), 1, Integer::sum);
    }

    @Override
    public boolean finishTurn() {
      return false;
    }
  }

  @Test
  void equalSeedsGiveEqualRuns() {
    long[] checksums =
        LongStream.of(1, 1, 2)
            .map(
                seed -> {
                  Simulation simulation = startPair(seed);
                  simulation.runFor(SECOND);
                  return simulation.getNetwork().getTrafficChecksum();
                })
            .toArray();

    assertThat(checksums[0]).isEqualTo(checksums[1]).isNotEqualTo(checksums[2]);
  }

  @Test
  void oneWayPartitionDropsOnlyOutgoingMessages() {
    Simulation simulation = startPair(1);
    simulation.getNetwork().partitionNodes(List.of("a"), true);
    simulation.runFor(SECOND);

    assertThat(receivedCounts).isEqualTo(Map.of("a", 100, "b", 0));
  }

  @Test
  void pauseDelaysMessagesAndCrashEndsTimers() {
    Simulation simulation = startPair(1);
    simulation.getNode("a").setPaused(true);
    simulation.runFor(SECOND);
    assertThat(receivedCounts).isEqualTo(Map.of("a", 0, "b", 0));

    simulation.getNode("b").crash();
    simulation.getNode("a").setPaused(false);
    simulation.runFor(SECOND);
    assertThat(receivedCounts).isEqualTo(Map.of("a", 100, "b", 0));
  }

  @Test
  void endOfAStallDoesNotEndAPause() {
    Simulation simulation = startPair(1);
    simulation.getNode("a").stallProcess(SECOND.toNanos() / 2);
    simulation.getNode("b").stallProcess(SECOND.toNanos() / 4);
    simulation.getNode("b").setPaused(true);
    simulation.runFor(SECOND);
    assertThat(receivedCounts).isEqualTo(Map.of("a", 0, "b", 0));

    simulation.getNode("b").setPaused(false);
    assertThat(receivedCounts).containsEntry("b", 51);
  }

  @Test
  void lostPacketDelaysItsConnectionUntilTheRetransmission() {
    Simulation simulation = new Simulation(1);
    LossyConnection connection = new LossyConnection(simulation);
    List<String> deliveries = new ArrayList<>();
    BiConsumer<String, Boolean> send =
        (name, isLost) ->
            connection.sendMessage(
                5_000_000,
                isLost,
                () -> deliveries.add(name + " at " + simulation.getNowNs() / 1_000_000));

    send.accept("lost", true);
    simulation.runFor(Duration.ofMillis(50));
    send.accept("following", false);
    simulation.runFor(Duration.ofMillis(950));
    send.accept("last", true);
    simulation.runFor(SECOND);

    assertThat(deliveries).containsExactly("lost at 65", "following at 65", "last at 1215");
  }

  @Test
  void powerLossKeepsSyncedBytesAndMayTearTheRestAtAnyByte() throws IOException {
    MemoryStorage storage = new MemoryStorage();
    StorageFile file = storage.open("log", Storage.AccessPattern.RANDOM);
    file.write(0, ByteBuffer.wrap(new byte[] {1, 1, 1}));
    file.sync();
    file.write(1, ByteBuffer.wrap(new byte[] {2, 2}));

    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 50; seed++) {
      byte[] content = new byte[3];
      storage
          .copyAfterPowerLoss(new SplittableRandom(seed))
          .open("log", Storage.AccessPattern.RANDOM)
          .read(0, ByteBuffer.wrap(content));
      outcomes.add(Arrays.toString(content));
    }

    assertThat(outcomes).containsExactly("[1, 1, 1]", "[1, 2, 1]", "[1, 2, 2]");
  }

  private Simulation startPair(long seed) {
    Simulation simulation = new Simulation(seed);
    simulation.addNode("a", Sender::new).start();
    simulation.addNode("b", Sender::new).start();
    return simulation;
  }
}

package io.bumpless.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bumpless.cli.HistoryDirectoryFactory;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.node.launch.ClusterSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 3, unit = TimeUnit.MINUTES)
@Tag("slow")
class SlowComponentHistoryTest {
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      replicas: 1
      substations:
        - {name: north, command_from: relay}
        - {name: island, command_from: follower}
      components:
        - {name: estimator, type: probe, version: "1", inputs: [north], wcet_us: 50, period_ticks: %d}
        - {name: relay, type: probe, version: "1", inputs: [north], delayed_inputs: [estimator], wcet_us: 50}
        - {name: follower, type: probe, version: "1", inputs: [island], delayed_inputs: [estimator], wcet_us: 50}
      """;
  private static final String[] SUBSTATIONS = {"north", "island"};
  private static final ClusterSize SIZE = new ClusterSize(1, 1, 2);

  @TempDir(factory = HistoryDirectoryFactory.class)
  private Path directory;

  @Test
  void replayReproducesCommandsAcrossChangesOfTheRate() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, SIZE)) {
      List<CycleResult> cycles = new ArrayList<>();
      for (int periodTicks : List.of(7, 3, 1, 4)) {
        cluster.runForJson("apply", writeNetwork(periodTicks), "--timeout=60");
        cycles.addAll(cluster.runCycles(16, SUBSTATIONS));
      }
      long lastTick = cycles.getLast().tick();
      String from = "--from=" + cycles.getFirst().tick();
      String recentFrom = "--from=" + (lastTick - 6);
      String to = "--to=" + lastTick;

      assertThat(countDifferences(cluster.runForJson("replay", from, to), "recomputed")).isZero();
      assertThat(countDifferences(cluster.runForJson("replay", "island", from, to), "recomputed"))
          .isZero();
      for (int periodTicks : List.of(4, 2, 1)) {
        JsonNode result =
            cluster.runForJson("replay", recentFrom, to, "--candidate", writeNetwork(periodTicks));
        assertThat(countDifferences(result, "candidate") == 0).isEqualTo(periodTicks == 4);
      }
    }
  }

  @Test
  void restoredConsumerStillHoldsItsValue() throws Exception {
    Path backup = directory.resolve("backup");
    JsonNode heldInput;
    try (InProcessCluster old = new InProcessCluster(directory.resolve("old"), SIZE)) {
      old.runForJson("apply", writeNetwork(4), "--timeout=60");
      InProcessCluster.waitUntil(
          () -> !explainHeldInput(old, SUBSTATIONS).get("origin_tick").isNull());
      // Without its input, the estimator has no further output.
      long heldTick = old.runCycles(6, "island").getLast().tick();
      heldInput = explainHeldInput(old, "island");
      InProcessCluster.waitUntil(
          () ->
              old.runForJson("status").findValues("cut_tick").stream()
                  .allMatch(tick -> tick.asLong() > heldTick));
      old.runForJson("backup", backup);
    }

    try (InProcessCluster restored = new InProcessCluster(directory.resolve("new"), SIZE)) {
      restored.runForJson("restore", backup, "--timeout=60");

      assertThat(heldInput.get("origin_tick").asLong() % 4).isZero();
      InProcessCluster.waitUntil(
          () -> !explainHeldInput(restored, "island").get("is_unknown").asBoolean());
      assertThat(explainHeldInput(restored, "island")).isEqualTo(heldInput);
    }
  }

  /** Runs a cycle of {@code substations}, and returns the follower's delayed input in it. */
  private static JsonNode explainHeldInput(InProcessCluster cluster, String... substations)
      throws Exception {
    long tick = cluster.runCycles(1, substations).getLast().tick();
    return cluster.runForJson("explain", "island", tick).at("/upstream/inputs/1");
  }

  private static long countDifferences(JsonNode result, String part) {
    assertThat(result.get(part).get("cycle_count").asLong()).isPositive();
    return result.get(part).get("differing_count").asLong();
  }

  private Path writeNetwork(int periodTicks) throws IOException {
    return Files.writeString(directory.resolve("network.yaml"), NETWORK.formatted(periodTicks));
  }
}

package io.bumpless.cli.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.node.launch.ClusterSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the cluster directory of a release for {@link ReleasedClusterTest}; docs/formats.md says
 * how to run it.
 */
public final class ReleaseFixture {
  static final ClusterSize SIZE = new ClusterSize(1, 3, 3);
  static final String[] SUBSTATIONS = {"north", "south"};

  /** More log entries than a manager writes between two snapshots. */
  private static final int ACTION_COUNT = 260;

  private static final long CUT_WAIT_MS = 13_000;
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      substations:
        - {name: north, command_from: counter}
        - {name: south, command_from: relay}
      components:
        - {name: counter, type: counter, artifact: counter.jar, version: "%1$d", inputs: [north], wcet_us: 50}
        - {name: filter, type: probe, version: "%1$d", inputs: [south], wcet_us: 50,
           params: {state_bytes: 512, writes_per_tick: 4, state_format: %1$d}}
        - {name: relay, type: probe, version: "1", inputs: [filter], delayed_inputs: [counter], wcet_us: 50}
      """;

  /**
   * What the release reported before it stopped at {@code stopUs}.
   *
   * @param savedCommand the counter's last command before both the import and the restore point
   * @param lastCommand the counter's last command of all
   * @param backupCommand the counter's last command before the backup, if the release has backups
   */
  record Expected(
      long stopUs,
      long firstTick,
      long importId,
      byte[] savedCommand,
      byte[] lastCommand,
      byte @Nullable [] backupCommand,
      JsonNode history,
      List<JsonNode> explanations) {}

  private ReleaseFixture() {}

  /** The only argument is a directory that holds the JAR of examples/counter. */
  public static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]);
    try (InProcessCluster cluster = new InProcessCluster(root.resolve("cluster"), SIZE)) {
      List<JsonNode> explanations = new ArrayList<>();
      cluster.runForJson("apply", writeNetwork(root, 1), "--id=first", "--timeout=60");
      long firstTick = cluster.runCycles(6, SUBSTATIONS).getFirst().tick();
      byte[] savedCommand = recordCycles(cluster, explanations);
      cluster.runForJson("state", "export", "counter", root.resolve("counter.state"));
      long importId =
          cluster.runForJson("state", "import", root.resolve("counter.state")).get("id").asLong();
      cluster.runForJson("apply", writeNetwork(root, 2), "--id=swap", "-m", "migrates the filter");
      recordCycles(cluster, explanations);
      for (int index = 0; index < ACTION_COUNT; index++) {
        cluster.runForJson("safeguard", "freeze", "--disable=" + (index % 2 == 1));
      }
      cluster.runForJson("apply", writeNetwork(root, 3), "--id=cancelled", "--hold");
      cluster.runCommand("cancel", "cancelled");
      cluster.runForJson("apply", writeNetwork(root, 3), "--id=reverted");
      cluster.runForJson("revert", "reverted", "--id=revert");
      Thread.sleep(CUT_WAIT_MS);
      byte[] backupCommand = cluster.listAcceptedCycles("north").getLast().command().payload();
      cluster.runForJson("backup", root.resolve("backup"));
      byte[] lastCommand = recordCycles(cluster, explanations);
      new JsonMapper()
          .writeValue(
              root.resolve("expected.json").toFile(),
              new Expected(
                  System.currentTimeMillis() * 1000,
                  firstTick,
                  importId,
                  savedCommand,
                  lastCommand,
                  backupCommand,
                  cluster.runForJson("history"),
                  explanations));
    }
  }

  static Path writeNetwork(Path root, int version) throws IOException {
    return Files.writeString(root.resolve("network.yaml"), NETWORK.formatted(version));
  }

  /** Runs and explains some cycles, and returns the counter's last command. */
  private static byte[] recordCycles(InProcessCluster cluster, List<JsonNode> explanations)
      throws Exception {
    for (CycleResult cycle : cluster.runCycles(6, SUBSTATIONS)) {
      explanations.add(cluster.runForJson("explain", cycle.substation(), cycle.tick()));
    }
    // Meanwhile, the counter's last inputs get their results.
    cluster.runCycles(5, "south");
    return cluster.listAcceptedCycles("north").getLast().command().payload();
  }
}

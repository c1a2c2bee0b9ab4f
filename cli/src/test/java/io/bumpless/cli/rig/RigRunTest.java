package io.bumpless.cli.rig;

import static io.bumpless.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bumpless.cli.CommandResult;
import io.bumpless.node.launch.LocalCluster;
import io.bumpless.rig.history.HistoryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs clusters of real processes. It asserts safety only, because timing depends on the machine.
 */
@Tag("slow")
class RigRunTest {
  private static final String NETWORK =
      """
      rate_hz: 20
      deadline_ms: 2000
      input_wait_ms: 500
      replicas: 2
      substations: [{name: a, command_from: relay}, {name: b, command_from: relay}]
      components:
        - {name: estimator, type: probe, version: 1, inputs: [a, b], delayed_inputs: [relay], wcet_us: 500}
        - {name: relay, type: probe, version: 1, inputs: [estimator], wcet_us: 500}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @BeforeEach
  void writeNetworks() throws IOException {
    Files.writeString(directory.resolve("initial.yaml"), NETWORK);
    Files.writeString(directory.resolve("swap.yaml"), NETWORK.replace("version: 1", "version: 2"));
    Files.writeString(directory.resolve("loop.yaml"), NETWORK.replace("[a, b]", "[a, b, relay]"));
  }

  @Test
  void everyFaultLeavesHistorySafeAndNoProcessBehind() throws IOException {
    Path scenario =
        writeScenario(
            """
            warmup_s: 3
            duration_s: 14
            feeds: [{substations: [b], jitter_ms: 10, drop_percent: 5, duplicate_percent: 20}]
            events:
              - {at_s: 0, apply: loop.yaml, id: loop, expect: [refused]}
              - {at_s: 0, apply: swap.yaml, id: swap, expect: [applied, rolled_back]}
              - {at_s: 0.5, fault: partition, nodes: [manager-leader, gateway-0], for_s: 3}
              - {at_s: 1, fault: wipe, nodes: [worker-0], for_s: 1}
              - {at_s: 4, fault: slow_link, nodes: [worker-1], delay_ms: 30, mbit_s: 2, for_s: 2}
              - {at_s: 5, fault: clock_skew, nodes: [gateway-1], offset_ms: 2000, for_s: 2}
              - {at_s: 7, fault: stale_disk, nodes: [gateway-2], for_s: 1}
              - {at_s: 9, fault: kill, nodes: [manager-leader], for_s: 1}
              - {at_s: 12, fault: pause, nodes: [worker-2]}
              - {at_s: 10, fault: stall, nodes: [gateway-*, worker-2], scale: 2}
            """);
    Path output = directory.resolve("history");

    assertSafe(runCommand("rig", "run", scenario, "--output", output, "--json"));

    assertThat(new HistoryDirectory(output).readHistory().faults()).hasSize(8);
    assertThat(output.resolve("timing.md"))
        .content()
        .contains("| Sealed ", "| Steps of stage 1 ", "median cycles", " gateways ");
    assertThat(output.toFile().list())
        .contains("report.html", "logs")
        .noneMatch(name -> name.startsWith("cluster-"));
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  @Test
  void connectionPerSubstationRecordsEveryCycleThroughAChange() throws IOException {
    Path scenario =
        writeScenario(
            """
            cluster: {managers: 1, gateways: 1, workers: 2}
            warmup_s: 1
            duration_s: 3
            events: [{at_s: 0, apply: swap.yaml, id: swap}]
            """);
    Path output = directory.resolve("history");

    JsonNode verdict =
        assertSafe(
            runCommand(
                "rig", "run", scenario, "--connection-per-substation", "-o", output, "--json"));

    assertThat(verdict.at("/measured_run/cycles").asInt()).isEqualTo(120);
  }

  @Test
  void shardsOnAttachedClusterMergeIntoOneSafeHistory() throws Exception {
    Path scenario =
        writeScenario(
            "warmup_s: 1\nduration_s: 3\nevents: [{at_s: 0, apply: swap.yaml, id: swap}]");
    Path cluster = directory.resolve("cluster");
    try {
      runCommand(
              "cluster", "start", "-c", cluster, "--managers", 1, "--gateways", 1, "--workers", 2)
          .assertExitCode(0);
      FutureTask<CommandResult> firstShard = new FutureTask<>(() -> runShard(scenario, cluster, 0));
      Thread.ofPlatform().start(firstShard);
      runShard(scenario, cluster, 1).assertExitCode(0);
      firstShard.get().assertExitCode(0);

      assertThat(
              runCommand(
                      "rig", "run", scenario, "--attach", cluster, "-o", directory.resolve("again"))
                  .assertExitCode(2)
                  .stderr())
          .contains("has received changes");
    } finally {
      runCommand("cluster", "stop", "-c", cluster);
    }

    assertThat(new LocalCluster(cluster).findProcesses()).isEmpty();
    JsonNode verdict =
        assertSafe(
            runCommand(
                "rig",
                "verify",
                scenario,
                directory.resolve("merged"),
                "--json",
                "--merge",
                directory.resolve("shard-0"),
                directory.resolve("shard-1"),
                "--traces",
                cluster));
    assertThat(directory.resolve("merged/timing.md"))
        .content()
        .contains("median cycles", "2 workers", "| swap ");
    assertThat(verdict.at("/measured_run/cycles").asInt()).isEqualTo(120);
  }

  private CommandResult runShard(Path scenario, Path cluster, int index) {
    return runCommand(
        "rig",
        "run",
        scenario,
        "--attach",
        cluster,
        "--shard-count",
        2,
        "--shard-index",
        index,
        "-o",
        directory.resolve("shard-" + index));
  }

  private Path writeScenario(String keys) throws IOException {
    return Files.writeString(directory.resolve("scenario.yaml"), "network: initial.yaml\n" + keys);
  }

  private static JsonNode assertSafe(CommandResult result) throws IOException {
    JsonNode verdict = new ObjectMapper().readTree(result.stdout());
    assertThat(verdict.path("outcome").asText()).as("%s", result).isIn("pass", "too_slow");
    assertThat(verdict.at("/measured_run/delayed_links").asInt())
        .as("ticks with an output")
        .isPositive();
    return verdict;
  }
}

package io.bumpless.cli.history;

import static io.bumpless.cli.InProcessCluster.createPayload;
import static io.bumpless.cli.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bumpless.cli.HistoryDirectoryFactory;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.node.launch.ClusterSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Asks about the past of two regions that went through a swap and a revert with a state reset. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
@Tag("slow")
class ExplainAndReplayTest {
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      replicas: 1
      substations:
        - {name: north, command_from: relay}
        - {name: south, command_from: filter}
        - {name: island, command_from: follower}
      components:
        - {name: filter, type: probe, version: "1", inputs: [south], delayed_inputs: [filter], wcet_us: 50,
           params: {state_bytes: 1500000, writes_per_tick: 8}}
        - {name: relay, type: probe, version: "%s", inputs: [north, filter], wcet_us: 50, params: {fault: %s}}
        - {name: follower, type: probe, version: "1", inputs: [island], delayed_inputs: [filter], wcet_us: 50}
      """;
  private static final String[] SUBSTATIONS = {"north", "south", "island"};

  @TempDir(factory = HistoryDirectoryFactory.class)
  static Path directory;

  private static InProcessCluster cluster;
  private static List<CycleResult> swappedCycles;
  private static long firstTick;
  private static long lastTick;

  @BeforeAll
  static void recordHistory() throws Exception {
    cluster = new InProcessCluster(directory, new ClusterSize(1, 1, 2));
    cluster
        .runCommand("apply", writeNetwork("1", "none"), "--id=first", "--timeout=60")
        .assertExitCode(0);
    firstTick = cluster.runCycles(9, SUBSTATIONS).getFirst().tick();
    cluster.runCommand("apply", writeNetwork("2", "none"), "--id=swap").assertExitCode(0);
    cluster.runCycles(3, SUBSTATIONS);
    swappedCycles = cluster.runCycles(9, SUBSTATIONS);
    cluster.runCommand("revert", "swap", "--reset-state").assertExitCode(0);
    cluster.runCycles(3, SUBSTATIONS);
    lastTick = cluster.runCycles(9, SUBSTATIONS).getLast().tick();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void explainShowsPayloadsAndTheVersionsOfThatTick() throws IOException {
    CycleResult cycle =
        swappedCycles.stream()
            .filter(each -> each.substation().equals("north"))
            .findFirst()
            .orElseThrow();

    JsonNode explanation = cluster.runForJson("explain", "north", cycle.tick());

    assertThat(explanation.get("command_hex").asText())
        .isEqualTo(HexFormat.of().formatHex(cycle.command().payload()));
    assertThat(explanation.at("/upstream/components").findValuesAsText("version"))
        .containsExactly("2", "1");
    assertThat(explanation.at("/upstream/components").findValuesAsText("change_id"))
        .containsExactly("swap", "first");
    assertThat(explanation.at("/upstream/components").findValuesAsText("payload_hex"))
        .hasSize(2)
        .doesNotHaveDuplicates()
        .startsWith(explanation.get("command_hex").asText());
    assertThat(explanation.at("/upstream/inputs").findValuesAsText("source"))
        .containsExactly("north", "south", "filter");
    assertThat(explanation.at("/upstream/inputs/0/payload_hex").asText())
        .isEqualTo(HexFormat.of().formatHex(createPayload("north", cycle.tick())));
    assertThat(
            cluster
                .runCommand("explain", "north", Instant.ofEpochMilli(cycle.tick() * 100 + 99))
                .assertExitCode(0)
                .stdout())
        .contains("north at tick " + cycle.tick())
        .containsPattern("relay +probe +2 +swap +built in");
  }

  @Test
  void explainTimingShowsTheCriticalPathBesideTheAdmittedOne() throws Exception {
    long tick =
        swappedCycles.stream()
            .filter(cycle -> cycle.substation().equals("north") && cycle.command() != null)
            .toList()
            .getLast()
            .tick();

    assertThat(cluster.runCommand("explain", "--timing", "north", tick).assertExitCode(0).stdout())
        .contains(
            "north at tick " + tick + " was ",
            "It waited longest for ",
            "The clock error is at most")
        .doesNotContain("incomplete")
        .containsPattern("\ndecision +gateway-0( +-?[0-9.]+ m?s){3}\n")
        .containsPattern("\nsteps +worker-[01]( +-?[0-9.]+ m?s){3}\n");
    assertThat(cluster.runCommand("explain", "--timing", "north", 5).assertExitCode(1).stderr())
        .contains("no gateway's trace");
    assertThat(cluster.runCommand("explain", "--timing", "west", tick).assertExitCode(1).stderr())
        .contains("no substation west");
    waitUntil(() -> cluster.runCommand("status").stdout().contains("\nvote_sync "));
  }

  @Test
  void replayReproducesEveryCommandAcrossChanges() throws IOException {
    JsonNode result = cluster.runForJson("replay", "--from", firstTick, "--to", lastTick);

    assertThat(result.at("/recomputed/cycle_count").asLong())
        .isEqualTo(3 * (lastTick - firstTick + 1));
    assertThat(result.at("/recomputed/differing_count").asLong(-1)).isZero();
  }

  @Test
  void replayOfOneRegionStartsFromSnapshots() throws Exception {
    for (String substation : List.of("north", "island")) {
      waitUntil(
          () -> {
            List<CycleResult> cycles = cluster.runCycles(9, SUBSTATIONS);
            return cluster
                .runCommand(
                    "replay",
                    substation,
                    "--from",
                    cycles.getFirst().tick(),
                    "--to",
                    cycles.getLast().tick())
                .assertExitCode(0)
                .stderr()
                .contains("starts from snapshots");
          });
    }
  }

  @Test
  void candidateDiffersOnlyDownstreamOfItsEdit() throws IOException {
    String from = "--from=" + swappedCycles.getFirst().tick();
    String to = "--to=" + swappedCycles.getLast().tick();

    JsonNode same =
        cluster.runForJson("replay", from, to, "--candidate", writeNetwork("2", "none"));
    JsonNode throwing =
        cluster.runForJson("replay", from, to, "--candidate", writeNetwork("2", "throw"));

    assertThat(same.at("/candidate/differing_count").asLong(-1)).isZero();
    assertThat(throwing.at("/candidate/first_differences").findValuesAsText("substation"))
        .containsOnly("north");
    assertThat(throwing.at("/candidate/first_differences").findValuesAsText("computed"))
        .containsOnly("failed");
  }

  @Test
  void candidateForOneSubstationFollowsDelayedInputsThatItChanges() throws IOException {
    Path candidate = writeNetwork("2", "none");
    Files.writeString(
        candidate, Files.readString(candidate).replace("writes_per_tick: 8", "writes_per_tick: 9"));

    JsonNode result =
        cluster.runForJson(
            "replay",
            "island",
            "--from",
            swappedCycles.getFirst().tick(),
            "--to",
            lastTick,
            "--candidate",
            candidate);

    assertThat(result.at("/recomputed/differing_count").asLong(-1)).isZero();
    assertThat(result.at("/candidate/differing_count").asLong()).isPositive();
  }

  @Test
  void refusesRangesThatItCannotReplay() {
    assertThat(cluster.runCommand("replay", "--from=yesterday").assertExitCode(2).stderr())
        .contains("neither a tick number nor a time");
    assertThat(
            cluster
                .runCommand("replay", "--from", lastTick, "--to", firstTick)
                .assertExitCode(2)
                .stderr())
        .contains("is before");
    assertThat(cluster.runCommand("replay", "west", "--from", firstTick).assertExitCode(2).stderr())
        .contains("no substation west");
    assertThat(cluster.runCommand("replay", "--from=5").assertExitCode(1).stderr())
        .contains("no substation in that range");
    assertThat(
            cluster.runCommand("replay", "--from", lastTick + 1_000_000).assertExitCode(1).stderr())
        .contains("the tick is unfinished");
  }

  private static Path writeNetwork(String version, String fault) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "network", ".yaml"), NETWORK.formatted(version, fault));
  }
}

package io.bumpless.cli;

import static io.bumpless.cli.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.bumpless.node.launch.ClusterSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/pilot as docs/pilot.md describes it, with deadlines that a busy machine meets. */
@Tag("slow")
@Timeout(900)
class PilotTest {
  private static final Path EXAMPLE = Path.of("../examples/pilot");

  /** Names a Python interpreter that has power-grid-model. */
  private static final String MODEL_PYTHON_VARIABLE = "BUMPLESS_MODEL_PYTHON";

  private static final int STATION_COUNT = 118;

  @TempDir private Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private InProcessCluster cluster;
  private ExternalProgram stations;
  private ExternalProgram historian;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void tripsOnceWhileTheEstimatorIsSwappedAndABridgeIsKilled() throws Exception {
    startPilot();
    ExternalProgram activeBridge = startBridge("first", "active_count");
    ExternalProgram standbyBridge = startBridge("second", "online_count");
    waitForOutput("scheme", "normal");

    // The angle between the source and the load is 20 degrees.
    var swap =
        CompletableFuture.supplyAsync(
            () -> cluster.runCommand("apply", directory.resolve("upgrade.json")));
    sendSignal("angle-limit", "15");
    activeBridge.close();
    swap.join().assertExitCode(ExitCode.SUCCESS);
    waitUntil(() -> stations.readLines().contains("bus 118: trip coil written"));

    stations.writeLine("15 0.5");
    waitUntil(() -> stations.readLines().contains("bus 15: trip coil written"));
    stations.writeLine("15 1.0");
    waitForOutput("under-voltage-15", "normal");
    waitForOutput("breaker-15", "open");
    sendSignal("reset-15");
    waitForOutput("breaker-15", "none");
    waitUntil(() -> listOutputs("estimator").getLast().get("epoch").asLong() == 2);
    waitForReport(standbyBridge, "active_count");

    assertThat(stations.readLines().stream().skip(1))
        .containsExactly("bus 118: trip coil written", "bus 15: trip coil written");
    assertThat(
            listOutputs("estimator").stream()
                .map(output -> output.get("epoch").asLong())
                .distinct())
        .containsExactly(1L, 2L);
    assertThat(listOutputs("estimator").getLast().get("description").asText())
        .contains(" of 118 phasors good");
  }

  @Test
  void pythonModelMakesTheSchemeTrip() throws Exception {
    String python = System.getenv(MODEL_PYTHON_VARIABLE);
    assumeTrue(python != null, MODEL_PYTHON_VARIABLE + " is not set; see .ci/run");
    startPilot();
    startBridge("only", "active_count");
    sendSignal("angle-limit", "25");
    waitForOutput("scheme", "normal");

    ExternalProgram model =
        addResource(
            new ExternalProgram(
                directory, python, EXAMPLE.resolve("outage_model.py"), getClusterOption()));
    waitUntil(() -> !model.readLines().isEmpty());
    waitUntil(() -> stations.readLines().contains("bus 118: trip coil written"));

    assertThat(model.readJsonLines().getFirst().get("outage_angle_deg").asDouble())
        .isBetween(7.4, 7.7);
    assertThat(cluster.runCommand("signal", "history", "outage-angle").stdout())
        .containsPattern("model +outage-angle +7.5\\d+ +applied at .* from the estimate of tick");
  }

  private void startPilot() throws Exception {
    assumeTrue(
        Files.exists(Path.of("/usr/lib/python3/dist-packages/pymodbus"))
            || System.getenv("CI") != null,
        "python3-pymodbus is not installed");
    stations =
        addResource(
            new ExternalProgram(
                directory, EXAMPLE.resolve("mock_stations.py").toString(), "--port=0"));
    waitUntil(() -> !stations.readLines().isEmpty());
    try (var generator =
        new ExternalProgram(
            directory,
            EXAMPLE.resolve("generate.py").toString(),
            directory,
            "--scheme-jar=" + buildScheme(),
            "--port=" + stations.readLines().getFirst().replace("listening on port ", ""),
            "--rate-hz=2",
            "--deadline-ms=4000",
            "--poll-ms=1000",
            "--timeout-ms=8000")) {
      assertThat(generator.waitForExit()).as("%s", generator.readErrors()).isZero();
    }
    var size = new ClusterSize(1, 3, 3);
    cluster = addResource(new InProcessCluster(directory.resolve("cluster"), size));
    cluster.applyNetwork(directory.resolve("network.json"));
    cluster.runCommand("credential", "issue", "dispatcher", "desk").assertExitCode(0);
    cluster.runCommand("credential", "issue", "dispatcher", "model").assertExitCode(0);
    cluster.runCommand("credential", "issue", "viewer", "historian").assertExitCode(0);
    historian =
        startCommand(
            "subscribe",
            "estimator",
            "scheme",
            "under-voltage-15",
            "breaker-15",
            "--user=historian");
  }

  private Path buildScheme() {
    String classes = directory.resolve("classes").toString();
    Path jar = directory.resolve("angle-scheme.jar");
    runTool(
        "javac",
        "-proc:none",
        "-cp",
        System.getProperty("java.class.path"),
        "-d",
        classes,
        EXAMPLE + "/src/com/example/AngleSchemeType.java");
    runTool(
        "jar", "--create", "--file=" + jar, "-C", classes, ".", "-C", EXAMPLE + "/resources", ".");
    return jar;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  private ExternalProgram startBridge(String name, String countKey) throws Exception {
    ExternalProgram bridge =
        startCommand("bridge", directory.resolve("points.json"), "--name=" + name);
    waitForReport(bridge, countKey);
    return bridge;
  }

  /** Waits for a new report of {@code bridge} in which {@code countKey} counts every station. */
  private static void waitForReport(ExternalProgram bridge, String countKey) throws Exception {
    int oldCount = bridge.readLines().size();
    waitUntil(
        () ->
            bridge.readJsonLines().stream()
                .skip(oldCount)
                .anyMatch(report -> report.get(countKey).asInt() == STATION_COUNT));
  }

  /** Waits until the historian gets an output with {@code description}. */
  private void waitForOutput(String component, String description) throws Exception {
    int oldCount = listOutputs(component).size();
    waitUntil(
        () ->
            listOutputs(component).stream()
                .skip(oldCount)
                .anyMatch(output -> output.get("description").asText().equals(description)));
  }

  private List<JsonNode> listOutputs(String component) throws IOException {
    return historian.readJsonLines().stream()
        .filter(event -> event.get("component").asText().equals(component) && event.has("tick"))
        .toList();
  }

  private void sendSignal(String... arguments) {
    Stream<String> command =
        Stream.of("signal", "send", "--user=desk", "--within=1m", "--timeout=90");
    cluster
        .runCommand(Stream.concat(command, Stream.of(arguments)).toArray())
        .assertExitCode(ExitCode.SUCCESS);
  }

  private ExternalProgram startCommand(Object... arguments) throws IOException {
    Object[] all =
        Stream.concat(Stream.of(arguments), Stream.of("--json", getClusterOption())).toArray();
    return addResource(ExternalProgram.startCommand(directory, all));
  }

  private String getClusterOption() {
    return "--cluster=" + cluster.getDirectory().path();
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }
}

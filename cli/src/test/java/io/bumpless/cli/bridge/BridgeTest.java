package io.bumpless.cli.bridge;

import static io.bumpless.cli.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bumpless.bridge.Bridge;
import io.bumpless.bridge.BridgeReport;
import io.bumpless.bridge.points.PointListReader;
import io.bumpless.cli.CommandResult;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs examples/bridge on a real cluster, with its pymodbus station. */
@Tag("slow")
@Timeout(180)
class BridgeTest {
  private static final Path EXAMPLE = Path.of("../examples/bridge");

  @TempDir private Path directory;

  private final List<AutoCloseable> resources = new ArrayList<>();
  private InProcessCluster cluster;
  private Process station;
  private String port;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoBridgesWriteATripOnce(boolean isActiveOneStopped) throws Exception {
    startExample();
    Bridge first = startBridge("first", "", "");
    waitUntil(() -> first.createReport().activeCount() == 1);
    Bridge second = startBridge("second", "", "");
    waitUntil(() -> second.createReport().equals(new BridgeReport(1, 1, 0, List.of())));

    if (isActiveOneStopped) {
      first.close();
    }
    setVoltage(10_000);
    assertThat(station.inputReader().readLine()).isEqualTo("trip coil written");

    first.close();
    waitUntil(() -> second.createReport().activeCount() == 1);
    // Beyond the time for which the second bridge waits for the feedback of the first.
    Thread.sleep(Duration.ofSeconds(5));
    station.getOutputStream().close();
    assertThat(station.inputReader().lines()).isEmpty();
  }

  @Test
  void statusShowsAStuckBreakerAWrongAddressAndAnUnprotectedBreaker() throws Exception {
    startExample("--stuck");
    try (Bridge wrong = startBridge("north", "address: 1, type", "address: 30002, type")) {
      waitUntilStatusShows("feeder reports: north: measurement voltage: Modbus exception 2");
      waitUntilStatusShows("the breaker is unprotected, because stage has no good measurement");
      assertThat(wrong.createReport().problems()).hasSize(1);
    }

    startBridge("south", "", "");
    waitUntil(
        () -> cluster.runForJson("status").get("problems").toString().matches("(?!.*_alarm).*"));
    setVoltage(10_000);
    waitUntilStatusShows(
        "south: command trip: it was written, but after 1200 ms its feedback is 1.0");
  }

  @Test
  void wrongPointListEndsTheCommandBeforeItConnects() throws IOException {
    CommandResult.runCommand("bridge", EXAMPLE.resolve("points.yaml"), "--check").assertExitCode(0);
    Path points = copyExample("points.yaml", "write: 1", "write: 7");

    assertThat(CommandResult.runCommand("bridge", points).assertExitCode(2).stderr())
        .contains("points.yaml:14: stations[feeder].commands[trip].write: ");
  }

  private void startExample(String... stationOptions) throws IOException {
    assumeTrue(
        Files.exists(Path.of("/usr/lib/python3/dist-packages/pymodbus"))
            || System.getenv("CI") != null,
        "python3-pymodbus is not installed");
    List<String> command =
        new ArrayList<>(List.of(EXAMPLE.resolve("mock_station.py").toString(), "--port=0"));
    command.addAll(List.of(stationOptions));
    station = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    resources.add(station::destroyForcibly);
    port = station.inputReader().readLine().replace("listening on port ", "");
    cluster = new InProcessCluster(directory.resolve("cluster"), new ClusterSize(1, 1, 1));
    resources.add(cluster);
    Path network =
        copyExample(
            "network.yaml",
            "rate_hz: 20\ndeadline_ms: 100\ninput_wait_ms: 40\nreplicas: 3",
            "rate_hz: 10\ndeadline_ms: 2000\ninput_wait_ms: 90\nreplicas: 1");
    cluster.applyNetwork(network);
  }

  private Bridge startBridge(String name, String original, String replacement) throws IOException {
    Path file = copyExample("points.yaml", original, replacement);
    Files.writeString(
        file, Files.readString(file).replace("5020", port).replace("rate_hz: 20", "rate_hz: 10"));
    ClusterDirectory clusterDirectory = cluster.getDirectory();
    Bridge bridge =
        new Bridge(
            name,
            PointListReader.readFile(file),
            (timing, listener) ->
                SubstationClient.connect(
                    clusterDirectory.readCluster(),
                    clusterDirectory.readCredential(ClusterDirectory.CONCENTRATOR),
                    new SubstationOptions(List.of("gateway-0"), timing),
                    listener));
    resources.add(bridge);
    return bridge;
  }

  private Path copyExample(String name, String original, String replacement) throws IOException {
    String text = Files.readString(EXAMPLE.resolve(name));
    assertThat(text).contains(original);
    return Files.writeString(directory.resolve(name), text.replace(original, replacement));
  }

  private void setVoltage(int volts) throws IOException {
    station.outputWriter().append(volts + "\n").flush();
  }

  private void waitUntilStatusShows(String text) throws Exception {
    waitUntil(() -> cluster.runCommand("status").stdout().contains(text));
  }
}

package io.bumpless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bumpless.model.NodeRole;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Python client against one process per node, and compares it with the result log. */
@Timeout(240)
@Tag("slow")
class PythonClientTest {
  private static final int PERIOD_MS = 50;
  private static final int TICK_COUNT = 60;
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String NETWORK =
      """
      rate_hz: 20
      deadline_ms: 100
      input_wait_ms: 40
      replicas: 1
      substations:
        - {name: sub-1, command_from: dispatcher}
      components:
        - {name: dispatcher, type: probe, version: "1", inputs: [sub-1], wcet_us: 100}
      """;

  @TempDir Path temporaryDirectory;

  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroyForcibly);
    if (Files.exists(getClusterDirectory().getClusterFile())) {
      runCommand("cluster", "stop");
    }
  }

  @Test
  void passesItsUnitTests() throws Exception {
    assertSuccess(startPython(List.of("-m", "unittest")));
  }

  @Test
  void receivesTheAnswersAndCommandsThatGatewaysLog() throws Exception {
    startCluster();
    assertSuccess(startClient(TICK_COUNT));
    List<JsonNode> results = readResults();

    assertThat(results)
        .hasSize(TICK_COUNT)
        .allMatch(result -> result.get("conflict_count").asInt() == 0);
    List<JsonNode> accepted = results.stream().filter(PythonClientTest::isAccepted).toList();
    assertThat(accepted).isNotEmpty().allMatch(result -> result.hasNonNull("command"));
    checkExplanation(accepted.getFirst());
    checkExplanation(accepted.getLast());
  }

  @Test
  void adoptsARotatedCertificateAndRefusesARevokedGateway() throws Exception {
    startCluster();
    startClient(100 * TICK_COUNT);
    waitForAcceptedInput(Duration.ZERO);

    runCommand("credential", "rotate", "sub-1");
    runCommand("credential", "revoke", "sub-1", "--keep-current");
    // By then, the gateways have closed the old certificate's connections.
    waitForAcceptedInput(Duration.ofSeconds(4));

    runCommand("credential", "revoke", "gateway-0");
    InProcessCluster.waitUntil(
        () ->
            Files.readString(getErrorFile())
                .contains("certificate verify failed: certificate revoked"));

    Files.delete(
        getClusterDirectory().getCredentialDirectory("sub-1").resolveSibling("revocations.pem"));
    InProcessCluster.waitUntil(
        () -> {
          String errors = Files.readString(getErrorFile());
          return errors.lastIndexOf("is revoked") > errors.lastIndexOf("certificate revoked");
        });
  }

  @Test
  void followsAddedReplacedAndRemovedGatewaysAlsoAfterARestart() throws Exception {
    startCluster();
    List<String> arguments = createClientArguments(100 * TICK_COUNT, copyCredential());
    Process client = startPython(arguments);
    waitForAcceptedInput(Duration.ZERO);

    runCommand("node", "add", "gateway", "added");
    runCommand("node", "start", "added");
    runCommand("node", "remove", "gateway-0", "--timeout=120");
    runCommand("node", "stop", "gateway-0");
    stopWhenSafe("gateway-1");
    String newHost = getClusterDirectory().readCluster().getMember("gateway-1").host() + "0";
    runCommand("node", "replace", "gateway-1", "--host=" + newHost);
    runCommand("node", "start", "gateway-1");
    stopWhenSafe("gateway-2");
    waitForAcceptedInput(Duration.ZERO);

    client.destroyForcibly().waitFor();
    startPython(arguments);
    waitForAcceptedInput(Duration.ZERO);
  }

  @Test
  void closesItsConnectionsOnceAGatewayPassesOnARevocation() throws Exception {
    startCluster();
    startPython(createClientArguments(100 * TICK_COUNT, copyCredential()));
    waitForAcceptedInput(Duration.ZERO);

    runCommand("credential", "revoke", "gateway-0");

    InProcessCluster.waitUntil(() -> Files.readString(getErrorFile()).contains("is revoked"));
    waitForAcceptedInput(Duration.ZERO);
  }

  @Test
  void keepsItsCredentialIfGatewaysRefuseTheNewFiles() throws Exception {
    startCluster();
    ClusterDirectory foreign =
        InProcessCluster.createDirectory(
            temporaryDirectory.resolve("foreign"), new ClusterSize(1, 1, 1));
    startClient(100 * TICK_COUNT);
    waitForAcceptedInput(Duration.ZERO);

    Files.copy(
        foreign.getCredentialDirectory(ClusterDirectory.CONCENTRATOR).resolve("authority.pem"),
        getClusterDirectory().getCredentialDirectory("sub-1").resolve("authority.pem"),
        StandardCopyOption.REPLACE_EXISTING);

    InProcessCluster.waitUntil(() -> Files.readString(getErrorFile()).contains("do not work with"));
    // By then, a client that adopts the files has closed all its connections.
    waitForAcceptedInput(Duration.ofSeconds(4));
  }

  @Test
  void keepsItsCredentialIfTheNewOneNamesAnotherSubstation() throws Exception {
    startCluster();
    runCommand("credential", "issue", "substation", "sub-2");
    startClient(100 * TICK_COUNT);
    waitForAcceptedInput(Duration.ZERO);

    for (String name : List.of("key.pem", "certificate.pem")) {
      Files.copy(
          getClusterDirectory().getCredentialDirectory("sub-2").resolve(name),
          getClusterDirectory().getCredentialDirectory("sub-1").resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }

    InProcessCluster.waitUntil(
        () -> Files.readString(getErrorFile()).contains("does not authorize"));
    waitForAcceptedInput(Duration.ofSeconds(4));
  }

  private void startCluster() throws IOException {
    Path network = Files.writeString(temporaryDirectory.resolve("network.yaml"), NETWORK);
    runCommand("cluster", "start", "--managers=1", "--gateways=3", "--workers=1");
    runCommand("apply", network.toString());
    runCommand("credential", "issue", "substation", "sub-1");
  }

  /** Waits for an accepted input whose tick starts more than {@code delay} from now. */
  private void waitForAcceptedInput(Duration delay) throws Exception {
    long tick = (System.currentTimeMillis() + delay.toMillis()) / PERIOD_MS;
    InProcessCluster.waitUntil(
        () ->
            readResults().stream()
                .anyMatch(result -> isAccepted(result) && result.get("tick").asLong() > tick));
  }

  private static boolean isAccepted(JsonNode result) {
    return result.get("answer").asText().equals("accepted");
  }

  private void checkExplanation(JsonNode result) throws IOException {
    long tick = result.get("tick").asLong();
    CRC32 expectedCrc = new CRC32();
    expectedCrc.update(
        ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(0, tick));

    JsonNode explanation =
        JSON.readTree(runCommand("explain", "sub-1", Long.toString(tick), "--json"));

    assertThat(explanation.at("/input/crc").asLong()).isEqualTo(expectedCrc.getValue());
    assertThat(explanation.get("command_hex")).isEqualTo(result.at("/command/payload"));
    assertThat(explanation.at("/change/epoch")).isEqualTo(result.at("/command/epoch"));
  }

  private void stopWhenSafe(String node) throws Exception {
    String clusterOption = "--cluster=" + getClusterDirectory().path();
    InProcessCluster.waitUntil(
        () ->
            CommandResult.runCommand("node", "safe-to-stop", node, clusterOption).exitCode()
                == ExitCode.SUCCESS);
    runCommand("node", "stop", node);
  }

  /** Returns a credential directory that no command updates, as on a substation's machine. */
  private Path copyCredential() throws IOException {
    Path copy = Files.createDirectories(temporaryDirectory.resolve("substation/sub-1"));
    for (String name : List.of("authority.pem", "certificate.pem", "key.pem")) {
      Files.copy(
          getClusterDirectory().getCredentialDirectory("sub-1").resolve(name), copy.resolve(name));
    }
    return copy;
  }

  private Process startClient(int tickCount) throws IOException {
    return startPython(
        createClientArguments(tickCount, getClusterDirectory().getCredentialDirectory("sub-1")));
  }

  private List<String> createClientArguments(int tickCount, Path credentialDirectory)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("send_inputs.py", "--ticks=" + tickCount, "sub-1"));
    arguments.add(credentialDirectory.toString());
    for (Member gateway : getClusterDirectory().readCluster().getMembers(NodeRole.GATEWAY)) {
      arguments.add(gateway.name() + "=" + gateway.host() + ":" + gateway.port());
    }
    return arguments;
  }

  private Process startPython(List<String> arguments) throws IOException {
    Process process =
        new ProcessBuilder(Stream.concat(Stream.of("python3"), arguments.stream()).toList())
            .directory(new File("../clients/python"))
            .redirectOutput(getOutputFile().toFile())
            .redirectError(getErrorFile().toFile())
            .start();
    processes.add(process);
    return process;
  }

  private void assertSuccess(Process process) throws IOException, InterruptedException {
    boolean isSuccess = process.waitFor(60, TimeUnit.SECONDS) && process.exitValue() == 0;
    assertThat(isSuccess).as("%s", Files.readString(getErrorFile())).isTrue();
  }

  /** Reads the complete lines that the client has printed. */
  private List<JsonNode> readResults() throws IOException {
    String output = Files.readString(getOutputFile());
    return JSON.readerFor(JsonNode.class)
        .<JsonNode>readValues(output.substring(0, output.lastIndexOf('\n') + 1))
        .readAll();
  }

  private String runCommand(String... arguments) {
    Stream<String> clusterOption = Stream.of("--cluster=" + getClusterDirectory().path());
    return CommandResult.runCommand(Stream.concat(Stream.of(arguments), clusterOption).toArray())
        .assertExitCode(ExitCode.SUCCESS)
        .stdout();
  }

  private Path getOutputFile() {
    return temporaryDirectory.resolve("results.jsonl");
  }

  private Path getErrorFile() {
    return temporaryDirectory.resolve("errors.txt");
  }

  private ClusterDirectory getClusterDirectory() {
    return new ClusterDirectory(temporaryDirectory.resolve("cluster"));
  }
}

package io.bumpless.cli.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.ExternalProgram;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.host.SystemClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Subscribes to a real cluster, with the command and with the Python client. */
@Timeout(240)
@Tag("slow")
class SubscribeCommandTest {
  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      substations:
        - {name: sub-1, command_from: relay}
      components:
        - {name: relay, type: probe, version: "1", inputs: [sub-1], wcet_us: 100, step_when_absent: true}
      """;

  @TempDir Path directory;
  private InProcessCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new InProcessCluster(directory.resolve("cluster"), new ClusterSize(1, 3, 3));
    Path network = Files.writeString(directory.resolve("network.yaml"), NETWORK);
    cluster.applyNetwork(network);
    cluster.runCommand("credential", "issue", "viewer", "historian").assertExitCode(0);
    cluster.runCommand("credential", "issue", "substation", "sub-1").assertExitCode(0);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void printsTheLoggedCommandsToAViewerAndNamesTheCauseOfARefusal() throws Exception {
    String lines =
        cluster
            .runCommand(
                "subscribe", "relay", "--user=historian", "--every=500ms", "--count=2", "--json")
            .assertExitCode(ExitCode.SUCCESS)
            .stdout();
    JsonNode output = new ObjectMapper().readTree(lines.lines().toList().getLast());
    checkPayload(output.get("tick"), output.get("payload_hex"));

    assertThat(cluster.runCommand("subscribe", "relay", "--count=1").stdout())
        .containsPattern("Z relay tick \\d+: \\p{XDigit}+");
    assertThat(cluster.runCommand("subscribe", "rely").assertExitCode(2).stderr())
        .contains("no component rely");
    assertThat(cluster.runCommand("subscribe", "relay", "--every=soon").assertExitCode(2).stderr())
        .contains("\"soon\" is not a duration");
    assertThat(cluster.runCommand("subscribe", "relay", "--user=sub-1").assertExitCode(1).stderr())
        .contains("does not authorize");
  }

  @Test
  void pythonClientFollowsARotationAndTheFailureOfEachGateway() throws Exception {
    try (ExternalProgram refused = startPython("sub-1");
        ExternalProgram historian = startPython("historian")) {
      assertThat(refused.waitForExit()).isNotZero();
      assertThat(refused.readErrors()).contains("PermissionError", "does not authorize");
      JsonNode output = waitForNewOutput(historian);
      checkPayload(output.get("tick"), output.get("payload"));

      cluster.runCommand("credential", "rotate", "historian").assertExitCode(0);
      cluster.runCommand("credential", "revoke", "historian", "--keep-current").assertExitCode(0);
      for (String gateway : List.of("gateway-0", "gateway-1", "gateway-2")) {
        InProcessCluster.waitUntil(
            () -> cluster.runCommand("node", "safe-to-stop", gateway).exitCode() == 0);
        cluster.stopNode(gateway);
        waitForNewOutput(historian);
        cluster.resumeNode(gateway);
      }
      assertThat(listOutputs(historian).stream().map(line -> line.get("tick").asLong()).toList())
          .isSorted()
          .doesNotHaveDuplicates();
    }
  }

  private ExternalProgram startPython(String user) throws IOException {
    return new ExternalProgram(
        directory,
        "python3",
        "../clients/python/subscribe.py",
        "relay",
        "--cluster=" + cluster.getDirectory().path(),
        "--user=" + user);
  }

  /** Waits for the output of a tick that has not started yet. */
  private static JsonNode waitForNewOutput(ExternalProgram program) throws Exception {
    long nowUs = new SystemClock().getUnixUs();
    InProcessCluster.waitUntil(
        () -> listOutputs(program).stream().anyMatch(line -> line.get("unix_us").asLong() > nowUs));
    return listOutputs(program).getLast();
  }

  private static List<JsonNode> listOutputs(ExternalProgram program) throws IOException {
    return program.readJsonLines().stream().filter(line -> line.has("payload")).toList();
  }

  private void checkPayload(JsonNode tick, JsonNode payloadHex) throws Exception {
    InProcessCluster.waitUntil(
        () -> cluster.runCommand("explain", "sub-1", tick, "--no-outputs").exitCode() == 0);
    assertThat(cluster.runForJson("explain", "sub-1", tick, "--no-outputs").get("command_hex"))
        .isEqualTo(payloadHex);
  }
}

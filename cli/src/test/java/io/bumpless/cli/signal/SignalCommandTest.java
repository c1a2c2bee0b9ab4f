package io.bumpless.cli.signal;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bumpless.cli.CommandResult;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.ExternalProgram;
import io.bumpless.cli.InProcessCluster;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.SignalSpec;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends signals to a real cluster, with the command and with the Python client. */
@Timeout(400)
@Tag("slow")
class SignalCommandTest {
  private static final ClusterSize SIZE = new ClusterSize(3, 3, 3);

  private static final String NETWORK =
      """
      rate_hz: 10
      deadline_ms: 2000
      input_wait_ms: 90
      substations:
        - {name: north, command_from: relay}
      signals:
        - {name: limit, min: -10, max: 90}
        - {name: flows, length: 2, senders: [model]}
        - {name: unread, type: event}
      components:
        - {name: relay, type: probe, version: "1", inputs: [north], delayed_inputs: [limit, flows], wcet_us: 2000}
      """;

  private static final String PYTHON_PROGRAM =
      """
      import json, sys
      from bumpless import Cluster, SignalClient, SignalError
      client = SignalClient(Cluster(sys.argv[1], "model"), retry_timeout_s=90)
      for value in ([1.5, 2], [1.5, 2], [1]):
          try:
              print(json.dumps(client.send_signal("flows", value, id=str(value), timeout_ms=60_000)))
          except SignalError as error:
              print(json.dumps(str(error)))
      """;

  @TempDir Path directory;
  private InProcessCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new InProcessCluster(directory.resolve("cluster"), SIZE);
    applyNetwork(NETWORK);
    for (String user : List.of("dispatcher desk", "dispatcher model", "operator engineer")) {
      cluster.runCommand((Object[]) ("credential issue " + user).split(" ", -1)).assertExitCode(0);
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void sendsOnceInAFreezeAndRefusesWithTheCause() throws Exception {
    cluster.runCommand("safeguard", "freeze").assertExitCode(0);
    String first = sendSignal(0, "limit", "-5", "--id=a", "-m", "storm");
    assertThat(first).startsWith("limit: applied at tick ");
    assertThat(sendSignal(0, "limit", "-5", "--id=a")).isEqualTo(first);

    assertThat(sendSignal(1, "limit", "6", "--id=a")).contains("desk has used the id a");
    assertThat(sendSignal(2, "limit", "91")).contains("signal limit", "from -10 to 90");
    assertThat(sendSignal(2, "limt", "1")).contains("no signal limt");
    assertThat(sendSignal(1, "flows", "1,2")).contains("desk is not among its senders");
    assertThat(sendSignal(1, "unread")).contains("no component reads it");
    cluster.runCommand("signal", "send", "limit", "1", "--user=engineer").assertExitCode(1);

    assertThat(cluster.runCommand("signal", "list").stdout())
        .containsPattern("limit +a number from -10 to 90 +-5 +\\S+ +desk");
    assertThat(cluster.runCommand("signal", "history", "limit").stdout().lines().skip(1))
        .singleElement()
        .asString()
        .containsPattern("desk +limit +-5 +applied at tick \\d+ +storm");
  }

  @Test
  void pythonClientSendsOnceWhileAManagerIsDown() throws Exception {
    cluster.stopNode("manager-0");
    try (ExternalProgram model =
        new ExternalProgram(
            directory, "python3", "-c", PYTHON_PROGRAM, cluster.getDirectory().path())) {
      model.waitForExit();
      List<JsonNode> answers = model.readJsonLines();
      JsonNode records = cluster.runForJson("signal", "history");

      assertThat(records).hasSize(1);
      assertThat(records.at("/0/submission/value").asText()).isEqualTo("1.5,2.0");
      assertThat(answers.subList(0, 2)).containsOnly(records.at("/0/ticks_by_group"));
      assertThat(answers.getLast().asText()).startsWith("invalid: signal flows: the value has 1");
    }
  }

  @Test
  void replayAndBackupHaveTheValues() throws Exception {
    long firstTick = cluster.runCycles(2, "north").getFirst().tick();
    sendSignal(0, "limit", "55");
    cluster.runCycles(2, "north");
    applyNetwork(NETWORK.replace("max: 90", "max: 60"));
    assertThat(sendSignal(2, "limit", "61")).contains("to 60");
    cluster.runCycles(2, "north");
    applyNetwork(NETWORK.replace("max: 90", "max: 60").replace("relay", "renamed-relay"));
    long lastTick = cluster.runCycles(2, "north").getLast().tick();

    InProcessCluster.waitUntil(
        () -> cluster.runCommand("explain", "north", lastTick).exitCode() == ExitCode.SUCCESS);
    cluster.runCommand("replay", "--from", firstTick, "--to", lastTick).assertExitCode(0);
    byte[] payload = new SignalSpec("limit", SignalSpec.Type.NUMBER).encodeValue("55");
    assertThat(cluster.runCommand("explain", "north", lastTick, "--outputs").stdout())
        .contains("limit -> renamed-relay", HexFormat.of().formatHex(payload));

    Path backup = directory.resolve("backup");
    cluster.runCommand("backup", backup).assertExitCode(0);
    cluster.close();
    cluster = new InProcessCluster(directory.resolve("restored"), SIZE);
    cluster.runCommand("restore", backup).assertExitCode(0);
    assertThat(cluster.runCommand("signal", "list").stdout()).containsPattern("to 60 +55 ");
    Path stateFile = directory.resolve("relay.state");
    cluster.runCommand("state", "export", "renamed-relay", stateFile).assertExitCode(0);
    assertThat(Files.readAllBytes(stateFile)).containsSequence(payload);
    // The backup's state has that value too, so only the history shows that the managers gave it.
    assertThat(fetchRunningVersion().initialValues())
        .hasEntrySatisfying("limit", value -> assertThat(value.payload()).isEqualTo(payload));
  }

  private NetworkHistory.ComponentVersion fetchRunningVersion() throws IOException {
    ClusterDirectory files = cluster.getDirectory();
    try (var client =
        new OperatorClient(
            files.readCluster(),
            files.readCredential(ClusterDirectory.ADMINISTRATOR),
            Duration.ofMinutes(1))) {
      return client.getNetworkHistory(Long.MAX_VALUE - 1, Long.MAX_VALUE).components().getFirst();
    }
  }

  private void applyNetwork(String text) throws IOException {
    Path network = Files.writeString(directory.resolve("network.yaml"), text);
    cluster.runCommand("apply", network, "--yes", "--timeout=60").assertExitCode(0);
  }

  /** Returns both outputs of the command. */
  private String sendSignal(int expectedExitCode, String... arguments) {
    CommandResult result =
        cluster
            .runCommand(
                Stream.concat(
                        Stream.of("signal", "send", "--user=desk", "--within=1m", "--timeout=90"),
                        Stream.of(arguments))
                    .toArray())
            .assertExitCode(expectedExitCode);
    return result.stdout() + result.stderr();
  }
}

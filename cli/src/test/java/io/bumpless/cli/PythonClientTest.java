package io.bumpless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bumpless.model.NodeRole;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Python client against one process per node, and compares it with the result log. */
class PythonClientTest {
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

  @Test
  @Timeout(240)
  void receivesTheAnswersAndCommandsThatGatewaysLog() throws Exception {
    Path network = Files.writeString(temporaryDirectory.resolve("network.yaml"), NETWORK);
    try {
      runCommand("cluster", "start", "--managers=1", "--gateways=3", "--workers=1");
      runCommand("apply", network.toString());

      List<JsonNode> results = runPythonClient();

      assertThat(results)
          .hasSize(TICK_COUNT)
          .allMatch(result -> result.get("conflict_count").asInt() == 0);
      List<JsonNode> accepted =
          results.stream()
              .filter(result -> result.get("answer").asText().equals("accepted"))
              .toList();
      assertThat(accepted).isNotEmpty().allMatch(result -> result.hasNonNull("command"));
      checkExplanation(accepted.getFirst());
      checkExplanation(accepted.getLast());
    } finally {
      runCommand("cluster", "stop");
    }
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

  private List<JsonNode> runPythonClient() throws IOException, InterruptedException {
    ClusterDirectory directory = getClusterDirectory();
    directory.issueCredential(new Identity(Identity.Kind.SUBSTATION, "sub-1"));
    List<String> command =
        new ArrayList<>(
            List.of(
                "python3", "../clients/python/send_inputs.py", "--ticks=" + TICK_COUNT, "sub-1"));
    command.add(directory.getCredentialDirectory("sub-1").toString());
    for (Member gateway : directory.readCluster().getMembers(NodeRole.GATEWAY)) {
      command.add(gateway.name() + "=" + gateway.host() + ":" + gateway.port());
    }
    Path outputFile = temporaryDirectory.resolve("results.jsonl");
    Path errorFile = temporaryDirectory.resolve("errors.txt");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      boolean isSuccess = process.waitFor(60, TimeUnit.SECONDS) && process.exitValue() == 0;
      assertThat(isSuccess).as("%s", Files.readString(errorFile)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    return JSON.readerFor(JsonNode.class)
        .<JsonNode>readValues(Files.readString(outputFile))
        .readAll();
  }

  private String runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    String[] allArguments = Arrays.copyOf(arguments, arguments.length + 1);
    allArguments[arguments.length] = "--cluster=" + getClusterDirectory().path();
    int exitCode =
        Main.createCommandLine().setOut(new PrintWriter(output, true)).execute(allArguments);
    assertThat(exitCode).as("%s: %s", List.of(arguments), output).isEqualTo(ExitCode.SUCCESS);
    return output.toString();
  }

  private ClusterDirectory getClusterDirectory() {
    return new ClusterDirectory(temporaryDirectory.resolve("cluster"));
  }
}

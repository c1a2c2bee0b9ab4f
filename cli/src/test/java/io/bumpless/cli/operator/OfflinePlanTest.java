package io.bumpless.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfflinePlanTest {
  private static final String INVENTORY =
      """
      nodes:
        - {name: manager-0, role: manager, host: a.example}
        - {name: gateway-0, role: gateway, host: a.example}
        - {name: worker-0, role: worker, host: b.example, memory_mib: 64}
        - {name: worker-1, role: worker, host: c.example, memory_mib: 64}
      """;

  private static final String NETWORK =
      """
      rate_hz: 20
      deadline_ms: 100
      input_wait_ms: 40
      replicas: 2
      substations: [{name: north, command_from: relay}]
      components: [{name: relay, type: probe, version: "1", inputs: [north], FIELDS}]
      """;

  @Test
  void printsTheMarginsLoadsAndCriticalPath(@TempDir Path directory) throws IOException {
    assertThat(runPlan(directory, "wcet_us: 9000").assertExitCode(0).stdout())
        .contains("43.4 ms after", "delivery to north", "19%", "2 (worker-0, worker-1)");
    assertThat(runPlan(directory, "wcet_us: 9000", "--json").stdout())
        .contains("\"refusals\":[]", "\"warnings\":[\"replicas=2 masks", "\"margin_after_us\":433");
  }

  @Test
  void refusesWhatDoesNotFitTheMachines(@TempDir Path directory) throws IOException {
    assertThat(runPlan(directory, "wcet_us: 60000").assertExitCode(1).stdout())
        .contains("relay with wcet_us=60000", "--allow-unproven");
    assertThat(
            runPlan(directory, "wcet_us: 5, params: {state_bytes: 67108864}")
                .assertExitCode(1)
                .stdout())
        .contains("worker-0 needs 80 MiB");
    assertThat(
            runPlan(directory, "wcet_us: 5, nodes: [worker-0, worker-7]")
                .assertExitCode(1)
                .stdout())
        .contains("worker-7 is not a worker");
  }

  @Test
  void rejectsAnInvalidParameter(@TempDir Path directory) throws IOException {
    assertThat(
            runPlan(directory, "wcet_us: 5, params: {state_bytes: many}")
                .assertExitCode(2)
                .stderr())
        .contains("relay", "state_bytes");
  }

  private static CommandResult runPlan(Path directory, String fields, String... options)
      throws IOException {
    Path network =
        Files.writeString(directory.resolve("network.yaml"), NETWORK.replace("FIELDS", fields));
    Path inventory = Files.writeString(directory.resolve("inventory.yaml"), INVENTORY);
    List<Object> arguments = new ArrayList<>(List.of("plan", network, "--inventory", inventory));
    arguments.addAll(List.of(options));
    return CommandResult.runCommand(arguments.toArray());
  }
}

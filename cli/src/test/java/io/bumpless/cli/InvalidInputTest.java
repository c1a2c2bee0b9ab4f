package io.bumpless.cli;

import static io.bumpless.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InvalidInputTest {
  private static final String NETWORK =
      """
      rate_hz: 20
      deadline_ms: 100
      input_wait_ms: 40
      replicas: 1
      substations: [{name: sub, command_from: relay}]
      components: [{name: relay, type: probe, version: 1, inputs: [sub], wcet_us: 5, nodes: [worker-7]}]
      """;

  @TempDir Path directory;

  @Test
  void validateChecksComponentTypes() throws IOException {
    Path file = Files.writeString(directory.resolve("network.yaml"), NETWORK);
    assertThat(runCommand("validate", file, "--json").assertExitCode(0).stdout())
        .isEqualToIgnoringNewLines("{\"substation_count\":1,\"component_count\":1}");

    Files.writeString(file, NETWORK.replace("probe", "prob"));
    assertThat(runCommand("validate", file).assertExitCode(2).stderr())
        .contains("network.yaml", "relay", "unknown component type \"prob\"");
  }

  @Test
  void rigReportsEveryErrorAndWritesNothing() throws IOException {
    Files.writeString(directory.resolve("network.yaml"), NETWORK);
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            cluster: {workers: 2}
            network: network.yaml
            duration_s: 10
            warmup: 1
            feeds: [{substations: [other], drop_percent: 101}, {substations: [sub], recording: none.csv}]
            events:
              - {at_s: 11, fault: pause, nodes: [worker-2], offset_ms: 5}
              - {when: {change: a, state: applied}, apply: network.yaml, id: a, expect: [committed]}
              - {when: {change: b, state: applied}, apply: network.yaml, id: a}
            """);
    Path output = directory.resolve("history");

    assertThat(runCommand("rig", "run", scenario, "--output", output).assertExitCode(2).stderr())
        .contains(
            "scenario.yaml:4: warmup: unknown key",
            "no worker worker-7",
            "substation \"other\"",
            "feeds[0].drop_percent",
            "none.csv",
            "after duration_s",
            "no node \"worker-2\"",
            "offset_ms: unknown key",
            "waits for itself",
            "\"committed\" is not",
            "no event has id \"b\"",
            "duplicate change id");
    assertThat(output).doesNotExist();
  }

  @Test
  void refusesAnArgumentThatTheLocaleCouldNotDecode() {
    assertThat(
            runCommand("set", "relay", "breaker=S\uFFFDd", "--cluster", directory)
                .assertExitCode(2)
                .stderr())
        .contains("locale");
  }
}

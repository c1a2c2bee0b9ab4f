package io.bumpless.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Runs the short commands against a minimal cluster, so that the build can archive their classes.
 * The nodes' cache is so large that linking it takes longer than these commands do.
 */
public final class CommandTrainingRun {
  private static final String YAML_NETWORK =
      """
      rate_hz: 20
      deadline_ms: 100
      input_wait_ms: 40
      replicas: 1
      substations: [{name: sub, command_from: relay}]
      components: [{name: relay, type: probe, version: "1", inputs: [sub], wcet_us: 50}]
      """;

  private static final String JSON_NETWORK =
      """
      {"rate_hz": 20, "deadline_ms": 100, "input_wait_ms": 40, "replicas": 1,
       "substations": [{"name": "sub", "command_from": "relay"}],
       "components": [{"name": "relay", "type": "probe", "version": "2", "inputs": ["sub"], "wcet_us": 50}]}
      """;

  private CommandTrainingRun() {}

  /** Takes an empty directory, which the caller deletes. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    String yaml = Files.writeString(directory.resolve("network.yaml"), YAML_NETWORK).toString();
    String json = Files.writeString(directory.resolve("network.json"), JSON_NETWORK).toString();
    String cluster = "--cluster=" + directory.resolve("cluster");
    runCommand("--help");
    runCommand("apply", "--help");
    runCommand("validate", yaml);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> runCommand("cluster", "stop", cluster)));
    runCommand("cluster", "start", cluster, "--managers=1", "--gateways=1", "--workers=1");
    runCommand("apply", json, cluster);
    runCommand("status", cluster);
    runCommand("history", "--json", cluster);
    System.exit(0);
  }

  /** A command that fails prints its error, and only leaves its classes out of the cache. */
  private static void runCommand(String... arguments) {
    Main.createCommandLine(arguments).execute(arguments);
  }
}

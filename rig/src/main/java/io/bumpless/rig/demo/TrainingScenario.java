package io.bumpless.rig.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes the scenario of the {@link TrainingRun}. */
final class TrainingScenario {
  private static final int SUBSTATION_COUNT = 12;

  private TrainingScenario() {}

  /** Writes the scenario and the files that it names, and returns the scenario file. */
  static Path writeFiles(Path directory) throws IOException {
    Files.createDirectories(directory);
    ComponentJar.writeJar(
        directory.resolve("estimator-2.jar"), "io.bumpless.components.probe.ProbeType");
    Files.writeString(
        directory.resolve("initial.yaml"),
        formatNetwork("version: 1, nodes: [worker-0, worker-1]"));
    Files.writeString(
        directory.resolve("upgrade.yaml"),
        formatNetwork(
            "version: 2, artifact: estimator-2.jar, params: {state_format: 7}, nodes: [worker-0, worker-2]"));
    return Files.writeString(
        directory.resolve("scenario.yaml"),
        """
        cluster: {managers: 3, gateways: 3, workers: 3}
        network: initial.yaml
        warmup_s: 1
        duration_s: 3
        feeds: [{substations: [sub-0], drop_percent: 10}]
        events: [{at_s: 0, apply: upgrade.yaml, id: upgrade}]
        """);
  }

  private static String formatNetwork(String estimatorKeys) {
    StringBuilder substations = new StringBuilder();
    StringBuilder components = new StringBuilder();
    List<String> inputs = new ArrayList<>();
    for (int index = 0; index < SUBSTATION_COUNT; index++) {
      inputs.add("sub-" + index);
      substations.append("  - {name: sub-%d, command_from: dispatcher-%<d}\n".formatted(index));
      components.append(
          "  - {name: dispatcher-%d, type: probe, version: 1, inputs: [estimator], wcet_us: 50}\n"
              .formatted(index));
    }
    components.append(
        "  - {name: estimator, type: probe, %s, inputs: %s, wcet_us: 50}\n"
            .formatted(estimatorKeys, inputs));
    return "rate_hz: 20\ndeadline_ms: 100\ninput_wait_ms: 40\nreplicas: 2\nsubstations:\n"
        + substations
        + "components:\n"
        + components;
  }
}

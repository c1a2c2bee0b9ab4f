package io.bumpless.rig.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the scenario of the {@link TrainingRun}, which has every common kind of change. */
final class TrainingScenario {
  private static final int AREA_COUNT = 4;
  private static final int AREA_SIZE = 8;

  /** The networks in the order of their submission. Each includes the edits of the earlier ones. */
  private enum Revision {
    INITIAL,
    SWAP,
    JAR,
    STAGE,
    MOVE,
    MIGRATION,
    SUBSTATION,
    REMOVAL,
    /** It is rolled back. */
    DEFECT;

    boolean includes(Revision edit) {
      return compareTo(edit) >= 0;
    }

    String getId() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * Each gets a new version in a change of its own. They are in one region, and submitted together.
   */
  private static final List<String> CONCURRENT_NAMES =
      List.of("aggregator-2", "aggregator-7", "dispatcher-10", "dispatcher-11");

  private TrainingScenario() {}

  /** Writes the scenario and the files that it names, and returns the scenario file. */
  static Path writeFiles(Path directory) throws IOException {
    Files.createDirectories(directory);
    ComponentJar.writeJar(
        directory.resolve("estimator.jar"), "io.bumpless.components.probe.ProbeType");
    StringBuilder events = new StringBuilder();
    for (Revision revision : Revision.values()) {
      Files.writeString(directory.resolve(revision.getId() + ".yaml"), formatNetwork(revision));
      if (revision != Revision.INITIAL) {
        events.append(
            "  - {at_s: %d, apply: %s.yaml, id: %<s, expect: [%s]}\n"
                .formatted(
                    revision.ordinal(),
                    revision.getId(),
                    revision == Revision.DEFECT ? "rolled_back" : "applied"));
      }
    }
    for (String name : CONCURRENT_NAMES) {
      String prefix = "name: " + name + ", type: probe, version: ";
      Files.writeString(
          directory.resolve(name + ".yaml"),
          formatNetwork(Revision.REMOVAL).replace(prefix + 1, prefix + 2));
      events.append(
          "  - {at_s: %d, apply: %s.yaml, id: %<s, base: removal.yaml}\n"
              .formatted(Revision.values().length, name));
    }
    return Files.writeString(
        directory.resolve("scenario.yaml"),
        """
        cluster: {managers: 3, gateways: 3, workers: 5}
        network: initial.yaml
        warmup_s: 1
        duration_s: 18
        feeds:
          - {substations: [sub-0], drop_percent: 10, duplicate_percent: 10}
          - {substations: [sub-9], payload_bytes: 9000, jitter_ms: 22}
        events:
        """
            + events);
  }

  private static String formatNetwork(Revision revision) {
    int substationCount = AREA_COUNT * AREA_SIZE + (revision.includes(Revision.SUBSTATION) ? 1 : 0);
    return "rate_hz: 40\ndeadline_ms: 100\ninput_wait_ms: 20\nreplicas: 3\nsubstations:\n"
        + joinLines(
            substationCount,
            index ->
                "  - {name: sub-%d, command_from: dispatcher-%<d, group: area-%d}\n"
                    .formatted(index, index % AREA_COUNT))
        + "components:\n"
        + joinLines(substationCount, index -> formatChain(revision, index))
        + joinLines(AREA_COUNT, area -> formatEstimator(revision, area, substationCount))
        + formatProbe("scheme", 1, List.of("estimator-2", "estimator-3"), "replicas: 2");
  }

  private static String formatChain(Revision revision, int index) {
    int area = index % AREA_COUNT;
    int version = revision.includes(Revision.SWAP) && index % 3 == 0 ? 2 : 1;
    boolean hasStage =
        revision.includes(Revision.STAGE) && !(revision.includes(Revision.REMOVAL) && area == 1);
    String source = area == 3 ? "scheme" : "estimator-" + area;
    String stage = "stage-" + index;
    return formatProbe(
            "aggregator-" + index, version, List.of("sub-" + index), "params: {state_bytes: 1024}")
        + (hasStage ? formatProbe(stage, 1, List.of(source), "params: {state_bytes: 0}") : "")
        + formatProbe(
            "dispatcher-" + index,
            version,
            List.of(hasStage ? stage : source),
            revision == Revision.DEFECT && index == 0 ? "params: {fault: throw}" : "params: {}");
  }

  private static String formatEstimator(Revision revision, int area, int substationCount) {
    String keys =
        "delayed_inputs: [estimator-%d], params: {state_bytes: %d, writes_per_tick: 64, state_format: %d}"
            .formatted(
                (area + 1) % AREA_COUNT,
                area == 0 ? 8 << 20 : 64 << 10,
                revision.includes(Revision.MIGRATION) ? 7 : 0);
    if (area == 0) {
      keys +=
          ", nodes: [worker-0, worker-1, worker-%d]"
              .formatted(revision.includes(Revision.MOVE) ? 4 : 2);
    }
    if (area % 2 == 0 && revision.includes(Revision.JAR)) {
      keys += ", artifact: estimator.jar";
    }
    List<String> inputs =
        IntStream.iterate(area, index -> index < substationCount, index -> index + AREA_COUNT)
            .mapToObj(index -> "aggregator-" + index)
            .toList();
    return formatProbe("estimator-" + area, revision.includes(Revision.SWAP) ? 2 : 1, inputs, keys);
  }

  private static String formatProbe(String name, int version, List<String> inputs, String keys) {
    return "  - {name: %s, type: probe, version: %d, inputs: %s, wcet_us: 50, %s}\n"
        .formatted(name, version, inputs, keys);
  }

  private static String joinLines(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining());
  }
}

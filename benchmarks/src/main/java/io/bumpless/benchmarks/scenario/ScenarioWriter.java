package io.bumpless.benchmarks.scenario;

import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Writes a rig scenario: edit the {@link Grid}, call {@link #addChange}, and repeat. */
public final class ScenarioWriter {
  static final int MANAGER_COUNT = 3;
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS).build();

  private final Supplier<Map<String, Object>> network;
  private final Map<String, Object> settings;
  private final Path directory;
  private final String initialFileName;
  private final List<Map<String, ?>> events = new ArrayList<>();

  /** Writes the current state of {@code grid} to {@code directory} as the initial network. */
  public ScenarioWriter(Grid grid, Path directory) throws IOException {
    this(grid::toDocument, describeSettings(grid.getOptions()), directory);
  }

  /** {@code settings} has the keys of the scenario file that describe the cluster and the feeds. */
  ScenarioWriter(
      Supplier<Map<String, Object>> network, Map<String, Object> settings, Path directory)
      throws IOException {
    this.network = network;
    this.settings = settings;
    this.directory = Files.createDirectories(directory);
    this.initialFileName = writeNetwork("initial");
  }

  /** Submits the current state of the grid as change {@code id}, {@code atS} after the warm-up. */
  public void addChange(String id, double atS) throws IOException {
    addEvent(Map.of("at_s", atS, "id", id, "apply", writeNetwork(id)));
  }

  /** Adds an event with the keys of docs/scenarios.md, such as a fault. */
  public void addEvent(Map<String, ?> event) {
    events.add(event);
  }

  /**
   * Injects {@code fault} into {@code node} for {@code durationS}, once change {@code id} commits.
   */
  void addFaultAtCommit(String id, String fault, String node, int durationS) {
    addEvent(
        Map.of(
            "when",
            Map.of("change", id, "state", "committed"),
            "fault",
            fault,
            "nodes",
            List.of(node),
            "for_s",
            durationS));
  }

  /** Writes the scenario file and returns its path. */
  public Path writeScenario(int warmupS, int durationS) throws IOException {
    Map<String, Object> document = new HashMap<>(settings);
    document.put("network", initialFileName);
    document.put("warmup_s", warmupS);
    document.put("duration_s", durationS);
    document.put("events", events);
    Path file = directory.resolve("scenario.json");
    JSON.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), document);
    return file;
  }

  /** Writes the current state of the grid, and returns the name of the file. */
  public String writeNetwork(String id) throws IOException {
    return writeDocument(id, network.get());
  }

  /** Writes {@code document} beside the scenario, and returns the name of the file. */
  String writeDocument(String id, Map<String, Object> document) throws IOException {
    String fileName = id + ".json";
    JSON.writeValue(directory.resolve(fileName).toFile(), document);
    return fileName;
  }

  private static Map<String, Object> describeSettings(GridOptions options) {
    return Map.of(
        "cluster",
        describeCluster(options),
        "seed",
        options.seed,
        "payload_bytes",
        options.payloadBytes,
        "feeds",
        describeFeeds(options.seed, options.substationCount, options.payloadBytes, options.skew));
  }

  private static Map<String, Object> describeCluster(GridOptions options) {
    Map<String, Object> cluster = new HashMap<>();
    cluster.put("managers", MANAGER_COUNT);
    cluster.put("gateways", options.gatewayCount);
    cluster.put("workers", options.workerCount);
    if (options.siteDelayMs > 0) {
      cluster.put("zones", List.of("north", "south", "east"));
      cluster.put(
          "links",
          Stream.of(List.of("north", "south"), List.of("south", "east"), List.of("east", "north"))
              .map(zones -> Map.of("zones", zones, "delay_ms", options.siteDelayMs))
              .toList());
    }
    return cluster;
  }

  /** The substation of rank r sends skew / r times the smallest payload. */
  static List<Map<String, ?>> describeFeeds(
      long seed, int substationCount, int payloadBytes, int skew) {
    int[] indexesByRank =
        new Random(seed)
            .ints(0, substationCount)
            .distinct()
            .limit(Math.min(skew - 1, substationCount))
            .toArray();
    List<Map<String, ?>> feeds = new ArrayList<>();
    for (int rank = 1; rank <= indexesByRank.length; rank++) {
      feeds.add(
          Map.of(
              "substations",
              List.of(Grid.getSubstationName(indexesByRank[rank - 1])),
              "payload_bytes",
              (long) payloadBytes * skew / rank));
    }
    return feeds;
  }
}

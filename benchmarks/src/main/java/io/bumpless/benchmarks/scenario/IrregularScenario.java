package io.bumpless.benchmarks.scenario;

import static io.bumpless.benchmarks.scenario.GridOptions.checkMinimum;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** Writes an {@link IrregularGrid} in three sites, with changes and single faults. */
public final class IrregularScenario {
  private static final List<String> ZONES = List.of("north", "south", "east");
  private static final int PAYLOAD_BYTES = 100;
  private static final int PAYLOAD_SKEW = 80;
  private static final int WARMUP_S = 15;
  private static final int FAULT_S = 3;
  private static final int ASSUMED_STATE_MIB_PER_S = 64;
  private static final int BASE_WORKER_MEMORY_MIB = 1024;

  /** The kinds of events. Each fault begins at the commit of a swap of 50 components. */
  public enum Event {
    SWAP,
    HOT_SPOT,
    RESTRUCTURE,
    MOVE,
    FAULTS
  }

  @Option(names = "--substations", description = "Each has about four components.")
  public int substationCount = 900;

  @Option(names = "--rate-hz", description = "20, 60 or 120. It selects deadline, links and steps.")
  public int rateHz = 60;

  @Option(names = "--workers", description = "Worker nodes, at least 6.")
  public int workerCount = 36;

  @Option(names = "--gateways", description = "Gateway nodes.")
  public int gatewayCount = 6;

  @Option(names = "--schemes", description = "Wide-area schemes, which read every area.")
  public int schemeCount = 2;

  @Option(names = "--max-group-size", description = "A larger area has several input groups.")
  public int maxGroupSize = 64;

  @Option(names = "--step-percent", description = "Scales every declared step time.")
  public int stepPercent = 100;

  @Option(names = "--busy-percent", description = "The share of wcet_us that a step consumes.")
  public int busyPercent = 40;

  @Option(names = "--largest-state-mib", description = "The state of the largest area's estimator.")
  public int largestStateMib = 256;

  @Option(names = "--events", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  public List<Event> events = List.of(Event.values());

  @Option(names = "--interval-s", description = "Load after each change, plus time to copy state.")
  public int intervalS = 6;

  @Option(names = "--seed", description = "Determines the grid, the payloads and the changes.")
  public long seed = 1;

  /** Writes scenario.json, inventory.json and the networks, and returns the scenario file. */
  public Path writeScenario(Path directory) throws IOException {
    checkRanges();
    GridClass gridClass = GridClass.findByRate(rateHz);
    IrregularGrid grid =
        new IrregularGrid(
            gridClass,
            new IrregularGrid.Shape(
                substationCount, schemeCount, maxGroupSize, stepPercent, busyPercent),
            seed);
    ProbeEntry largest = grid.getLargestEstimator();
    largest.parameters.put("state_bytes", (long) largestStateMib << 20);
    largest.workers = listWorkers(0);
    largest.isPinned = true;
    ScenarioWriter writer =
        new ScenarioWriter(grid::toDocument, describeSettings(gridClass), directory);
    writer.writeDocument(
        "inventory", Map.of("nodes", describeNodes(), "links", describeLinks(gridClass)));
    int atS = intervalS;
    for (int index = 0; index < events.size(); index++) {
      atS = addEvent(grid, writer, index, atS);
    }
    return writer.writeScenario(WARMUP_S, atS);
  }

  /** Returns the time of the next event. */
  private int addEvent(IrregularGrid grid, ScenarioWriter writer, int index, int atS)
      throws IOException {
    int copyTimeS = largestStateMib / ASSUMED_STATE_MIB_PER_S;
    switch (events.get(index)) {
      case SWAP -> {
        grid.upgradeComponents(50);
        writer.addChange(index + "-swap", atS);
      }
      case HOT_SPOT -> {
        grid.moveHotSpot();
        writer.addChange(index + "-hot-spot", atS);
      }
      case RESTRUCTURE -> {
        grid.restructureGrid();
        writer.addChange(index + "-restructure", atS);
      }
      case MOVE -> {
        ProbeEntry largest = grid.getLargestEstimator();
        largest.workers = listWorkers(largest.workers.equals(listWorkers(0)) ? ZONES.size() : 0);
        writer.addChange(index + "-move", atS);
        return atS + intervalS + copyTimeS;
      }
      case FAULTS -> {
        return addFaults(grid, writer, index, atS, FAULT_S + 2 * intervalS + copyTimeS);
      }
    }
    return atS + intervalS;
  }

  private static int addFaults(
      IrregularGrid grid, ScenarioWriter writer, int index, int firstAtS, int spacingS)
      throws IOException {
    List<String> hosts = grid.getLargestEstimator().workers;
    int atS = firstAtS;
    for (Map.Entry<String, String> fault :
        List.of(
            Map.entry("kill", "manager-leader"),
            Map.entry("kill", "gateway-1"),
            Map.entry("pause", hosts.getFirst()),
            Map.entry("wipe", hosts.getLast()))) {
      String id = "%d-%s-%s".formatted(index, fault.getKey(), fault.getValue());
      grid.upgradeComponents(50);
      writer.addChange(id, atS);
      writer.addFaultAtCommit(id, fault.getKey(), fault.getValue(), FAULT_S);
      atS += spacingS;
    }
    return atS;
  }

  private Map<String, Object> describeSettings(GridClass gridClass) {
    return Map.of(
        "cluster",
        Map.of(
            "managers", ScenarioWriter.MANAGER_COUNT,
            "gateways", gatewayCount,
            "workers", workerCount,
            "zones", ZONES,
            "links", describeLinks(gridClass)),
        "seed",
        seed,
        "payload_bytes",
        PAYLOAD_BYTES,
        "feeds",
        ScenarioWriter.describeFeeds(seed, substationCount, PAYLOAD_BYTES, PAYLOAD_SKEW));
  }

  private List<Map<String, Object>> describeNodes() {
    List<Map<String, Object>> nodes = new ArrayList<>();
    for (Map.Entry<String, Integer> role :
        List.of(
            Map.entry("manager", ScenarioWriter.MANAGER_COUNT),
            Map.entry("gateway", gatewayCount),
            Map.entry("worker", workerCount))) {
      for (int index = 0; index < role.getValue(); index++) {
        String name = role.getKey() + "-" + index;
        Map<String, Object> node = new HashMap<>();
        node.put("name", name);
        node.put("role", role.getKey());
        node.put("host", name + ".example");
        node.put("zone", ZONES.get(index % ZONES.size()));
        if (role.getKey().equals("worker")) {
          node.put("memory_mib", BASE_WORKER_MEMORY_MIB + 2 * largestStateMib);
        }
        nodes.add(node);
      }
    }
    return nodes;
  }

  private static List<Map<String, Object>> describeLinks(GridClass gridClass) {
    return IntStream.range(0, ZONES.size())
        .mapToObj(
            index ->
                Map.<String, Object>of(
                    "zones", List.of(ZONES.get(index), ZONES.get((index + 1) % ZONES.size())),
                    "delay_ms", gridClass.linkDelaysMs().get(index)))
        .toList();
  }

  /** Returns one worker of each zone. */
  private static List<String> listWorkers(int firstIndex) {
    return IntStream.range(firstIndex, firstIndex + ZONES.size())
        .mapToObj(index -> "worker-" + index)
        .toList();
  }

  private void checkRanges() {
    checkMinimum("--substations", substationCount, 1);
    checkMinimum("--workers", workerCount, 2 * ZONES.size());
    checkMinimum("--gateways", gatewayCount, ZONES.size());
    checkMinimum("--schemes", schemeCount, 0);
    checkMinimum("--max-group-size", maxGroupSize, 1);
    checkMinimum("--step-percent", stepPercent, 0);
    checkMinimum("--largest-state-mib", largestStateMib, 1);
    checkMinimum("--interval-s", intervalS, 1);
    if (busyPercent < 0 || busyPercent > 100) {
      throw new IllegalArgumentException(
          "--busy-percent=%d must be from 0 to 100".formatted(busyPercent));
    }
  }
}

package io.bumpless.model.placement;

import static io.bumpless.model.Networks.GIB;
import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createTopology;
import static io.bumpless.model.Networks.pinComponent;
import static io.bumpless.model.PlacedNetworks.createGrid;
import static io.bumpless.model.PlacedNetworks.createMode;
import static io.bumpless.model.PlacedNetworks.createPlacement;
import static io.bumpless.model.PlacedNetworks.createTask;
import static io.bumpless.model.PlacedNetworks.isPipelined;
import static io.bumpless.model.PlacedNetworks.partitionRegion;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.AnalysisCache;
import io.bumpless.model.analysis.Mode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final Topology TOPOLOGY = createTopology(6, 0);
  private static final Placement ALL_WORKERS = createPlacement(TOPOLOGY);
  private static final Placement TWO_ZONES = createPlacement(TOPOLOGY, "w1", "w2", "w4");
  private static final ComponentSpec SMALL = createComponent("small", 5, 2, "sub");

  @Test
  void pinnedNodesWinOverCurrentHosts() {
    assertThat(chooseHosts(ALL_WORKERS, createTask(pinComponent(SMALL, "w0", "w3"), "w1", "w2")))
        .containsExactly(List.of("w0", "w3"));
  }

  @Test
  void repairKeepsTheSurvivorsIndexAndAvoidsItsZone() {
    assertThat(chooseHosts(TWO_ZONES, createTask(SMALL, "w1", "w0")))
        .containsExactly(List.of("w5", "w0"));
  }

  @Test
  void replicaThatSharesAZoneMovesToAnUnusedZone() {
    assertThat(chooseHosts(TWO_ZONES, createTask(SMALL, "w0", "w3")))
        .containsExactly(List.of("w0", "w5"));
  }

  @Test
  void replicaThatSharesAZoneStaysIfTheUnusedZoneLacksMemory() {
    Mode.Task shared = new Mode.Task(SMALL, List.of("w0", "w3"), 2 * GIB, "");
    Mode.Task other =
        new Mode.Task(createComponent("other", 5, 1, "sub"), List.of("w5"), 2 * GIB, "");

    assertThat(chooseHosts(TWO_ZONES, shared, other))
        .containsExactly(List.of("w0", "w3"), List.of("w5"));
  }

  @Test
  void lostHostIsKeptWithoutASubstitute() {
    assertThat(chooseHosts(new Placement(TOPOLOGY, Set.of("w1")), createTask(SMALL, "w0", "w1")))
        .containsExactly(List.of("w0", "w1"));
  }

  @Test
  void cheapRegionsAreOneFragmentEachAndBalanceTheWorkers() {
    Placement.Result placed = Placement.planInitialNetwork(TOPOLOGY, createGrid(4, 5));

    assertThat(placed.mode().splitIntoRegions())
        .hasSize(4)
        .allMatch(region -> partitionRegion(region).size() == 1);
    assertThat(placed.admission().workerLoadsUs()).hasSize(6);
    assertThat(Set.copyOf(placed.admission().workerLoadsUs().values())).hasSize(1);
  }

  @Test
  void cheapPinnedRegionHasOneFragmentPerStage() {
    Mode mode =
        createMode(
            createTask(pinComponent(createComponent("fast", 5, 1, "sub"), "w0")),
            createTask(pinComponent(createComponent("slow", 300, 1, "sub"), "w1")),
            createTask(pinComponent(createComponent("early", 5, 1, "fast"), "w2")),
            createTask(pinComponent(createComponent("late", 5, 1, "slow"), "w2")));

    assertThat(partitionRegion(Placement.planInitialNetwork(TOPOLOGY, mode).mode().tasks()))
        .hasSize(3);
  }

  @Test
  void addedComponentJoinsTheFragmentOfItsCheapRegion() {
    assertThat(
            chooseHosts(
                ALL_WORKERS,
                createTask(SMALL, "w4", "w2"),
                createTask(createComponent("added", 5, 2, "small"))))
        .containsOnly(List.of("w4", "w2"));
  }

  @Test
  void regionThatWouldOverloadItsWorkersIsSplit() {
    List<List<String>> hosts =
        chooseHosts(
            ALL_WORKERS,
            createTask(createComponent("first", 25_000, 3, "sub")),
            createTask(createComponent("second", 25_000, 3, "first")));

    assertThat(hosts.get(1)).doesNotContainAnyElementsOf(hosts.get(0));
  }

  @Test
  void statesShareAWorkerOnlyIfTheirSnapshotsFitToo() {
    List<List<String>> hosts =
        chooseHosts(
            ALL_WORKERS,
            new Mode.Task(SMALL, List.of(), 2 * GIB, ""),
            new Mode.Task(createComponent("other", 5, 2, "small"), List.of(), 2 * GIB, ""));

    assertThat(hosts.get(1)).doesNotContainAnyElementsOf(hosts.get(0));
  }

  @Test
  void pinnedNodesAreReorderedIntoPipelinesWithoutZones() {
    assertThat(
            chooseHosts(
                createPlacement(removeZones(TOPOLOGY)),
                createTask(pinComponent(createComponent("a", 5, 3, "sub"), "w0", "w1", "w2")),
                createTask(pinComponent(createComponent("b", 5, 3, "a"), "w5", "w3", "w4")),
                createTask(pinComponent(createComponent("c", 5, 3, "b"), "w2", "w5", "w0"))))
        .containsExactly(
            List.of("w0", "w1", "w2"), List.of("w3", "w5", "w4"), List.of("w0", "w5", "w2"));
  }

  @Test
  void movedReplicasStayInThePipelinesOfTheirZones() {
    assertThat(
            chooseHosts(
                ALL_WORKERS, createTask(pinComponent(SMALL, "w5", "w3", "w1"), "w0", "w1", "w2")))
        .containsExactly(List.of("w3", "w1", "w5"));
  }

  @Test
  void spreadRegionsArePipelinedWithoutZones() {
    Mode mode =
        Placement.planInitialNetwork(removeZones(createTopology(32, 0)), createGrid(3, 500)).mode();

    assertThat(mode.splitIntoRegions())
        .allMatch(region -> isPipelined(region) && partitionRegion(region).size() > 1);
  }

  @Test
  void computingGridAcrossSitesIsProvenWithTheSamePlacementInAnyOrder() {
    // These links leave the workers 24 ms for 64.5 ms of steps per region.
    Topology sites = createTopology(75, 15_000);
    Mode grid = createGrid(3, 500);
    Placement.Result placed = Placement.planInitialNetwork(sites, grid);
    Placement.Result reversed =
        Placement.planInitialNetwork(
            sites, new Mode(grid.timing(), grid.substations().reversed(), grid.tasks().reversed()));

    assertThat(placed.admission().listRefusals()).isEmpty();
    assertThat(placed.admission().warnings()).isEmpty();
    assertThat(placed.admission().workerLoadsUs())
        .as("each zone keeps a spare")
        .hasSizeLessThanOrEqualTo(72);
    assertThat(placed.mode().splitIntoRegions()).allMatch(region -> isPipelined(region));
    assertThat(reversed.mode().indexTasks()).isEqualTo(placed.mode().indexTasks());
    assertThat(reversed.admission()).isEqualTo(placed.admission());
  }

  @Test
  void networkBeyondTheCapacityIsRefusedWithTheCountOfWorkersItNeeds() {
    Placement.Result placed =
        Placement.planInitialNetwork(createTopology(12, 15_000), createGrid(3, 500));

    assertThat(placed.admission().listRefusals())
        .singleElement()
        .asString()
        .contains("no placement on 12 workers can fit");
    assertThat(placed.mode().computeLoadsUs().values())
        .hasSize(12)
        .allMatch(loadUs -> Math.abs(loadUs - 48_900) < 2_500);
  }

  @Test
  void regionsWithEnoughWorkersShareFewOfThem() {
    Mode mode =
        Placement.planInitialNetwork(createTopology(180, 15_000), createGrid(6, 500)).mode();

    long pairCount =
        mode.splitIntoRegions().stream()
            .mapToLong(region -> region.stream().map(Mode.Task::hosts).distinct().count())
            .sum();

    assertThat(pairCount).isLessThanOrEqualTo(mode.computeLoadsUs().size() / 3 * 5 / 4);
  }

  @Test
  void regionsTakeTurnsSoThatWorkersDoNotIdleDuringTheirEstimators() {
    // Each worker has 18 ms of steps, and the links leave it 24 ms.
    Placement.Result placed =
        Placement.planInitialNetwork(createTopology(108, 15_000), createGrid(10, 500));

    assertThat(placed.admission().listRefusals()).isEmpty();
  }

  @Test
  void componentsMoveOnlyIfAChangeDoesNotFitTheirHosts() {
    Mode running = createPair(20_000);

    Placement.Result fitting =
        ALL_WORKERS.planChange(
            running, createPair(21_000), Set.of(), _ -> true, false, new AnalysisCache());
    Placement.Result growing =
        ALL_WORKERS.planChange(
            running, createPair(30_000), Set.of(), _ -> true, false, new AnalysisCache());

    assertThat(fitting.mode()).isEqualTo(createPair(21_000));
    assertThat(growing.admission().marginAfterUs()).isPositive();
    assertThat(growing.admission().listRefusals())
        .as("the old hosts run both new versions until the move has ended")
        .singleElement()
        .asString()
        .contains("during the change");
  }

  @Test
  void componentsMoveBeforeAChangeThatTheirHostsCannotRun() {
    Mode running = createPair(20_000);

    Placement.Result growing =
        ALL_WORKERS.planChange(
            running, createPair(30_000), Set.of(), _ -> true, true, new AnalysisCache());

    assertThat(growing.isAdmitted()).isTrue();
    for (Map<String, Mode.Task> step : growing.earlyMoves()) {
      Mode moved = running.withSchedulesOf(step);
      assertThat(Admission.analyzeChange(TOPOLOGY, running, moved).marginDuringUs()).isPositive();
      running = moved;
    }
    assertThat(running.tasks()).extracting(Mode.Task::hosts).doesNotHaveDuplicates();
    assertThat(Admission.analyzeChange(TOPOLOGY, running, growing.mode()).marginDuringUs())
        .isPositive();
  }

  private static Mode createPair(long wcetUs) {
    return createMode(
        createTask(createComponent("first", wcetUs, 2, "sub"), "w0", "w1"),
        createTask(createComponent("second", wcetUs, 2, "sub"), "w0", "w1"));
  }

  private static Topology removeZones(Topology topology) {
    return new Topology(
        topology.nodes().stream()
            .map(
                node ->
                    new Topology.Node(node.name(), node.role(), node.name(), node.memoryBytes()))
            .toList(),
        List.of());
  }

  private static List<List<String>> chooseHosts(Placement placement, Mode.Task... tasks) {
    Mode mode = createMode(tasks);
    return placement.placeTasks(mode, mode.indexTasks().keySet()).tasks().stream()
        .map(Mode.Task::hosts)
        .toList();
  }
}

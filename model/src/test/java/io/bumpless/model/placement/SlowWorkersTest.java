package io.bumpless.model.placement;

import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createTopology;
import static io.bumpless.model.PlacedNetworks.createGrid;
import static io.bumpless.model.PlacedNetworks.createMode;
import static io.bumpless.model.PlacedNetworks.createPlacement;
import static io.bumpless.model.PlacedNetworks.createTask;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.AnalysisCache;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerReplacements.Replacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowWorkersTest {

  @ParameterizedTest
  @ValueSource(ints = {9, 20, 31, 45, 60, 90})
  void slowWorkersChangeNoVerdict(int workerCount) {
    Topology topology = createTopology(workerCount, 5_000);
    Mode grid = createGrid(3, 500);
    SplittableRandom random = new SplittableRandom(workerCount);
    Set<String> slowWorkers =
        topology.getNames(NodeRole.WORKER).stream()
            .filter(_ -> random.nextInt(4) == 0)
            .collect(Collectors.toSet());

    var offline = Placement.planInitialNetwork(topology, grid).admission();
    var live = placeNetwork(topology, grid, slowWorkers).admission();

    assertThat(live.marginDuringUs()).isEqualTo(offline.marginDuringUs());
    assertThat(live.marginAfterUs()).isEqualTo(offline.marginAfterUs());
    assertThat(live.workerLoadsUs().values())
        .containsExactlyInAnyOrderElementsOf(offline.workerLoadsUs().values());
  }

  @Test
  void slowWorkersBecomeTheSpares() {
    Set<String> slowWorkers = Set.of("w0", "w4", "w8");

    Mode placed = placeNetwork(createTopology(60, 5_000), createGrid(2, 500), slowWorkers).mode();

    assertThat(placed.computeLoadsUs().keySet()).doesNotContainAnyElementsOf(slowWorkers);
  }

  @Test
  void overAThirdOfTheWorkersStaysIdleIfTheDeadlineAllows() {
    Placement.Result placed =
        Placement.planInitialNetwork(createTopology(144, 15_000), createGrid(6, 500));

    assertThat(placed.isAdmitted()).isTrue();
    assertThat(placed.mode().computeLoadsUs()).hasSize(90);
    assertThat(placed.mode().splitIntoRegions())
        .allMatch(region -> region.stream().map(Mode.Task::hosts).distinct().count() == 5);
  }

  @Test
  void componentThatReadsManyRegionsGetsWorkersOfItsOwn() {
    Placement.Result placed = placeConnectedGrid(480);

    assertThat(placed.isAdmitted()).isTrue();
    List<String> hubHosts = requireNonNull(placed.mode().indexTasks().get("hub")).hosts();
    assertThat(placed.mode().tasks())
        .filteredOn(task -> !Collections.disjoint(task.hosts(), hubHosts))
        .extracting(Mode.Task::name)
        .containsExactly("hub");
  }

  @Test
  void connectedAreasGetEqualSharesOfTheWorkers() {
    // The intended share of spares leaves 97 host lists for the 20 areas.
    Placement.Result placed = placeConnectedGrid(468);

    assertThat(placed.mode().tasks().stream().map(Mode.Task::hosts).distinct()).hasSize(20 * 5 + 1);
  }

  private static Placement.Result placeConnectedGrid(int workerCount) {
    Mode grid = createGrid(20, 500);
    String[] estimators =
        IntStream.range(0, 20).mapToObj(index -> "r" + index + "-stage2-0").toArray(String[]::new);
    List<Mode.Task> tasks = new ArrayList<>(grid.tasks());
    tasks.add(createTask(createComponent("hub", 500, 3, estimators)));
    return Placement.planInitialNetwork(
        createTopology(workerCount, 5_000), new Mode(grid.timing(), grid.substations(), tasks));
  }

  @Test
  void rebalancingFillsNoSlowWorker() {
    Topology topology = createTopology(6, 0);
    Mode mode =
        createMode(
            createTask(createComponent("first", 1_000, 1, "other"), "w0"),
            createTask(createComponent("second", 1_000, 1, "sub"), "w0"));
    Set<String> workers = Set.of("w0", "w3");

    assertThat(new Placement(topology, workers).rebalanceWorkers(mode)).isNotEqualTo(mode);
    assertThat(new Placement(topology, workers, Set.of("w3")).rebalanceWorkers(mode))
        .isEqualTo(mode);
  }

  @Test
  void replacementKeepsItsZoneAndMovesOneReplicaOfATask() {
    Mode mode = createMode(createTask(createComponent("relay", 100, 3, "sub"), "w0", "w1", "w2"));
    WorkerReplacements replacements =
        new WorkerReplacements(createPlacement(createTopology(6, 5_000)), mode, null);
    Replacement inZone = new Replacement("w0", "w3", mode.tasks());

    assertThat(replacements.addReplacement(new Replacement("w0", "w4", mode.tasks()))).isFalse();
    assertThat(replacements.addReplacement(inZone)).isTrue();
    assertThat(replacements.addReplacement(new Replacement("w1", "w4", mode.tasks()))).isFalse();
    assertThat(replacements.listAdmitted()).containsExactly(inZone);
  }

  @Test
  void busyWorkerTakesOnlyALightLoadOfItsOwnPipeline() {
    Mode.Task first = createTask(createComponent("first", 100, 2, "sub"), "w0", "w1");
    Mode.Task heavy = createTask(createComponent("heavy", 25_000, 1, "other"), "w9");
    Mode.Task second = createTask(createComponent("second", 100, 2, "first"), "w3", "w6");
    WorkerReplacements replacements =
        new WorkerReplacements(
            createPlacement(createTopology(12, 0)), createMode(first, heavy, second), null);

    assertThat(replacements.addReplacement(new Replacement("w0", "w9", List.of(first)))).isFalse();
    assertThat(replacements.addReplacement(new Replacement("w0", "w6", List.of(first)))).isFalse();
    assertThat(replacements.addReplacement(new Replacement("w0", "w3", List.of(first)))).isTrue();
  }

  @Test
  void refusedReplacementDoesNotHoldBackAnother() {
    Mode.Task heavy = createTask(createComponent("heavy", 47_000, 1, "other"), "w0");
    Mode.Task light = createTask(createComponent("light", 100, 1, "sub"), "w1");
    WorkerReplacements replacements =
        new WorkerReplacements(
            createPlacement(createTopology(6, 0)), createMode(heavy, light), null);
    Replacement admitted = new Replacement("w1", "w4", List.of(light));

    assertThat(replacements.addReplacement(new Replacement("w0", "w3", List.of(heavy)))).isTrue();
    assertThat(replacements.addReplacement(admitted)).isTrue();

    assertThat(replacements.listAdmitted()).containsExactly(admitted);
  }

  private static Placement.Result placeNetwork(
      Topology topology, Mode mode, Set<String> slowWorkers) {
    Set<String> names = mode.indexTasks().keySet();
    return new Placement(topology, Set.copyOf(topology.getNames(NodeRole.WORKER)), slowWorkers)
        .planChange(
            Mode.createEmpty(mode.timing()),
            mode,
            names,
            names::contains,
            false,
            new AnalysisCache());
  }
}

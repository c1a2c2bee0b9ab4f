package io.bumpless.model.placement;

import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createTopology;
import static io.bumpless.model.PlacedNetworks.createGrid;
import static io.bumpless.model.PlacedNetworks.createMode;
import static io.bumpless.model.PlacedNetworks.createPlacement;
import static io.bumpless.model.PlacedNetworks.createTask;
import static io.bumpless.model.PlacedNetworks.partitionRegion;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.Mode;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RepairTest {

  @Test
  void movesEveryFragmentOfALostWorkerToTheSpareOfItsZone() {
    Topology topology = createTopology(15, 5_000);
    Mode mode = Placement.planInitialNetwork(topology, createGrid(1, 500)).mode();

    Repair.Result result = planRepair(topology, mode, "w4");

    assertThat(result.refusals()).isEmpty();
    assertThat(result.tasksByName()).isNotEmpty();
    for (Mode.Task task : mode.tasks()) {
      assertThat(result.tasksByName().getOrDefault(task.name(), task).hosts())
          .isEqualTo(task.hosts().stream().map(host -> host.equals("w4") ? "w13" : host).toList());
    }
  }

  @Test
  void leavesARegionDegradedInsteadOfOverloadingASurvivor() {
    Topology topology = createTopology(6, 0);
    Mode mode = Placement.planInitialNetwork(topology, createGrid(2, 290)).mode();

    Repair.Result result = planRepair(topology, mode, "w2");

    assertThat(result.tasksByName()).isEmpty();
    assertThat(result.refusals())
        .singleElement()
        .asString()
        .contains("r0-stage0-0 and 119 more", "worker w5", "limit of 80%");
  }

  @Test
  void repairsTheRegionsThatFit() {
    Topology topology = createTopology(6, 0);
    Mode mode = Placement.planInitialNetwork(topology, createGrid(4, 95)).mode();

    Repair.Result result = planRepair(topology, mode, "w2");

    assertThat(result.tasksByName()).hasSize(120);
    assertThat(result.refusals()).hasSize(1);
  }

  @Test
  void countsTheLoadOfAChangeInProgress() {
    Topology topology = createTopology(3, 0);
    Mode.Task degraded = createTask(createComponent("degraded", 20_000, 2, "sub"), "w0", "w1");
    Mode pending =
        createMode(createTask(createComponent("added", 30_000, 1, "sub"), "w2"), degraded);
    Placement placement = createPlacement(topology, "w0");

    assertThat(
            Repair.planMoves(
                    new Repair.Request(
                        placement, createMode(degraded), null, Set.of("degraded"), false))
                .tasksByName())
        .hasSize(1);
    assertThat(
            Repair.planMoves(
                    new Repair.Request(
                        placement, createMode(degraded), pending, Set.of("degraded"), false))
                .tasksByName())
        .isEmpty();
  }

  @Test
  void refillsAWorkerThatReturnsAndThenMovesNothing() {
    Topology topology = createTopology(6, 0);
    Mode balanced = Placement.planInitialNetwork(topology, createGrid(8, 5)).mode();
    Mode repaired = balanced.withSchedulesOf(planRepair(topology, balanced, "w2").tasksByName());

    Mode rebalanced = repaired.withSchedulesOf(planRepair(topology, repaired).tasksByName());

    assertThat(repaired.computeLoadsUs()).doesNotContainKey("w2");
    assertThat(rebalanced.computeLoadsUs()).isEqualTo(balanced.computeLoadsUs());
    assertThat(rebalanced.splitIntoRegions())
        .allMatch(region -> partitionRegion(region).size() == 1);
    assertThat(planRepair(topology, rebalanced).tasksByName()).isEmpty();
  }

  @Test
  void leavesSpareWorkersEmpty() {
    Topology topology = createTopology(15, 5_000);
    Mode mode = Placement.planInitialNetwork(topology, createGrid(1, 500)).mode();

    assertThat(planRepair(topology, mode).tasksByName()).isEmpty();
  }

  @Test
  void leavesSpareWorkersEmptyBesideRegionsThatShareWorkers() {
    Topology topology = createTopology(60, 5_000);
    Mode mode = Placement.planInitialNetwork(topology, createGrid(4, 500)).mode();

    assertThat(mode.computeLoadsUs()).hasSizeLessThan(60);
    assertThat(planRepair(topology, mode).tasksByName()).isEmpty();
  }

  @Test
  void plansTheFinishesOfComponentsFromAnEarlierRelease() {
    Topology topology = createTopology(15, 5_000);
    Mode planned = Placement.planInitialNetwork(topology, createGrid(1, 500)).mode();
    Mode unplanned = planned.mapTasks(task -> task.withSchedule(task.hosts(), 0));

    Mode upgraded = unplanned.withSchedulesOf(planRepair(topology, unplanned).tasksByName());

    assertThat(upgraded.tasks()).allMatch(task -> task.plannedFinishUs() > 0);
    assertThat(upgraded.mapTasks(task -> task.withSchedule(task.hosts(), 0))).isEqualTo(unplanned);
    assertThat(Admission.analyzeChange(topology, upgraded, upgraded).marginAfterUs()).isPositive();
    assertThat(planRepair(topology, upgraded).tasksByName()).isEmpty();
  }

  private static Repair.Result planRepair(Topology topology, Mode mode, String... lostWorkers) {
    Set<String> names =
        mode.tasks().stream()
            .filter(task -> !Collections.disjoint(task.hosts(), List.of(lostWorkers)))
            .map(Mode.Task::name)
            .collect(Collectors.toSet());
    return Repair.planMoves(
        new Repair.Request(createPlacement(topology, lostWorkers), mode, null, names, true));
  }
}

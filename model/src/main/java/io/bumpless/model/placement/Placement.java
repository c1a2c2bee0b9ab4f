package io.bumpless.model.placement;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the worker of each replica index, for a change or a repair. The result does not depend on
 * the order of the tasks.
 *
 * @param eligibleWorkers the workers that may take new replicas
 */
public record Placement(Topology topology, Set<String> eligibleWorkers) {

  /** A region whose steps take at most this share of the workers' budget stays one fragment. */
  private static final int CHEAP_REGION_PERCENT = 20;

  /** A placed network, and the verdict on the change that leads to it. */
  public record Result(Mode mode, Admission admission) {}

  /** Places and analyzes the first network of a cluster whose workers are all up. */
  public static Result planInitialNetwork(Topology topology, Mode mode) {
    Set<String> names = mode.indexTasks().keySet();
    return new Placement(topology, Set.copyOf(topology.getNames(NodeRole.WORKER)))
        .planChange(Mode.createEmpty(mode.timing()), mode, names, names);
  }

  /**
   * Places {@code placedNames} and analyzes the change. Only if that is refused, and moving {@code
   * movableNames} as well helps, do those move.
   */
  public Result planChange(
      Mode oldMode, Mode newMode, Set<String> placedNames, Set<String> movableNames) {
    Mode placed = placeTasks(newMode, placedNames);
    Admission admission = Admission.analyzeChange(topology, oldMode, placed);
    if (!admission.listRefusals().isEmpty() && !movableNames.isEmpty()) {
      Mode moved = rescheduleTasks(placed, movableNames);
      Admission movedAdmission =
          moved.equals(placed) ? admission : Admission.analyzeChange(topology, oldMode, moved);
      // If only the overlap stays unproven, an operator who accepts that gets a proven network.
      boolean isProvenOnlyByMoving =
          admission.marginAfterUs() < 0 && movedAdmission.marginAfterUs() >= 0;
      // A revert is admitted without a proof, but an overloaded worker would never catch up.
      boolean isBoundedOnlyByMoving =
          isOverloaded(admission, placed) && !isOverloaded(movedAdmission, moved);
      if (movedAdmission.capacityRefusals().isEmpty()
          && (movedAdmission.deadlineRefusals().isEmpty()
              || isProvenOnlyByMoving
              || isBoundedOnlyByMoving)) {
        return new Result(moved, movedAdmission);
      }
    }
    return new Result(placed, admission);
  }

  /**
   * Gives the tasks {@code names} their declared count of eligible hosts, in different zones or on
   * their pinned nodes, and moves as few replicas as that allows.
   */
  public Mode placeTasks(Mode mode, Set<String> names) {
    return placeRegions(mode, names, names, task -> task.hosts().isEmpty());
  }

  /** Schedules those of {@code names} that are not pinned again, starting from their hosts. */
  public Mode rescheduleTasks(Mode mode, Set<String> names) {
    return placeRegions(
        mode,
        names,
        Set.of(),
        task -> names.contains(task.name()) && task.spec().nodes().isEmpty());
  }

  /** Moves replicas to workers that have far less load than the others. */
  public Mode rebalanceWorkers(Mode mode) {
    return new Rebalancer(new WorkerPool(topology, eligibleWorkers, mode), topology)
        .rebalanceWorkers(mode);
  }

  private Mode placeRegions(
      Mode mode, Set<String> names, Set<String> revisedNames, Predicate<Mode.Task> isMovable) {
    if (names.isEmpty()) {
      return mode;
    }
    WorkerPool pool = new WorkerPool(topology, eligibleWorkers, mode);
    // Regions with pinned nodes choose first, and then the heaviest, as in bin packing.
    List<RegionPlacement> regions =
        mode.splitIntoRegions().stream()
            .filter(region -> region.stream().anyMatch(task -> names.contains(task.name())))
            .sorted(
                Comparator.comparing(Placement::isUnpinned)
                    .thenComparingLong(region -> -sumReplicaLoadsUs(region)))
            .map(region -> new RegionPlacement(pool, region))
            .toList();
    regions.forEach(region -> region.reviseHosts(revisedNames));
    CostModel costs = new CostModel(topology);
    long budgetUs = costs.getWorkerBudgetUs(mode.timing());
    long totalLoadUs = sumReplicaLoadsUs(mode.tasks());
    Map<String, List<String>> hostsByName = new HashMap<>();
    for (RegionPlacement region : regions) {
      region.scheduleTasks(
          costs,
          mode.timing(),
          isMovable,
          computeFairWidth(region.getTasks(), totalLoadUs, budgetUs));
      region.getTasks().forEach(task -> hostsByName.put(task.name(), task.hosts()));
    }
    return mode.withHosts(hostsByName);
  }

  /** Returns a region's share of the workers, after one spare for the repair of each pipeline. */
  private int computeFairWidth(List<Mode.Task> region, long totalLoadUs, long budgetUs) {
    long loadUs = Demand.sumTasks(region).loadUs();
    if (loadUs <= budgetUs * CHEAP_REGION_PERCENT / 100) {
      return 1;
    }
    int spareCount = region.stream().mapToInt(task -> task.spec().replicas()).max().orElseThrow();
    return (int) Math.max(1, (eligibleWorkers.size() - spareCount) * loadUs / totalLoadUs);
  }

  private static boolean isOverloaded(Admission admission, Mode mode) {
    long periodUs = CostModel.getPeriodUs(mode.timing());
    return admission.workerLoadsUs().values().stream().anyMatch(loadUs -> loadUs > periodUs);
  }

  private static boolean isUnpinned(List<Mode.Task> region) {
    return region.stream().allMatch(task -> task.spec().nodes().isEmpty());
  }

  private static long sumReplicaLoadsUs(List<Mode.Task> tasks) {
    return tasks.stream()
        .mapToLong(task -> Demand.of(task).loadUs() * task.spec().replicas())
        .sum();
  }
}

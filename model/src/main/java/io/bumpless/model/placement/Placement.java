package io.bumpless.model.placement;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.AnalysisCache;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the worker of each replica index, for a change or a repair. The result does not depend on
 * the order of the tasks.
 *
 * @param eligibleWorkers the workers that may take new replicas
 * @param slowWorkers they take replicas only after the idle workers that are otherwise like them.
 *     That changes no verdict
 */
public record Placement(Topology topology, Set<String> eligibleWorkers, Set<String> slowWorkers) {

  /** New tasks join running fragments if they add at most this share of the budget to a worker. */
  private static final int MAX_ATTACHED_LOAD_PERCENT = 10;

  /**
   * A placed network, and the verdict on the change that leads to it.
   *
   * @param earlyMoves steps that must end one after another before the change is planned again.
   *     Each has running tasks on new hosts, by name
   */
  public record Result(Mode mode, Admission admission, List<Map<String, Mode.Task>> earlyMoves) {
    public boolean isAdmitted() {
      return admission.listRefusals().isEmpty();
    }

    public Result withAdmission(Admission newAdmission) {
      return new Result(mode, newAdmission, earlyMoves);
    }
  }

  /** Creates a placement that knows no slow worker. */
  public Placement(Topology topology, Set<String> eligibleWorkers) {
    this(topology, eligibleWorkers, Set.of());
  }

  /** Places and analyzes the first network of a cluster whose workers are all up. */
  public static Result planInitialNetwork(Topology topology, Mode mode) {
    Set<String> names = mode.indexTasks().keySet();
    return new Placement(topology, Set.copyOf(topology.getNames(NodeRole.WORKER)))
        .planChange(
            Mode.createEmpty(mode.timing()),
            mode,
            names,
            names::contains,
            /* allowsEarlyMoves= */ false,
            new AnalysisCache());
  }

  /**
   * Places {@code placedNames} and analyzes the change. Only if that is refused are the regions
   * that {@code isInScope} accepts scheduled again, with {@link Result#earlyMoves} as the last
   * resort.
   */
  public Result planChange(
      Mode oldMode,
      Mode newMode,
      Set<String> placedNames,
      Predicate<String> isInScope,
      boolean allowsEarlyMoves,
      AnalysisCache cache) {
    return new ChangePlacement(this, oldMode, newMode, placedNames, isInScope, cache)
        .findPlacement(allowsEarlyMoves);
  }

  /**
   * Gives the tasks {@code names} their declared count of eligible hosts, in different zones or on
   * their pinned nodes, and moves as few replicas as that allows.
   */
  public Mode placeTasks(Mode mode, Set<String> names) {
    if (names.isEmpty()) {
      return mode;
    }
    WorkerPool pool = new WorkerPool(this, mode);
    CostModel costs = new CostModel(topology);
    long budgetUs = ScheduleSearch.getBudgetUs(costs, mode.timing());
    List<List<Mode.Task>> regions = poolNewRegions(findRegions(mode, names), budgetUs);
    List<RegionPlacement> placements = new ArrayList<>();
    for (List<Mode.Task> region : regions) {
      placements.add(new RegionPlacement(pool, region));
      placements.getLast().reviseHosts(names);
    }
    long totalLoadUs = sumReplicaLoadsUs(mode.tasks());
    for (int index = 0; index < regions.size() && !pool.getEligibleWorkers().isEmpty(); index++) {
      List<Mode.Task> region = regions.get(index);
      if (!placeWithoutSearch(region, placements.get(index), budgetUs)) {
        placements
            .get(index)
            .scheduleTasks(
                costs,
                mode,
                task -> task.hosts().isEmpty(),
                (double) sumReplicaLoadsUs(region) / totalLoadUs);
      }
    }
    Set<String> newNames =
        mode.tasks().stream()
            .filter(task -> task.hosts().isEmpty())
            .map(Mode.Task::name)
            .collect(Collectors.toSet());
    return SlowPlacement.spreadTasks(
        this, collectTasks(mode, placements), task -> newNames.contains(task.name()));
  }

  /** Gives planned finishes to the regions of {@code names}, and moves nothing. */
  Mode planFinishes(Mode mode, Set<String> names) {
    WorkerPool pool = new WorkerPool(this, mode);
    long budgetUs = ScheduleSearch.getBudgetUs(new CostModel(topology), mode.timing());
    List<RegionPlacement> cheapRegions = new ArrayList<>();
    Set<String> otherNames = new HashSet<>();
    for (List<Mode.Task> region : findRegions(mode, names)) {
      if (isCheap(region, budgetUs)) {
        cheapRegions.add(new RegionPlacement(pool, region));
        cheapRegions.getLast().planStages();
      } else {
        otherNames.add(region.getFirst().name());
      }
    }
    return rescheduleTasks(collectTasks(mode, cheapRegions), otherNames, 0);
  }

  /**
   * Schedules the regions of {@code names} again. Those of {@code names} may move that are not
   * pinned, and have less state than {@code maxStateBytes}.
   */
  Mode rescheduleTasks(Mode mode, Set<String> names, long maxStateBytes) {
    WorkerPool pool = new WorkerPool(this, mode);
    List<Mode.Task> tasks = findRegions(mode, names).stream().flatMap(List::stream).toList();
    if (tasks.isEmpty() || pool.getEligibleWorkers().isEmpty()) {
      return mode;
    }
    Set<String> movableNames =
        tasks.stream()
            .filter(
                task ->
                    task.hosts().isEmpty()
                        || (isMovable(task, names) && task.stateBytes() < maxStateBytes))
            .map(Mode.Task::name)
            .collect(Collectors.toSet());
    RegionPlacement placement = new RegionPlacement(pool, tasks);
    placement.scheduleTasks(
        new CostModel(topology),
        mode,
        task ->
            task.hosts().isEmpty()
                || (movableNames.contains(task.name()) && !task.spec().hasLongPeriod()),
        (double) sumReplicaLoadsUs(tasks) / sumReplicaLoadsUs(mode.tasks()));
    return SlowPlacement.spreadTasks(
        this, collectTasks(mode, List.of(placement)), task -> movableNames.contains(task.name()));
  }

  /** Moves replicas to workers that have far less load than the others. */
  public Mode rebalanceWorkers(Mode mode) {
    return new Rebalancer(new WorkerPool(this, mode), slowWorkers).rebalanceWorkers(mode);
  }

  /** Returns false, and changes nothing, unless {@code region} is cheap or gains few tasks. */
  private static boolean placeWithoutSearch(
      List<Mode.Task> region, RegionPlacement placement, long budgetUs) {
    boolean hasAllHosts = placement.getTasks().stream().noneMatch(task -> task.hosts().isEmpty());
    if (!isNew(region)) {
      return hasAllHosts || placement.attachNewTasks(budgetUs * MAX_ATTACHED_LOAD_PERCENT / 100);
    }
    if (!isCheap(region, budgetUs)) {
      return false;
    }
    if (hasAllHosts) {
      placement.planStages();
      return true;
    }
    return isUnpinned(region) && placement.placeAsOneFragment(budgetUs);
  }

  private static boolean isCheap(List<Mode.Task> region, long budgetUs) {
    return Demand.sumTasks(region).loadUs() <= budgetUs * ScheduleSearch.MIN_LOAD_PERCENT / 100;
  }

  private static boolean isMovable(Mode.Task task, Set<String> movableNames) {
    return movableNames.contains(task.name()) && task.spec().nodes().isEmpty();
  }

  private static List<List<Mode.Task>> findRegions(Mode mode, Set<String> names) {
    return sortRegions(
        mode.splitIntoRegions().stream()
            .filter(region -> region.stream().anyMatch(task -> names.contains(task.name()))));
  }

  /** Regions with pinned nodes choose first, and then the heaviest, as in bin packing. */
  private static List<List<Mode.Task>> sortRegions(Stream<List<Mode.Task>> regions) {
    return regions
        .map(region -> Map.entry(region, sumReplicaLoadsUs(region)))
        .sorted(
            Comparator.<Map.Entry<List<Mode.Task>, Long>, Boolean>comparing(
                    region -> isUnpinned(region.getKey()))
                .thenComparingLong(region -> -region.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Joins the new regions that need several workers, so that one schedule lets each use the time in
   * which the others wait for their longest steps.
   */
  private static List<List<Mode.Task>> poolNewRegions(
      List<List<Mode.Task>> regions, long budgetUs) {
    List<Mode.Task> pooled = new ArrayList<>();
    List<List<Mode.Task>> others = new ArrayList<>();
    for (List<Mode.Task> region : regions) {
      if (isNew(region)
          && region.stream().anyMatch(task -> task.spec().nodes().isEmpty())
          && !isCheap(region, budgetUs)) {
        pooled.addAll(region);
      } else {
        others.add(region);
      }
    }
    return sortRegions(
        Stream.concat(Stream.of(pooled), others.stream()).filter(region -> !region.isEmpty()));
  }

  private static Mode collectTasks(Mode mode, List<RegionPlacement> placements) {
    Map<String, Mode.Task> tasksByName = new HashMap<>();
    for (RegionPlacement placement : placements) {
      placement.getTasks().forEach(task -> tasksByName.put(task.name(), task));
    }
    return mode.withSchedulesOf(tasksByName);
  }

  private static boolean isNew(List<Mode.Task> region) {
    return region.stream().allMatch(task -> task.hosts().isEmpty());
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

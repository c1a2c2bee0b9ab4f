package io.bumpless.model.placement;

import static io.bumpless.model.plan.Fragments.HOP_US;

import io.bumpless.model.Timing;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.analysis.ResponseTimeAnalysis;
import io.bumpless.model.placement.ListSchedule.Stealing;
import io.bumpless.model.placement.ListSchedule.Variant;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Searches for a narrow and coarse {@link ListSchedule} that leaves a good margin. The width is the
 * count of open host lists. Each worker and each fragment on a cycle's path is one more that may
 * stall, so a wider or finer schedule must gain time to be chosen.
 *
 * <p>The search tries a fixed list of variants at no more than nine widths. Its time thus depends
 * only on the size of the graph, and its result not on the speed of the machine.
 */
final class ScheduleSearch {
  /** A host list is not worth its messages for less than this share of the budget. */
  static final int MIN_LOAD_PERCENT = 20;

  /** Each further fragment per host list must gain this share of the budget. */
  private static final double FRAGMENT_COST_SHARE = 0.01;

  /**
   * The same for each further group per host list, since gateways have the fewest packets to spare.
   */
  private static final double AREA_COST_SHARE = 0.05;

  /** The same for twice the host lists, which would otherwise be spares. */
  private static final double WIDTH_COST_SHARE = 0.25;

  /**
   * The least share of the host lists that stays idle, for repair and for leaving slow machines.
   */
  private static final int SPARE_PERCENT = 12;

  /**
   * Larger shares of spares, for which a schedule must meet the target. The busy workers are then
   * the fastest ones, which gains far more than a margin; see journal/leaving-slow-workers.md.
   */
  private static final List<Integer> AMPLE_SPARE_PERCENTS = List.of(38, 25);

  /** An even width replaces one that is narrower by up to this share. */
  private static final int MAX_ROUNDING_PERCENT = 10;

  /** A schedule that takes more of its window is worth spare workers, or further moves. */
  private static final int TARGET_PERCENT = 85;

  /** Time beyond this share of the window is what later changes need, so it has an extra weight. */
  private static final int AMPLE_PERCENT = 72;

  private static final int SCARCE_TIME_WEIGHT = 3;

  /** The grains, as fractions of the mean load of a host list. */
  private static final List<Integer> GRAIN_DIVISORS = List.of(1, 3, 6, 12, 24);

  /** The further grains for a schedule that misses the budget by less than a tenth. */
  private static final List<Integer> EXTRA_GRAIN_DIVISORS = List.of(8, 10, 14, 17, 20, 32);

  /** The analysis takes most of the time, so it rates only this many variants of each width. */
  private static final int ANALYZED_COUNT = 3;

  /** Lists that overlap can use the remaining workers of a cluster with fewer lists than this. */
  private static final int MAX_OVERLAPPED_WIDTH = 4;

  /** Hubs take at most one in this many spare host lists. */
  private static final int SPARES_PER_HUB = 4;

  /** What a schedule lacks, from the least to the most severe. */
  private enum Shortage {
    NONE,
    IDLE_TIME,
    DEADLINE,
    PERIOD,
    MEMORY
  }

  /**
   * {@code makespanUs} holds while a change is prepared. {@code scoreUs} is that, with the cost of
   * the fragments if nothing is lacking.
   */
  private record Candidate(
      ListSchedule schedule, long makespanUs, Shortage shortage, long scoreUs) {}

  private static final Comparator<Candidate> BEST_FIRST =
      Comparator.comparing(Candidate::shortage).thenComparingLong(Candidate::scoreUs);

  private final CostModel costs;
  private final Timing timing;
  private final WorkerPool pool;
  private final HostLists hostLists;
  private final TaskGraph graph;
  private final Predicate<Mode.Task> isMovable;
  private final long budgetUs;
  private final long loadUs;
  private final Set<String> movableNames;
  private final boolean mayMoveRunningTasks;
  private int firstWidth = 1;

  /** {@code tasks} are of {@code mode}, and not part of the load of {@code pool}. */
  ScheduleSearch(
      CostModel costs,
      Mode mode,
      WorkerPool pool,
      Pipelines pipelines,
      List<Mode.Task> tasks,
      Predicate<Mode.Task> isMovable) {
    this.costs = costs;
    timing = mode.timing();
    this.pool = pool;
    this.isMovable = isMovable;
    List<Mode.Task> movable = tasks.stream().filter(isMovable).toList();
    hostLists = new HostLists(pool, pipelines, tasks, movable);
    graph = new TaskGraph(tasks, mode.substations());
    budgetUs = getBudgetUs(costs, timing);
    loadUs = Demand.sumTasks(tasks).loadUs();
    movableNames = movable.stream().map(Mode.Task::name).collect(Collectors.toSet());
    mayMoveRunningTasks = movable.stream().anyMatch(task -> !task.hosts().isEmpty());
  }

  /** Returns the workers' part of the deadline, or a useful scale if the links take all of it. */
  static long getBudgetUs(CostModel costs, Timing timing) {
    return Math.max(costs.getWorkerBudgetUs(timing), Math.max(HOP_US, timing.deadlineUs() / 20));
  }

  /** Returns the scheduled tasks, which have {@code loadShare} of the load of the cluster. */
  List<Mode.Task> findSchedule(double loadShare) {
    return movableNames.isEmpty()
        ? searchFixedHosts().schedule.listPlacedTasks()
        : isolateHubs(searchWidths(loadShare), loadShare);
  }

  /** Gives {@link Hubs} spare host lists of their own, unless that costs a needed margin. */
  private List<Mode.Task> isolateHubs(Candidate best, double loadShare) {
    List<Mode.Task> tasks = best.schedule.listPlacedTasks();
    List<Mode.Task> hubs = Hubs.listSharingHubs(tasks, task -> movableNames.contains(task.name()));
    int width = best.schedule.getWidth();
    int spareCount = (int) ((getMaxWidth() - 1) * loadShare) - width;
    int hubCount = Math.min(hubs.size(), Math.ceilDiv(spareCount, SPARES_PER_HUB));
    if (hubCount <= 0) {
      return tasks;
    }
    List<Processor.Capacity> capacities = hostLists.listCapacities(width + hubCount);
    Map<String, Mode.Task> isolatedHubs = new HashMap<>();
    for (int index = 0; index < hubCount; index++) {
      Mode.Task hub = hubs.get(index);
      Processor.Capacity spare = capacities.get(width + index);
      if (spare.otherLoadUs() == 0
          && spare.sharingCount() == 1
          && hub.stateBytes() <= spare.freeBytes()) {
        isolatedHubs.put(hub.name(), hub.withFirstHosts(spare.hosts(), hub.plannedFinishUs()));
      }
    }
    List<Mode.Task> isolated =
        tasks.stream().map(task -> isolatedHubs.getOrDefault(task.name(), task)).toList();
    return boundMakespanUs(isolated) <= Math.max(best.makespanUs, getTargetUs()) ? isolated : tasks;
  }

  private int getMaxWidth() {
    return Math.max(1, pool.getEligibleWorkers().size() / hostLists.getReplicaCount());
  }

  private Candidate searchFixedHosts() {
    firstWidth = hostLists.listCapacities(0).size();
    return searchVariants(0, GRAIN_DIVISORS);
  }

  private Candidate searchWidths(double loadShare) {
    int workerCount = pool.getEligibleWorkers().size();
    int maxWidth = getMaxWidth();
    boolean canOverlap =
        maxWidth < MAX_OVERLAPPED_WIDTH && workerCount > maxWidth * hostLists.getReplicaCount();
    if (exceedsCapacity(workerCount)) {
      // An operator may still apply it unproven, so it needs an even placement.
      int width = limitWidth((long) Math.ceil(maxWidth * loadShare));
      return planSchedule(width, createVariant(width, GRAIN_DIVISORS.get(2), Stealing.BALANCED));
    }
    long minLoadUs = Math.max(graph.getCriticalPathUs(), budgetUs * MIN_LOAD_PERCENT / 100);
    firstWidth =
        limitWidth(
            Math.min(
                Math.ceilDiv(loadUs, minLoadUs), shareWidth(maxWidth, SPARE_PERCENT, loadShare)));
    Optional<Candidate> narrow = searchNarrowWidths(maxWidth, loadShare);
    if (narrow.isPresent()) {
      return narrow.get();
    }
    int width = firstWidth;
    Candidate best = searchVariants(width, GRAIN_DIVISORS);
    // Regions that are placed later need their share, so a better margin justifies no more.
    long ownWidth = (long) ((maxWidth - 1) * loadShare);
    for (long wider :
        new long[] {
          Math.min(2L * width, maxWidth - 1), maxWidth - 1, maxWidth, canOverlap ? workerCount : 0
        }) {
      int nextWidth =
          limitWidth(best.shortage == Shortage.NONE ? Math.min(wider, ownWidth) : wider);
      if (nextWidth > width && !meetsTarget(best)) {
        width = nextWidth;
        best = chooseBest(List.of(best, searchVariants(width, GRAIN_DIVISORS)));
      }
    }
    if (best.shortage == Shortage.DEADLINE && best.makespanUs < budgetUs + budgetUs / 10) {
      best = chooseBest(List.of(best, searchVariants(width, EXTRA_GRAIN_DIVISORS)));
    }
    return best;
  }

  /**
   * Returns the narrowest schedule that meets the target with an ample share of spares. Its groups
   * stay on their own host lists, or fewer workers would give each gateway more peers.
   */
  private Optional<Candidate> searchNarrowWidths(int maxWidth, double loadShare) {
    return AMPLE_SPARE_PERCENTS.stream()
        .map(sparePercent -> shareWidth(maxWidth, sparePercent, loadShare))
        .flatMap(this::listNearbyWidths)
        .map(this::limitWidth)
        .distinct()
        .sorted()
        .filter(width -> width < firstWidth)
        .filter(width -> CostModel.addPreparationLoad(loadUs / width) < getTargetUs())
        .map(width -> searchVariants(width, GRAIN_DIVISORS, List.of(Stealing.CONFINED)))
        .filter(this::meetsTarget)
        .findFirst();
  }

  /**
   * Returns the nearest width that equal groups share evenly, and {@code width} if that saves
   * enough spares. A group with one list fewer than the others would set the margin of all.
   */
  private Stream<Long> listNearbyWidths(long width) {
    long groupCount = Math.max(1, graph.countGroups());
    long evenWidth =
        width < groupCount ? width : (width + groupCount / 2) / groupCount * groupCount;
    return evenWidth >= width && evenWidth <= width + width * MAX_ROUNDING_PERCENT / 100
        ? Stream.of(evenWidth)
        : Stream.of(width, evenWidth);
  }

  /** Returns {@code loadShare} of the host lists that are no spares. */
  private static long shareWidth(int maxWidth, int sparePercent, double loadShare) {
    return (long) ((maxWidth - Math.max(1, maxWidth * sparePercent / 100)) * loadShare);
  }

  private long getTargetUs() {
    return getWindowUs() * TARGET_PERCENT / 100;
  }

  private boolean meetsTarget(Candidate candidate) {
    return candidate.shortage == Shortage.NONE && candidate.makespanUs <= getTargetUs();
  }

  /**
   * Returns the time that a schedule has: one that is longer than the period delays the next tick.
   */
  private long getWindowUs() {
    return Math.min(budgetUs, CostModel.getPeriodUs(timing));
  }

  /** Returns true if the mean load alone exceeds the budget or the period. */
  private boolean exceedsCapacity(int workerCount) {
    long replicaLoadUs = pool.getEligibleWorkers().stream().mapToLong(pool::getLoadUs).sum();
    for (TaskGraph.Vertex vertex : graph.vertices) {
      replicaLoadUs += vertex.costUs * Math.min(workerCount, vertex.task.spec().replicas());
    }
    return replicaLoadUs / workerCount > getWindowUs();
  }

  private int limitWidth(long width) {
    int currentWidth = hostLists.getCurrentWidth();
    return Math.clamp(width, Math.max(1, currentWidth), currentWidth + movableNames.size());
  }

  private Candidate searchVariants(int width, List<Integer> grainDivisors) {
    return searchVariants(width, grainDivisors, List.of(Stealing.values()));
  }

  private Candidate searchVariants(
      int width, List<Integer> grainDivisors, List<Stealing> stealings) {
    List<Candidate> candidates = new ArrayList<>();
    for (Variant variant : listVariants(width, grainDivisors, stealings)) {
      Candidate candidate = planSchedule(width, variant);
      // A finer grain would move more running tasks.
      if (mayMoveRunningTasks && meetsTarget(candidate)) {
        candidate = analyzeSchedule(candidate);
        if (meetsTarget(candidate)) {
          return candidate;
        }
      }
      candidates.add(candidate);
      candidates.sort(BEST_FIRST);
      candidates.subList(Math.min(ANALYZED_COUNT, candidates.size()), candidates.size()).clear();
    }
    return chooseBest(candidates.stream().map(this::analyzeSchedule).toList());
  }

  /** Returns the variants from the coarsest on. Without several processors, nothing is stolen. */
  private List<Variant> listVariants(
      int width, List<Integer> grainDivisors, List<Stealing> stealings) {
    return grainDivisors.stream()
        .flatMap(
            divisor ->
                stealings.stream()
                    .limit(width > 1 && divisor > 1 ? stealings.size() : 1)
                    .map(stealing -> createVariant(width, divisor, stealing)))
        .distinct()
        .toList();
  }

  private Variant createVariant(int width, int grainDivisor, Stealing stealing) {
    long meanLoadUs = Math.ceilDiv(loadUs, width == 0 ? firstWidth : width);
    return new Variant(Math.max(HOP_US, meanLoadUs / grainDivisor), stealing);
  }

  private static Candidate chooseBest(List<Candidate> candidates) {
    return Collections.min(candidates, BEST_FIRST);
  }

  /** Rates a variant by the makespan that the list schedule itself predicts. */
  private Candidate planSchedule(int width, Variant variant) {
    List<Processor.Capacity> capacities = hostLists.listCapacities(width);
    // Where the limit cannot hold, all processors should exceed it equally.
    long meanLoadUs =
        (loadUs * capacities.getFirst().sharingCount()
                + capacities.stream().mapToLong(Processor.Capacity::otherLoadUs).sum())
            / Math.max(1, width);
    long maxLoadUs = CostModel.getMaxLoadUs(timing);
    ListSchedule schedule =
        new ListSchedule(
            graph,
            isMovable,
            capacities,
            meanLoadUs < maxLoadUs ? maxLoadUs : meanLoadUs + meanLoadUs / 50,
            variant);
    schedule.mergeFragments(budgetUs * MIN_LOAD_PERCENT / 100);
    return rateSchedule(schedule, CostModel.addPreparationLoad(schedule.getMakespanUs()));
  }

  /** Rates a schedule by the bound that admission will compute. */
  private Candidate analyzeSchedule(Candidate candidate) {
    return rateSchedule(candidate.schedule, boundMakespanUs(candidate.schedule.listPlacedTasks()));
  }

  private long boundMakespanUs(List<Mode.Task> tasks) {
    return ResponseTimeAnalysis.boundMakespanUs(costs, timing, tasks, pool::getLoadUs);
  }

  private Candidate rateSchedule(ListSchedule schedule, long makespanUs) {
    Shortage shortage = findShortage(schedule, makespanUs);
    double costShare =
        FRAGMENT_COST_SHARE * schedule.countFragments()
            + AREA_COST_SHARE * schedule.countAreaProcessors()
            + WIDTH_COST_SHARE * schedule.getWidth();
    long scarceUs = Math.max(0, makespanUs - getWindowUs() * AMPLE_PERCENT / 100);
    long scoreUs =
        switch (shortage) {
          case NONE, IDLE_TIME ->
              makespanUs
                  + SCARCE_TIME_WEIGHT * scarceUs
                  + (long) (costShare * budgetUs / firstWidth);
          case DEADLINE, MEMORY -> makespanUs;
          case PERIOD -> schedule.getMaxLoadUs();
        };
    return new Candidate(schedule, makespanUs, shortage, scoreUs);
  }

  private Shortage findShortage(ListSchedule schedule, long makespanUs) {
    if (schedule.lacksMemory()) {
      return Shortage.MEMORY;
    }
    if (CostModel.addPreparationLoad(schedule.getMaxLoadUs()) > CostModel.getPeriodUs(timing)) {
      return Shortage.PERIOD;
    }
    if (makespanUs > budgetUs) {
      return Shortage.DEADLINE;
    }
    return schedule.getMaxLoadUs() > CostModel.getMaxLoadUs(timing)
        ? Shortage.IDLE_TIME
        : Shortage.NONE;
  }
}

package io.bumpless.model.placement;

import static io.bumpless.model.plan.Fragments.HOP_US;

import io.bumpless.model.Timing;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.analysis.ResponseTimeAnalysis;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for the narrowest and coarsest {@link ListSchedule} of some regions that leaves a good
 * margin. The width is the count of host lists, and the grain is the size of a fragment. Each
 * worker and each fragment on a cycle's path is one more that may stall, so a wider or finer
 * schedule must gain time to be chosen.
 *
 * <p>The search rates at most {@link #MAX_GRAIN_COUNT} grains at each of five widths. Its time thus
 * depends only on the size of the graph, and its result not on the machine.
 */
final class ScheduleSearch {
  /** A host list is not worth its messages for less than this share of the budget. */
  static final int MIN_LOAD_PERCENT = 20;

  /** The share of the budget that a wider or finer schedule must gain. */
  private static final int MIN_GAIN_PERCENT = 2;

  /** The share of the host lists that stays idle, for repair and for leaving slow machines. */
  private static final int SPARE_PERCENT = 12;

  /** Above this share of the budget or the period, later changes would lack room. */
  private static final int TARGET_PERCENT = 75;

  private static final int MAX_GRAIN_COUNT = 7;
  private static final long MIN_GRAIN_US = 2 * HOP_US;

  /** Lists that overlap can use the remaining workers of a cluster with fewer lists than this. */
  private static final int MAX_OVERLAPPED_WIDTH = 4;

  /** How well a schedule fits, from the best to the worst. */
  private enum Fit {
    MEETS_TARGET,
    MEETS_LIMITS,
    LACKS_TIME,
    MISSES_DEADLINE,
    LACKS_MEMORY
  }

  private record Candidate(List<Mode.Task> tasks, Fit fit, long makespanUs) {}

  private final CostModel costs;
  private final Timing timing;
  private final WorkerPool pool;
  private final HostLists hostLists;
  private final TaskGraph graph;
  private final Predicate<Mode.Task> isMovable;
  private final long budgetUs;
  private final long loadUs;
  private final boolean mayMoveRunningTasks;

  /** {@code tasks} are not part of the load of {@code pool}. */
  ScheduleSearch(
      CostModel costs,
      Timing timing,
      WorkerPool pool,
      Pipelines pipelines,
      List<Mode.Task> tasks,
      Predicate<Mode.Task> isMovable) {
    this.costs = costs;
    this.timing = timing;
    this.pool = pool;
    this.isMovable = isMovable;
    List<Mode.Task> movable = tasks.stream().filter(isMovable).toList();
    hostLists = new HostLists(pool, pipelines, tasks, movable);
    graph = new TaskGraph(tasks);
    budgetUs = costs.getWorkerBudgetUs(timing);
    loadUs = Demand.sumTasks(tasks).loadUs();
    mayMoveRunningTasks = movable.stream().anyMatch(task -> !task.hosts().isEmpty());
  }

  /** Returns the scheduled tasks, which have {@code loadShare} of the load of the cluster. */
  List<Mode.Task> findSchedule(double loadShare) {
    int replicaCount = hostLists.getReplicaCount();
    if (replicaCount == 0) {
      return searchGrains(0, null).tasks;
    }
    int workerCount = pool.getEligibleWorkers().size();
    int maxWidth = Math.max(1, workerCount / replicaCount);
    if (exceedsCapacity(workerCount, replicaCount)) {
      int width = limitWidth(maxWidth);
      return rateSchedule(width, Math.max(MIN_GRAIN_US, loadUs / width / 4)).tasks;
    }
    int spareCount = Math.max(1, maxWidth * SPARE_PERCENT / 100);
    long minLoadUs = Math.max(graph.getCriticalPathUs(), budgetUs * MIN_LOAD_PERCENT / 100);
    int width =
        limitWidth(
            Math.min(Math.ceilDiv(loadUs, minLoadUs), (long) ((maxWidth - spareCount) * loadShare)));
    Candidate best = searchGrains(width, null);
    for (int wider : new int[] {2 * width, 4 * width}) {
      wider = limitWidth(Math.min(wider, maxWidth - 1));
      if (wider > width && best.fit.compareTo(getAcceptedFit(loadShare)) > 0) {
        width = wider;
        best = searchGrains(width, best);
      }
    }
    boolean canOverlap = maxWidth < MAX_OVERLAPPED_WIDTH && workerCount > maxWidth * replicaCount;
    for (int wider : new int[] {maxWidth, canOverlap ? workerCount : 0}) {
      wider = limitWidth(wider);
      if (wider > width && best.fit.compareTo(Fit.MEETS_LIMITS) > 0) {
        width = wider;
        best = searchGrains(width, best);
      }
    }
    return best.tasks;
  }

  /** Only the first of several searches, or an only one, may take more than its share for a margin. */
  private Fit getAcceptedFit(double loadShare) {
    return mayMoveRunningTasks || loadShare < 0.5 ? Fit.MEETS_LIMITS : Fit.MEETS_TARGET;
  }

  /** Returns true if no schedule can fit, so that none is worth searching for. */
  private boolean exceedsCapacity(int workerCount, int replicaCount) {
    long replicaLoadUs =
        graph.vertices.stream()
            .mapToLong(vertex -> vertex.costUs * Math.min(replicaCount, vertex.task.spec().replicas()))
            .sum();
    return replicaLoadUs / workerCount > Math.min(budgetUs, CostModel.getPeriodUs(timing))
        && replicaLoadUs / workerCount > graph.getCriticalPathUs();
  }

  private int limitWidth(long width) {
    return Math.clamp(width, Math.max(1, hostLists.getCurrentWidth()), hostLists.getCurrentWidth() + graph.vertices.size());
  }

  private Candidate searchGrains(int width, @Nullable Candidate narrower) {
    long grainUs = Math.max(MIN_GRAIN_US, loadUs / Math.max(1, width) + loadUs / Math.max(1, width) / 16);
    Candidate best = rateSchedule(width, grainUs);
    for (int count = 1, missCount = 0; count < MAX_GRAIN_COUNT && missCount < 3; count++) {
      if (grainUs == MIN_GRAIN_US || isSufficient(best) || width == 1 && hostLists.listCapacities(1).size() == 1 && best.fit == Fit.MEETS_TARGET) {
        break;
      }
      grainUs = Math.max(MIN_GRAIN_US, grainUs / 2);
      Candidate next = rateSchedule(width, grainUs);
      missCount = isBetter(next, best) ? 0 : missCount + 1;
      best = missCount == 0 ? next : best;
    }
    return narrower == null || isBetter(best, narrower) ? best : narrower;
  }

  /** A finer schedule would move more running tasks, or could gain too little. */
  private boolean isSufficient(Candidate candidate) {
    return mayMoveRunningTasks
        ? candidate.fit.compareTo(Fit.MEETS_LIMITS) <= 0
        : candidate.fit == Fit.MEETS_TARGET && candidate.makespanUs <= budgetUs * MIN_LOAD_PERCENT / 100;
  }

  private boolean isBetter(Candidate next, Candidate best) {
    if (next.fit != best.fit && (next.fit != Fit.MEETS_TARGET || best.fit != Fit.MEETS_LIMITS)) {
      return next.fit.compareTo(best.fit) < 0;
    }
    long minGainUs = best.fit.compareTo(Fit.MEETS_LIMITS) <= 0 ? budgetUs * MIN_GAIN_PERCENT / 100 : 0;
    return next.makespanUs + minGainUs < best.makespanUs;
  }

  private Candidate rateSchedule(int width, long grainUs) {
    long maxLoadUs = CostModel.getMaxLoadUs(timing);
    long t0 = System.nanoTime();
    ListSchedule schedule =
        new ListSchedule(
            graph,
            isMovable,
            hostLists.listCapacities(width),
            new ListSchedule.Parameters(grainUs, grainUs * Integer.getInteger("b", 100) / 100, maxLoadUs));
    List<Mode.Task> tasks = schedule.listPlacedTasks();
    long t1 = System.nanoTime();
    long makespanUs = ResponseTimeAnalysis.boundMakespanUs(costs, timing, tasks, pool::getLoadUs);
    if (Boolean.getBoolean("v") && tasks.size() > 200) System.out.printf("   width %d grain %d planned %d bound %d budget %d maxload %d mean %d fragments %d  %d+%d ms%n", width, grainUs, schedule.makespanUs, makespanUs, budgetUs, schedule.getMaxLoadUs(), loadUs / Math.max(1, width), schedule.fragmentCount, (t1 - t0) / 1000000, (System.nanoTime() - t1) / 1000000);
    long preparedUs = CostModel.addPreparationLoad(makespanUs);
    Fit fit;
    if (schedule.lacksMemory()) {
      fit = Fit.LACKS_MEMORY;
    } else if (preparedUs > budgetUs || CostModel.addPreparationLoad(schedule.getMaxLoadUs()) > CostModel.getPeriodUs(timing)) {
      fit = Fit.MISSES_DEADLINE;
    } else if (schedule.getMaxLoadUs() > maxLoadUs) {
      fit = Fit.LACKS_TIME;
    } else {
      fit = makespanUs > budgetUs * TARGET_PERCENT / 100 ? Fit.MEETS_LIMITS : Fit.MEETS_TARGET;
    }
    return new Candidate(tasks, fit, makespanUs);
  }
}

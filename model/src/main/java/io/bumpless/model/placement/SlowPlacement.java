package io.bumpless.model.placement;

import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Spreads slow components over the workers. The list schedule sees only their time on the event
 * loop, and so puts them beside their producers, where they stay unless that worker is too busy.
 */
final class SlowPlacement {
  /** A replica stays on a worker whose load, including its own, is within this share of a tick. */
  private static final int MAX_KEPT_LOAD_PERCENT = 50;

  /** Its loads include the {@link #getDensity} of the slow tasks that are placed. */
  private final WorkerPool pool;

  private final long maxKeptLoadUs;
  private final Map<String, Mode.Task> placedTasks = new HashMap<>();

  private SlowPlacement(Placement placement, Mode mode) {
    pool = new WorkerPool(placement, mode);
    maxKeptLoadUs = CostModel.getPeriodUs(mode.timing()) * MAX_KEPT_LOAD_PERCENT / 100;
  }

  /** Revises the hosts of the unpinned slow tasks that {@code isMovable} accepts. */
  static Mode spreadTasks(Placement placement, Mode mode, Predicate<Mode.Task> isMovable) {
    Predicate<Mode.Task> isRevised =
        task ->
            task.spec().hasLongPeriod() && task.spec().nodes().isEmpty() && isMovable.test(task);
    if (mode.tasks().stream().noneMatch(isRevised)) {
      return mode;
    }
    SlowPlacement spread = new SlowPlacement(placement, mode);
    for (Mode.Task task : mode.tasks()) {
      if (task.spec().hasLongPeriod() && !isRevised.test(task)) {
        spread.pool.moveDemand(getDensity(task), List.of(), task.hosts());
      }
    }
    for (List<Mode.Task> region : mode.splitIntoRegions()) {
      Pipelines pipelines = new Pipelines(spread.pool, region);
      region.stream()
          .filter(isRevised)
          .sorted(Comparator.comparingLong(task -> -getDensity(task).loadUs()))
          .forEach(task -> spread.placeTask(task, pipelines));
    }
    return mode.withSchedulesOf(spread.placedTasks);
  }

  /** Returns the time per tick that a slow task needs between its release and its due tick. */
  private static Demand getDensity(Mode.Task task) {
    return new Demand(
        Math.ceilDiv(task.spec().definition().wcetUs(), task.rate().latencyTicks()), 0);
  }

  private void placeTask(Mode.Task task, Pipelines pipelines) {
    Demand density = getDensity(task);
    pool.moveDemand(Demand.of(task), task.hosts(), List.of());
    List<String> hosts = new ArrayList<>(task.hosts());
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index);
      if (pool.getLoadUs(host) + density.loadUs() > maxKeptLoadUs) {
        List<String> peers = hosts.stream().filter(peer -> !peer.equals(host)).toList();
        int replicaIndex = index;
        hosts.set(
            index,
            pipelines
                .chooseHost(index, peers, Demand.of(task), Set.of())
                .filter(
                    worker ->
                        pool.getLoadUs(worker) < pool.getLoadUs(host)
                            && !pipelines.isInOtherPipeline(worker, replicaIndex))
                .orElse(host));
      }
    }
    pipelines.addHosts(hosts);
    pool.moveDemand(Demand.of(task).plus(density), List.of(), hosts);
    placedTasks.put(task.name(), task.withHosts(List.copyOf(hosts)));
  }
}

package io.bumpless.model.placement;

import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerPool.Demand;
import io.bumpless.model.placement.WorkerReplacements.Replacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Makes room for the tasks that a change pins to busy workers. Spares replace those workers, so the
 * schedule of all other tasks stays as it is.
 */
final class Eviction {
  private Eviction() {}

  /**
   * Returns {@code placed} with the running tasks of each newly pinned worker on a spare of its
   * zone, if there is one and none of their states reaches {@code maxStateBytes}.
   *
   * @param placedNames the tasks whose hosts the change has chosen
   */
  static Mode evictTasks(
      Placement placement, Mode oldMode, Mode placed, Set<String> placedNames, long maxStateBytes) {
    Set<String> pinnedWorkers = findNewlyPinnedWorkers(oldMode, placed);
    if (pinnedWorkers.isEmpty()) {
      return placed;
    }
    WorkerPool pool = new WorkerPool(placement, placed);
    List<String> spares = new ArrayList<>(pool.getEligibleWorkers());
    Map<String, Long> oldLoadsUs = oldMode.computeLoadsUs();
    spares.removeIf(worker -> pool.getLoadUs(worker) > 0 || oldLoadsUs.containsKey(worker));
    WorkerReplacements running = new WorkerReplacements(placement, oldMode, null);
    Mode evicted = placed;
    for (String worker : pinnedWorkers) {
      List<Mode.Task> tasks =
          running.listMovableTasks(worker).stream()
              .filter(task -> !placedNames.contains(task.name()))
              .toList();
      String spare =
          spares.stream()
              .filter(candidate -> pool.getZone(candidate).equals(pool.getZone(worker)))
              .filter(candidate -> pool.hasMemoryFor(candidate, Demand.sumTasks(tasks)))
              .findFirst()
              .orElse(null);
      if (spare != null && tasks.stream().allMatch(task -> task.stateBytes() < maxStateBytes)) {
        spares.remove(spare);
        evicted = new Replacement(worker, spare, tasks).applyTo(evicted);
      }
    }
    return evicted;
  }

  private static Set<String> findNewlyPinnedWorkers(Mode oldMode, Mode placed) {
    Set<String> workers = new TreeSet<>();
    placed.tasks().forEach(task -> workers.addAll(task.spec().nodes()));
    oldMode.tasks().forEach(task -> task.spec().nodes().forEach(workers::remove));
    return workers;
  }
}

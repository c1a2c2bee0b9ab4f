package io.bumpless.model.placement;

import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Fills workers that have less than half the mean load, such as one that was added or has returned.
 * Every move lowers the greater load of its two workers, so rebalancing cannot oscillate.
 */
final class Rebalancer {
  /** After a move, the receiver has at most this share of the load that the donor had before. */
  private static final int MAX_RECEIVER_LOAD_PERCENT = 90;

  /** The components of one region or pool that have the same hosts. They move together. */
  private static final class Group {
    final List<Mode.Task> tasks;
    final Demand demand;
    final Pipelines pipelines;
    final List<String> hosts;

    Group(List<Mode.Task> tasks, Pipelines pipelines) {
      this.tasks = tasks;
      this.pipelines = pipelines;
      demand = Demand.sumTasks(tasks);
      hosts = tasks.getFirst().hosts();
    }
  }

  private record Replica(Group group, int index) {
    String getHost() {
      return group.hosts.get(index);
    }
  }

  private final WorkerPool pool;
  private final Set<String> slowWorkers;
  private final List<Replica> movableReplicas = new ArrayList<>();
  private final Map<String, List<String>> hostsByName = new HashMap<>();

  Rebalancer(WorkerPool pool, Set<String> slowWorkers) {
    this.pool = pool;
    this.slowWorkers = slowWorkers;
  }

  Mode rebalanceWorkers(Mode mode) {
    Set<String> workers = pool.getEligibleWorkers();
    double meanLoadUs = workers.stream().mapToLong(pool::getLoadUs).average().orElse(0);
    List<String> receivers = new ArrayList<>(workers);
    receivers.removeIf(
        worker -> pool.getLoadUs(worker) >= meanLoadUs / 2 || slowWorkers.contains(worker));
    if (receivers.isEmpty()) {
      return mode;
    }
    poolSpreadRegions(mode.splitIntoRegions()).forEach(this::addGroups);
    while (!receivers.isEmpty()) {
      String receiver = Collections.min(receivers, Comparator.comparingLong(pool::getLoadUs));
      movableReplicas.stream()
          .filter(replica -> isWorthMoving(replica, receiver))
          .max(
              Comparator.<Replica>comparingLong(replica -> pool.getLoadUs(replica.getHost()))
                  .thenComparingLong(replica -> -replica.group.demand.stateBytes()))
          .ifPresentOrElse(
              replica -> moveReplica(replica, receiver), () -> receivers.remove(receiver));
    }
    return mode.mapTasks(
        task -> task.withHosts(hostsByName.getOrDefault(task.name(), task.hosts())));
  }

  /**
   * Joins the regions that use several host lists, and all others on those lists. Each list then
   * moves as a whole, because splitting it would take the spare workers and undo its schedule.
   */
  private static List<List<Mode.Task>> poolSpreadRegions(List<List<Mode.Task>> regions) {
    Set<List<String>> spreadLists = new HashSet<>();
    for (List<Mode.Task> region : regions) {
      Set<List<String>> lists = region.stream().map(Mode.Task::hosts).collect(Collectors.toSet());
      if (lists.size() > 1) {
        spreadLists.addAll(lists);
      }
    }
    List<Mode.Task> pooled = new ArrayList<>();
    List<List<Mode.Task>> pools = new ArrayList<>(List.of(pooled));
    for (List<Mode.Task> region : regions) {
      if (spreadLists.contains(region.getFirst().hosts())) {
        pooled.addAll(region);
      } else {
        pools.add(region);
      }
    }
    return pools;
  }

  /** A group with a pinned component stays, because moving the rest would split its fragments. */
  private void addGroups(List<Mode.Task> region) {
    Pipelines pipelines = new Pipelines(pool, region);
    Map<List<String>, List<Mode.Task>> tasksByHosts =
        region.stream()
            .collect(
                Collectors.groupingBy(Mode.Task::hosts, LinkedHashMap::new, Collectors.toList()));
    for (List<Mode.Task> tasks : tasksByHosts.values()) {
      if (tasks.stream().allMatch(task -> task.spec().nodes().isEmpty())) {
        Group group = new Group(tasks, pipelines);
        IntStream.range(0, group.hosts.size())
            .forEach(index -> movableReplicas.add(new Replica(group, index)));
      }
    }
  }

  private boolean isWorthMoving(Replica replica, String receiver) {
    Group group = replica.group;
    long loadUs = pool.getLoadUs(receiver) + group.demand.loadUs();
    return loadUs * 100 <= pool.getLoadUs(replica.getHost()) * MAX_RECEIVER_LOAD_PERCENT
        && !group.hosts.contains(receiver)
        && !group.pipelines.isInOtherPipeline(receiver, replica.index)
        && pool.hasMemoryFor(receiver, group.demand)
        && group.pipelines.keepsZones(group.hosts, replica.index, receiver);
  }

  /** Moves one replica of a group. The others stay, as sources of its state. */
  private void moveReplica(Replica replica, String receiver) {
    Group group = replica.group;
    List<String> hosts = new ArrayList<>(group.hosts);
    hosts.set(replica.index, receiver);
    pool.moveDemand(group.demand, group.hosts, hosts);
    group.pipelines.addHosts(hosts);
    group.tasks.forEach(task -> hostsByName.put(task.name(), List.copyOf(hosts)));
    movableReplicas.removeIf(other -> other.group.equals(group));
  }
}

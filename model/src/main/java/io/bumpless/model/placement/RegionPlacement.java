package io.bumpless.model.placement;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.HostRevision.Request;
import io.bumpless.model.placement.WorkerPool.Demand;
import io.bumpless.model.plan.Fragments;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Places the components of one region, or of several new ones together, and keeps the loads of the
 * pool up to date.
 */
final class RegionPlacement {
  /** A pinned task that joins a running region runs as early as its inputs allow. */
  private static final long EARLIEST_FINISH_US = 1;

  private static final long STAGE_US = Fragments.HOP_US + CostModel.SLICE_US;

  private final WorkerPool pool;
  private final Pipelines pipelines;
  private final Map<String, Mode.Task> tasks = new LinkedHashMap<>();

  RegionPlacement(WorkerPool pool, List<Mode.Task> region) {
    this.pool = pool;
    pipelines = new Pipelines(pool, region);
    region.forEach(task -> tasks.put(task.name(), task));
  }

  List<Mode.Task> getTasks() {
    return List.copyOf(tasks.values());
  }

  /** Revises the hosts of those of {@code names} that have hosts or pinned nodes. */
  void reviseHosts(Set<String> names) {
    Map<Request, List<Mode.Task>> groups = new LinkedHashMap<>();
    for (Mode.Task task : tasks.values()) {
      if (names.contains(task.name())
          && !(task.hosts().isEmpty() && task.spec().nodes().isEmpty())) {
        groups.computeIfAbsent(Request.of(task), _ -> new ArrayList<>()).add(task);
      }
    }
    for (Request request : sortBySharedNodes(groups.keySet())) {
      List<Mode.Task> group = requireNonNull(groups.get(request));
      Demand demand = Demand.sumTasks(group);
      List<String> hosts = HostRevision.reviseHosts(pool, pipelines, request, demand);
      pool.moveDemand(demand, request.currentHosts(), hosts);
      group.forEach(
          task ->
              tasks.put(
                  task.name(),
                  task.withSchedule(
                      hosts,
                      task.hosts().isEmpty() ? EARLIEST_FINISH_US : task.plannedFinishUs())));
    }
  }

  /**
   * Gives the tasks without hosts to fragments that run already. Returns false, and changes
   * nothing, if that lacks memory or time, or adds more than {@code maxAddedLoadUs} to a worker.
   */
  boolean attachNewTasks(long maxAddedLoadUs) {
    Optional<List<Mode.Task>> attached = Attachment.attachTasks(getTasks(), pool);
    if (attached.isEmpty() || !hasRoomFor(attached.get(), maxAddedLoadUs)) {
      return false;
    }
    attached.get().forEach(this::addPlacedTask);
    return true;
  }

  /**
   * Makes tasks that all lack hosts one fragment, on the least loaded workers. Returns false, and
   * changes nothing, if those lack memory.
   */
  boolean placeAsOneFragment(long plannedFinishUs) {
    List<Mode.Task> region = getTasks();
    int replicaCount = region.stream().mapToInt(task -> task.spec().replicas()).max().orElseThrow();
    List<String> hosts =
        HostRevision.reviseHosts(
            pool,
            new Pipelines(pool, List.of()),
            new Request(List.of(), List.of(), replicaCount),
            Demand.sumTasks(region));
    List<Mode.Task> placed =
        region.stream().map(task -> task.withFirstHosts(hosts, plannedFinishUs)).toList();
    if (!hosts.stream().allMatch(host -> pool.hasMemoryFor(host, Demand.sumTasks(region)))) {
      return false;
    }
    placed.forEach(this::addPlacedTask);
    return true;
  }

  /**
   * Plans one fragment for the tasks with the same hosts and the same count of hops from the seal.
   * For short steps, fewer messages gain more than a closer schedule.
   */
  void planStages() {
    List<Fragments.Step> steps =
        tasks.values().stream().map(task -> task.withSchedule(task.hosts(), 0).toStep()).toList();
    for (Fragments.Fragment stage : Fragments.partition(steps)) {
      long hopCount = -stage.priority();
      for (Fragments.Step step : stage.steps()) {
        tasks.computeIfPresent(
            step.name(), (_, task) -> task.withSchedule(task.hosts(), (hopCount + 1) * STAGE_US));
      }
    }
  }

  /** Plans when each task runs, and chooses the hosts of those that {@code isMovable} accepts. */
  void scheduleTasks(CostModel costs, Mode mode, Predicate<Mode.Task> isMovable, double loadShare) {
    List<Mode.Task> region = getTasks();
    region.forEach(task -> pool.moveDemand(Demand.of(task), task.hosts(), List.of()));
    new ScheduleSearch(costs, mode, pool, pipelines, region, isMovable)
        .findSchedule(loadShare)
        .forEach(this::addPlacedTask);
  }

  private boolean hasRoomFor(List<Mode.Task> added, long maxAddedLoadUs) {
    Map<String, Demand> demands = new HashMap<>();
    for (Mode.Task task : added) {
      task.hosts().forEach(host -> demands.merge(host, Demand.of(task), Demand::plus));
    }
    return demands.entrySet().stream()
        .allMatch(
            demand ->
                demand.getValue().loadUs() <= maxAddedLoadUs
                    && pool.hasTimeFor(demand.getKey(), demand.getValue())
                    && pool.hasMemoryFor(demand.getKey(), demand.getValue()));
  }

  private void addPlacedTask(Mode.Task task) {
    tasks.put(task.name(), task);
    pool.moveDemand(Demand.of(task), List.of(), task.hosts());
  }

  /**
   * Orders requests breadth first over shared pinned nodes, so that each one finds the replica
   * indexes that its neighbors have already chosen.
   */
  private static Set<Request> sortBySharedNodes(Set<Request> requests) {
    Map<String, List<Request>> requestsByNode = new HashMap<>();
    for (Request request : requests) {
      request
          .pinnedNodes()
          .forEach(
              node -> requestsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(request));
    }
    Set<Request> sorted = new LinkedHashSet<>();
    for (Request root : requests) {
      for (Queue<Request> frontier = new ArrayDeque<>(List.of(root)); !frontier.isEmpty(); ) {
        Request request = frontier.remove();
        sorted.add(request);
        for (String node : request.pinnedNodes()) {
          frontier.addAll(Objects.requireNonNullElse(requestsByNode.remove(node), List.of()));
        }
      }
    }
    return sorted;
  }
}

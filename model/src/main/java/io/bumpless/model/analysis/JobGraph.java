package io.bumpless.model.analysis;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.model.plan.Fragments;
import io.bumpless.model.plan.Replication;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The jobs that one tick of a mode gives each worker, with the fragments that workers run. */
final class JobGraph {
  private static final int MAX_PASS_COUNT = 64;

  /** The iteration gives up once a bound exceeds this many deadlines. */
  private static final int MAX_DEADLINE_MULTIPLE = 4;

  final Map<String, WorkerSchedule> workers = new TreeMap<>();
  final Map<String, ReplicatedFragment> fragmentsByComponent = new HashMap<>();

  /** By descending priority, so every job follows its producers. */
  private final SortedMap<Long, List<Job>> jobsByPriority =
      new TreeMap<>(Comparator.reverseOrder());

  private final CostModel costs;
  private final Timing timing;
  private final Map<String, Mode.Task> otherTasks;

  /** The hosts of {@code otherTasks}, which are of the other mode of a change, run the jobs too. */
  JobGraph(
      CostModel costs,
      Timing timing,
      List<List<Mode.Task>> regions,
      Map<String, Mode.Task> otherTasks) {
    this.costs = costs;
    this.timing = timing;
    this.otherTasks = otherTasks;
    regions.forEach(this::addRegion);
  }

  /**
   * Returns true if the bounds reach a fixed point. The bound of each job assumes those of the
   * others, so no job can then be the first to exceed its bound, in any tick.
   */
  boolean computeBounds(Overlap overlap, Predicate<String> faultyZones) {
    workers.values().forEach(worker -> worker.resetBounds(overlap));
    long limitUs = MAX_DEADLINE_MULTIPLE * timing.deadlineUs() + CostModel.getPeriodUs(timing);

    for (int passCount = 0; passCount < MAX_PASS_COUNT; passCount++) {
      workers.values().forEach(WorkerSchedule::startPass);
      for (List<Job> jobs : jobsByPriority.values()) {
        jobs.forEach(job -> job.updateRelease(costs, faultyZones));
        jobs.forEach(job -> job.worker.updateFinish(job));
      }
      if (workers.values().stream().noneMatch(WorkerSchedule::hasChanged)) {
        return true;
      }
      if (workers.values().stream().anyMatch(worker -> worker.getLastFinishUs() > limitUs)) {
        return false;
      }
    }
    return false;
  }

  private void addRegion(List<Mode.Task> tasks) {
    Map<String, Map<String, Integer>> indexesByComponent = new HashMap<>();
    Map<String, Mode.Task> tasksByName = new HashMap<>();
    List<Replication.Replicas> replicas = new ArrayList<>();
    List<Fragments.Step> steps = new ArrayList<>();
    for (Mode.Task task : tasks) {
      Map<String, Integer> indexes = task.indexReplicas(otherTasks.get(task.name()));
      indexesByComponent.put(task.name(), indexes);
      tasksByName.put(task.name(), task);
      replicas.add(
          new Replication.Replicas(
              Math.min(task.spec().replicas(), task.hosts().size()),
              indexes.keySet(),
              host -> requireNonNull(indexes.get(host))));
      steps.add(
          new Fragments.Step(
              task.name(), task.inputs(), List.copyOf(indexes.keySet()), task.plannedFinishUs()));
    }
    boolean isPipelined = Replication.isPipelined(replicas);
    // A lost gateway delays only its own zone, which is no worse than the loss of that zone.
    boolean isGatewayLost =
        costs.hasLinkDelays() && !tasks.stream().allMatch(this::survivesZoneLoss);
    Map<String, Long> releasesUs = new HashMap<>();
    for (Fragments.Fragment part : Fragments.partition(steps)) {
      ReplicatedFragment fragment =
          new ReplicatedFragment(
              part.steps().stream()
                  .map(step -> requireNonNull(tasksByName.get(step.name())))
                  .toList(),
              part.priority());
      Set<ReplicatedFragment> producers = findProducers(part);
      requireNonNull(indexesByComponent.get(part.steps().getFirst().name()))
          .forEach(
              (host, index) -> {
                Job job =
                    new Job(
                        fragment,
                        workers.computeIfAbsent(host, this::createWorker),
                        index,
                        releasesUs.computeIfAbsent(
                            host, _ -> getSealedInputUs(host, isGatewayLost)));
                producers.forEach(producer -> job.addInput(producer, isPipelined));
                addJob(job);
              });
      part.steps().forEach(step -> fragmentsByComponent.put(step.name(), fragment));
    }
  }

  private void addJob(Job job) {
    job.fragment.jobs.add(job);
    job.worker.addJob(job);
    jobsByPriority.computeIfAbsent(job.priority, _ -> new ArrayList<>()).add(job);
  }

  private long getSealedInputUs(String worker, boolean isGatewayLost) {
    return costs.getSealedUs(timing)
        + costs.getSealedInputHopUs(costs.getZone(worker), isGatewayLost);
  }

  private Set<ReplicatedFragment> findProducers(Fragments.Fragment fragment) {
    Set<ReplicatedFragment> producers = new LinkedHashSet<>();
    for (Fragments.Step step : fragment.steps()) {
      for (String input : step.inputs()) {
        ReplicatedFragment producer = fragmentsByComponent.get(input);
        if (producer != null) {
          producers.add(producer);
        }
      }
    }
    return producers;
  }

  private WorkerSchedule createWorker(String name) {
    return new WorkerSchedule(name, costs.getZone(name), CostModel.getPeriodUs(timing));
  }

  private boolean survivesZoneLoss(Mode.Task task) {
    long zoneCount = task.hosts().stream().map(costs::getZone).distinct().count();
    return zoneCount == task.hosts().size()
        && zoneCount > Replication.getQuorum(task.spec().replicas())
        && task.hosts().stream().map(costs::getZone).allMatch(costs::hasGatewayOfEveryGroup);
  }
}

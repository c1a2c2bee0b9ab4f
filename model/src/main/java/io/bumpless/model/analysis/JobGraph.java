package io.bumpless.model.analysis;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.model.plan.Fragments;
import io.bumpless.model.plan.Replication;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The jobs that one tick of a mode gives each worker, with the fragments that workers run. */
final class JobGraph {
  private static final int MAX_PASS_COUNT = 64;

  /** The iteration gives up once a bound exceeds this many deadlines. */
  private static final int MAX_DEADLINE_MULTIPLE = 4;

  /** What decides the hosts of a task. Thousands of tasks share each value. */
  private record HostsKey(List<String> hosts, List<String> otherHosts, int replicaCount) {}

  /** The hosts of a task in both modes of a change, with the replica index of each. */
  private record Hosts(
      List<String> names,
      Map<String, Integer> indexes,
      Replication.Replicas replicas,
      boolean survivesZoneLoss) {}

  private record SealedInputKey(String zone, boolean isGatewayLost) {}

  final Map<String, WorkerSchedule> workers = new LinkedHashMap<>();
  private final Map<String, ReplicatedFragment> fragmentsByComponent = new HashMap<>();

  /** By descending priority, so every job follows its producers. */
  private final List<List<Job>> batches = new ArrayList<>();

  private final List<ReplicatedFragment> fragments = new ArrayList<>();
  private final List<ReplicatedFragment> slowFragments = new ArrayList<>();
  private final CostModel costs;
  private final Timing timing;
  private final Map<String, Mode.Task> otherTasks;
  private final Map<HostsKey, Hosts> hostsByKey = new HashMap<>();
  private final Map<SealedInputKey, Long> sealedInputTimesUs = new HashMap<>();
  private boolean hasVotedInputs;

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
    formBatches();
  }

  ReplicatedFragment getFragment(String component) {
    return requireNonNull(fragmentsByComponent.get(component));
  }

  List<ReplicatedFragment> getSlowFragments() {
    return slowFragments;
  }

  /** Returns true if a job waits for a quorum of an input, so that a lost worker can delay it. */
  boolean hasVotedInputs() {
    return hasVotedInputs;
  }

  /** Takes the step times of {@code tasks}, which otherwise equal those with their names. */
  void updateStepTimes(List<Mode.Task> tasks) {
    Map<String, Mode.Task> tasksByName = new HashMap<>();
    tasks.forEach(task -> tasksByName.put(task.name(), task));
    tasks.stream()
        .map(task -> getFragment(task.name()))
        .distinct()
        .forEach(fragment -> fragment.replaceSteps(tasksByName));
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
      for (List<Job> jobs : batches) {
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
    Map<String, Mode.Task> tasksByName = HashMap.newHashMap(tasks.size());
    Set<Hosts> hostSets = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Fragments.Step> steps = new ArrayList<>(tasks.size());
    for (Mode.Task task : tasks) {
      Hosts hosts = getHosts(task);
      hostSets.add(hosts);
      tasksByName.put(task.name(), task);
      steps.add(
          new Fragments.Step(
              task.name(),
              task.inputs(),
              hosts.names,
              task.plannedFinishUs(),
              task.spec().hasLongPeriod()));
    }
    boolean isPipelined = Replication.isPipelined(hostSets.stream().map(Hosts::replicas).toList());
    // A lost gateway delays only its own zone, which is no worse than the loss of that zone.
    boolean isGatewayLost =
        costs.hasLinkDelays() && !hostSets.stream().allMatch(Hosts::survivesZoneLoss);
    for (Fragments.Fragment part : Fragments.partition(steps)) {
      List<Mode.Task> members = new ArrayList<>(part.steps().size());
      part.steps().forEach(step -> members.add(requireNonNull(tasksByName.get(step.name()))));
      addFragment(new ReplicatedFragment(members, part.priority()), isPipelined, isGatewayLost);
    }
  }

  private Hosts getHosts(Mode.Task task) {
    Mode.Task other = otherTasks.get(task.name());
    return hostsByKey.computeIfAbsent(
        new HostsKey(
            task.hosts(), other == null ? List.of() : other.hosts(), task.spec().replicas()),
        _ -> {
          Map<String, Integer> indexes = task.indexReplicas(other);
          return new Hosts(
              List.copyOf(indexes.keySet()),
              indexes,
              new Replication.Replicas(
                  Math.min(task.spec().replicas(), task.hosts().size()),
                  indexes.keySet(),
                  host -> requireNonNull(indexes.get(host))),
              survivesZoneLoss(task));
        });
  }

  private void addFragment(
      ReplicatedFragment fragment, boolean isPipelined, boolean isGatewayLost) {
    fragments.add(fragment);
    if (fragment.steps.getFirst().spec().hasLongPeriod()) {
      slowFragments.add(fragment);
    }
    fragment.producers.addAll(findProducers(fragment));
    getHosts(fragment.steps.getFirst())
        .indexes
        .forEach(
            (host, index) -> {
              WorkerSchedule worker = workers.computeIfAbsent(host, this::createWorker);
              Job job =
                  new Job(fragment, worker, index, getSealedInputUs(worker.zone, isGatewayLost));
              fragment.producers.forEach(producer -> job.addInput(producer, isPipelined));
              hasVotedInputs |= job.hasVotedInputs();
              fragment.jobs.add(job);
              worker.addJob(job);
            });
    fragment.steps.forEach(step -> fragmentsByComponent.put(step.name(), fragment));
  }

  /** A batch has fragments of one priority class, of which none reads another. */
  private void formBatches() {
    fragments.sort(Comparator.comparingLong(fragment -> -fragment.priority));
    Set<ReplicatedFragment> members = new HashSet<>();
    long priorityClass = 0;
    for (ReplicatedFragment fragment : fragments) {
      if (batches.isEmpty()
          || WorkerSchedule.roundPriority(fragment.priority) != priorityClass
          || !Collections.disjoint(members, fragment.producers)) {
        batches.add(new ArrayList<>());
        members = new HashSet<>();
        priorityClass = WorkerSchedule.roundPriority(fragment.priority);
      }
      members.add(fragment);
      batches.getLast().addAll(fragment.jobs);
    }
  }

  private long getSealedInputUs(String zone, boolean isGatewayLost) {
    return sealedInputTimesUs.computeIfAbsent(
        new SealedInputKey(zone, isGatewayLost),
        _ -> costs.getSealedUs(timing) + costs.getSealedInputHopUs(zone, isGatewayLost));
  }

  private Set<ReplicatedFragment> findProducers(ReplicatedFragment fragment) {
    Set<ReplicatedFragment> producers = new LinkedHashSet<>();
    for (Mode.Task step : fragment.steps) {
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

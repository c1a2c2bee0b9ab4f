package io.bumpless.model.analysis;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.Fragments;
import io.bumpless.model.plan.Regions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Bounds the response time of every cycle of a mode while any one worker is lost. */
public final class ResponseTimeAnalysis {
  /** Each fault case costs one analysis, so more zones than this are analyzed as one case. */
  private static final int MAX_FAULT_CASE_COUNT = 8;

  /** The bounds before a change, from its preparation until old hosts stop, and after it. */
  record Phases(ResponseTimes before, ResponseTimes during, ResponseTimes after) {}

  private final CostModel costs;
  private final Mode mode;
  private final int regionCount;

  /** Building it takes most of the time, so fault cases and phases share it. */
  private final JobGraph graph;

  private ResponseTimeAnalysis(CostModel costs, Mode mode) {
    this(costs, mode, mode.splitIntoRegions(), Map.of());
  }

  private ResponseTimeAnalysis(
      CostModel costs,
      Mode mode,
      List<List<Mode.Task>> regions,
      Map<String, Mode.Task> otherTasks) {
    this.costs = costs;
    this.mode = mode;
    regionCount = regions.size();
    graph = new JobGraph(costs, mode.timing(), regions, otherTasks);
  }

  /**
   * Bounds the time from the seal to the last step of whole regions, if each worker first runs
   * {@code otherLoadsUs}.
   */
  public static long boundMakespanUs(
      CostModel costs, Timing timing, List<Mode.Task> region, ToLongFunction<String> otherLoadsUs) {
    long startUs = costs.getSealedUs(timing) + Fragments.HOP_US;
    Map<String, Long> idleTimesUs = new HashMap<>();
    for (Mode.Task task : region) {
      task.hosts().forEach(host -> idleTimesUs.put(host, startUs + otherLoadsUs.applyAsLong(host)));
    }
    JobGraph graph =
        new JobGraph(
            costs, timing, new Mode(timing, List.of(), region).splitIntoRegions(), Map.of());
    var _ = graph.computeBounds(new Overlap(Set.of(), Map.of(), idleTimesUs), _ -> false);
    return graph.workers.values().stream()
            .mapToLong(WorkerSchedule::getLastFinishUs)
            .max()
            .orElse(startUs)
        - startUs;
  }

  static Phases analyzeChange(
      CostModel costs, Mode oldMode, Mode newMode, ModeDifference difference) {
    ResponseTimeAnalysis oldTicks = new ResponseTimeAnalysis(costs, oldMode);
    ResponseTimes before = oldTicks.analyzeFaultCases(Overlap.NONE, new HashMap<>());
    Overlap oldOverlap = Overlap.createForOldMode(difference);
    Map<String, Long> backlogEndsUs = new HashMap<>();
    if (!difference.changesDemand()) {
      return new Phases(before, oldTicks.analyzeFaultCases(oldOverlap, backlogEndsUs), before);
    }
    Regions regions = Mode.findRegions(List.of(oldMode, newMode));
    ResponseTimes during =
        oldTicks
            .extendToOverlap(
                regions,
                difference.newEntries(),
                withPlannedFinishesOf(oldMode, difference.newEntries()))
            .analyzeFaultCases(oldOverlap, backlogEndsUs);
    ResponseTimeAnalysis newTicks = new ResponseTimeAnalysis(costs, newMode);
    // During the overlap both modes run on all hosts, so a move alone changes no job.
    if (difference.withoutMoves().changesDemand()) {
      Overlap newOverlap = new Overlap(oldOverlap.preparingWorkers(), Map.of(), backlogEndsUs);
      during =
          during.mergeWorst(
              newTicks
                  .extendToOverlap(regions, difference.oldEntries(), newMode)
                  .analyzeFaultCases(newOverlap, new HashMap<>()));
    }
    return new Phases(before, during, newTicks.analyzeFaultCases(Overlap.NONE, new HashMap<>()));
  }

  /** Like its hosts, the new planned finish of a task holds from the preparation on. */
  private static Mode withPlannedFinishesOf(Mode mode, Mode other) {
    Map<String, Mode.Task> otherTasks = other.indexTasks();
    return mode.mapTasks(
        task ->
            task.withSchedule(
                task.hosts(), otherTasks.getOrDefault(task.name(), task).plannedFinishUs()));
  }

  /**
   * Returns an analysis of {@code planned} in {@code regions}, also on the hosts of {@code other}.
   */
  private ResponseTimeAnalysis extendToOverlap(Regions regions, Mode other, Mode planned) {
    Map<String, Mode.Task> otherTasks = other.indexTasks();
    List<List<Mode.Task>> mergedRegions = planned.splitIntoRegions(regions);
    boolean addsHosts =
        mode.tasks().stream()
            .anyMatch(
                task ->
                    !task.hosts().containsAll(otherTasks.getOrDefault(task.name(), task).hosts()));
    return addsHosts || !planned.equals(mode) || mergedRegions.size() != regionCount
        ? new ResponseTimeAnalysis(costs, planned, mergedRegions, otherTasks)
        : this;
  }

  /** Adds to {@code backlogEndsUs} until when in the next tick each worker may be busy. */
  private ResponseTimes analyzeFaultCases(Overlap overlap, Map<String, Long> backlogEndsUs) {
    return listFaultCases().stream()
        .map(faultyZones -> analyzeFaultCase(overlap, faultyZones, backlogEndsUs))
        .reduce(ResponseTimes::mergeWorst)
        .orElseThrow();
  }

  /**
   * Returns cases that each accept the zones that may hold the lost worker. Separate cases let a
   * path through an intact zone avoid the links.
   */
  private List<Predicate<String>> listFaultCases() {
    Set<String> zones = new TreeSet<>();
    if (costs.hasLinkDelays()) {
      graph.workers.values().forEach(worker -> zones.add(worker.zone));
    }
    return zones.isEmpty() || zones.size() > MAX_FAULT_CASE_COUNT
        ? List.of(_ -> true)
        : zones.stream().map(Predicate::<String>isEqual).toList();
  }

  private ResponseTimes analyzeFaultCase(
      Overlap overlap, Predicate<String> faultyZones, Map<String, Long> backlogEndsUs) {
    Timing timing = mode.timing();
    boolean isConverged = graph.computeBounds(overlap, faultyZones);
    SortedMap<String, Long> loadsUs = new TreeMap<>();
    for (WorkerSchedule worker : graph.workers.values()) {
      loadsUs.put(worker.name, worker.getLoadUs());
      backlogEndsUs.merge(
          worker.name, worker.getLastFinishUs() - CostModel.getPeriodUs(timing), Math::max);
    }
    Map<String, Long> deliveryTimesUs = new HashMap<>();
    Map<String, Long> marginsUs = new HashMap<>();
    SortedMap<String, ReplicatedFragment.Copy> commands = new TreeMap<>();
    for (SubstationSpec substation : mode.substations()) {
      ReplicatedFragment.Copy command =
          requireNonNull(graph.fragmentsByComponent.get(substation.commandFrom()))
              .findDecidingCopy(
                  job -> deliveryTimesUs.computeIfAbsent(job.worker.zone, costs::getDeliveryUs),
                  faultyZones);
      commands.put(substation.name(), command);
      marginsUs.put(substation.name(), timing.deadlineUs() - command.arrivalUs());
    }
    CriticalPath path =
        commands.entrySet().stream()
            .max(Comparator.comparingLong(command -> command.getValue().arrivalUs()))
            .map(
                last ->
                    CriticalPath.trace(last.getKey(), costs.getSealedUs(timing), last.getValue()))
            .orElse(null);
    return new ResponseTimes(timing, marginsUs, loadsUs, isConverged, path);
  }
}

package io.bumpless.model.analysis;

import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.model.plan.Regions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Bounds response times for admission, for placement, and for the explanation of a cycle. */
public final class ResponseTimeAnalysis {
  /** The bounds before a change, from its preparation until old hosts stop, and after it. */
  record Phases(ResponseTimes before, ResponseTimes during, ResponseTimes after) {}

  private ResponseTimeAnalysis() {}

  /**
   * Bounds the time from the arrival of the sealed inputs to the last step of whole regions, if
   * each worker prepares a change and first runs {@code otherLoadsUs}.
   */
  public static long boundMakespanUs(
      CostModel costs, Timing timing, List<Mode.Task> tasks, ToLongFunction<String> otherLoadsUs) {
    JobGraph graph =
        new JobGraph(
            costs, timing, new Mode(timing, List.of(), tasks).splitIntoRegions(), Map.of());
    long startUs =
        costs.getSealedUs(timing)
            + graph.workers.values().stream()
                .map(worker -> worker.zone)
                .distinct()
                .mapToLong(zone -> costs.getSealedInputHopUs(zone, false))
                .max()
                .orElse(0);
    Map<String, Long> idleTimesUs = new HashMap<>();
    for (String worker : graph.workers.keySet()) {
      idleTimesUs.put(worker, startUs + otherLoadsUs.applyAsLong(worker));
    }
    var _ =
        graph.computeBounds(new Overlap(idleTimesUs.keySet(), Map.of(), idleTimesUs), _ -> false);
    return graph.workers.values().stream()
            .mapToLong(WorkerSchedule::getLastFinishUs)
            .max()
            .orElse(startUs)
        - startUs;
  }

  /** Returns the path with the worst bound to {@code substation}; null if the mode lacks it. */
  public static @Nullable CriticalPath traceSubstation(
      Topology topology, Mode mode, String substation) {
    return mode.substations().stream()
        .filter(spec -> spec.name().equals(substation))
        .findFirst()
        .map(spec -> new ModeAnalysis(topology, mode).traceSubstation(spec))
        .orElse(null);
  }

  static Phases analyzeChange(
      Topology topology,
      Mode oldMode,
      Mode newMode,
      ModeDifference difference,
      AnalysisCache cache) {
    ModeAnalysis oldTicks = cache.getAnalysis(topology, oldMode);
    ResponseTimes before = oldTicks.computeSteadyTimes();
    Overlap oldOverlap = Overlap.createForOldMode(difference);
    Map<String, Long> backlogEndsUs = new HashMap<>();
    if (!difference.changesDemand()) {
      return new Phases(before, oldTicks.computeTimes(oldOverlap, backlogEndsUs), before);
    }
    Regions regions =
        difference.changesEdges()
            ? Mode.findRegions(
                List.of(
                    oldMode,
                    new Mode(
                        newMode.timing(), newMode.substations(), difference.newEntries().tasks())))
            : null;
    boolean changesSchedule = difference.changesSchedule();
    ResponseTimes during =
        (changesSchedule || joinsRegions(regions, oldMode, oldTicks)
                ? createOverlap(
                    topology,
                    withNewFinishes(oldMode, difference),
                    regions,
                    difference.newEntries())
                : oldTicks)
            .computeTimes(oldOverlap, backlogEndsUs);
    ModeAnalysis newTicks = cache.getAnalysis(topology, newMode);
    // During the overlap both modes run on all hosts, so a move alone changes no job.
    if (difference.withoutMoves().changesDemand()) {
      ModeAnalysis overlap =
          difference.removesHosts() || joinsRegions(regions, newMode, newTicks)
              ? createOverlap(topology, newMode, regions, difference.oldEntries())
              : newTicks;
      during =
          during.mergeWorst(
              overlap.computeTimes(
                  new Overlap(oldOverlap.preparingWorkers(), Map.of(), backlogEndsUs),
                  new HashMap<>()));
    }
    return new Phases(before, during, newTicks.computeSteadyTimes());
  }

  /** Returns true if {@code regions}, which are those of both modes, join some of {@code mode}. */
  private static boolean joinsRegions(@Nullable Regions regions, Mode mode, ModeAnalysis analysis) {
    return regions != null
        && analysis.getRegionCount() > 1
        && mode.tasks().stream().map(task -> regions.getKey(task.name())).distinct().count()
            < analysis.getRegionCount();
  }

  /** Like its new hosts, the new planned finish of a task holds from the preparation on. */
  private static Mode withNewFinishes(Mode oldMode, ModeDifference difference) {
    Map<String, Mode.Task> newTasks = difference.newEntries().indexTasks();
    return oldMode.mapTasks(
        task ->
            task.withSchedule(
                task.hosts(), newTasks.getOrDefault(task.name(), task).plannedFinishUs()));
  }

  /** Returns an analysis of {@code mode} in {@code regions}, also on the hosts of {@code other}. */
  private static ModeAnalysis createOverlap(
      Topology topology, Mode mode, @Nullable Regions regions, Mode other) {
    return new ModeAnalysis(
        topology,
        mode,
        regions == null ? mode.splitIntoRegions() : mode.splitIntoRegions(regions),
        other.indexTasks());
  }
}

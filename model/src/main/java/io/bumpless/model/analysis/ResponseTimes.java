package io.bumpless.model.analysis;

import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The response time bounds of every cycle while each tick runs one of several modes.
 *
 * @param isBounded false if a backlog may grow from tick to tick; {@code cycles} then covers only
 *     the first ticks
 * @param loadsUs the stepping time per tick of each worker
 */
record ResponseTimes(
    List<CycleBound> cycles, boolean isBounded, Map<String, Long> loadsUs, long periodUs) {

  private static final int MAX_PASS_COUNT = 64;

  /** The iteration gives up once a bound exceeds this many deadlines. */
  private static final int MAX_DEADLINE_MULTIPLE = 4;

  /** Returns the worst bound of each cycle over the loss of any one worker. */
  static ResponseTimes compute(Workload workload) {
    return workload.costs().listFaultCases().stream()
        .map(faultyZones -> computeFaultCase(workload, faultyZones))
        .reduce(ResponseTimes::mergeWorst)
        .orElseThrow();
  }

  private ResponseTimes mergeWorst(ResponseTimes other) {
    List<CycleBound> worstCycles = new ArrayList<>(cycles);
    for (int index = 0; index < cycles.size(); index++) {
      if (other.cycles.get(index).boundUs() > cycles.get(index).boundUs()) {
        worstCycles.set(index, other.cycles.get(index));
      }
    }
    return new ResponseTimes(worstCycles, isBounded && other.isBounded, loadsUs, periodUs);
  }

  /**
   * Iterates until the bounds of a tick are within what was assumed of earlier ticks. By induction
   * over ticks, they then hold for every tick.
   */
  private static ResponseTimes computeFaultCase(Workload workload, IntPredicate faultyZones) {
    workload.workers().forEach(WorkerDemand::clearAssumptions);
    long periodUs = workload.periodUs();
    List<JobGraph> graphs = workload.graphs();
    if (workload.workers().isEmpty()) {
      return new ResponseTimes(List.of(), true, Map.of(), periodUs);
    }
    Map<String, Long> loadsUs = new LinkedHashMap<>();
    workload.workers().forEach(worker -> loadsUs.put(worker.name, worker.getLoadUs()));
    boolean isOverloaded = Collections.max(loadsUs.values()) > periodUs;
    long nextSealedUs =
        periodUs + graphs.stream().mapToLong(JobGraph::getSealedUs).min().orElseThrow();
    long limitUs = MAX_DEADLINE_MULTIPLE * graphs.getLast().getMode().timing().deadlineUs();
    boolean isBounded = false;
    for (int passCount = 0; passCount < MAX_PASS_COUNT && !isBounded; passCount++) {
      long finishUs =
          graphs.stream().mapToLong(graph -> graph.computeBounds(faultyZones)).max().orElseThrow();
      if (isOverloaded || finishUs > Math.max(limitUs, nextSealedUs)) {
        break;
      }
      // A tick that ends before the next one's latest release adds nothing to that one's bounds.
      isBounded = finishUs <= nextSealedUs || !widenAssumptions(graphs);
    }
    List<CycleBound> cycles =
        graphs.stream().flatMap(graph -> graph.getCycleBounds(faultyZones).stream()).toList();
    return new ResponseTimes(cycles, isBounded, loadsUs, periodUs);
  }

  private static boolean widenAssumptions(List<JobGraph> graphs) {
    boolean isWidened = false;
    for (JobGraph graph : graphs) {
      isWidened |= graph.widenAssumptions();
    }
    return isWidened;
  }

  /** Returns the least margin of any cycle, or an overloaded worker's deficit if that is less. */
  long getMarginUs() {
    long marginUs = cycles.isEmpty() ? 0 : findWorstCycle().getMarginUs();
    return isOverloaded()
        ? Math.min(marginUs, periodUs - Collections.max(loadsUs.values()))
        : marginUs;
  }

  boolean isSchedulable() {
    return isBounded && getMarginUs() >= 0;
  }

  /**
   * Returns true if this has more margin than a schedulable {@code other}, or else misses no
   * deadline that {@code other} meets and none by more.
   */
  boolean relieves(ResponseTimes other) {
    if (other.isSchedulable()) {
      return !other.cycles.isEmpty() && isBounded && getMarginUs() > other.getMarginUs();
    }
    for (Map.Entry<String, Long> load : loadsUs.entrySet()) {
      if (load.getValue() > Math.max(periodUs, other.loadsUs.getOrDefault(load.getKey(), 0L))) {
        return false;
      }
    }
    Map<String, Long> requiredMarginsUs = new HashMap<>();
    for (CycleBound cycle : other.cycles) {
      requiredMarginsUs.put(cycle.substation(), Math.min(0, cycle.getMarginUs()));
    }
    return (isBounded || !other.isBounded)
        && cycles.stream()
            .allMatch(
                cycle ->
                    cycle.getMarginUs() >= requiredMarginsUs.getOrDefault(cycle.substation(), 0L));
  }

  /**
   * Returns how early every input must arrive for all deadlines to be proven; negative if no time
   * is early enough. Sealing earlier by some time lowers each bound by at least that time.
   */
  long getProvenInputWaitUs(Timing timing) {
    return isBounded ? timing.inputWaitUs() + Math.min(0, getMarginUs()) : -1;
  }

  /** Says why this is not schedulable. */
  String describeMiss() {
    List<String> causes = new ArrayList<>();
    if (findWorstCycle().getMarginUs() < 0) {
      causes.add(findWorstCycle().describeMiss());
    }
    if (!isBounded) {
      Map.Entry<String, Long> busiest =
          Collections.max(loadsUs.entrySet(), Map.Entry.comparingByValue());
      causes.add(
          "worker %s needs %s in each period of %s, and its backlog has no bound"
              .formatted(
                  busiest.getKey(),
                  CycleBound.formatDuration(busiest.getValue()),
                  CycleBound.formatDuration(periodUs)));
    }
    return String.join("; ", causes);
  }

  boolean isOverloaded() {
    return loadsUs.values().stream().anyMatch(loadUs -> loadUs > periodUs);
  }

  private CycleBound findWorstCycle() {
    return Collections.min(cycles, Comparator.comparingLong(CycleBound::getMarginUs));
  }
}

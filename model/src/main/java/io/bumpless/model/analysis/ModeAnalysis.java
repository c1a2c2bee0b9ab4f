package io.bumpless.model.analysis;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Bounds the response time of every cycle of one mode while any one worker is lost. */
final class ModeAnalysis {
  /** Each fault case costs one analysis, so more zones than this are analyzed as one case. */
  private static final int MAX_FAULT_CASE_COUNT = 8;

  private final Topology topology;
  private final CostModel costs;
  private final int regionCount;

  /** Building it takes most of the time, so fault cases, phases and later changes share it. */
  private final JobGraph graph;

  /** The fragments whose outputs are commands, with the sorted names of their substations. */
  private final Map<ReplicatedFragment, List<String>> substationsByFragment = new LinkedHashMap<>();

  private Mode mode;
  private @Nullable ResponseTimes steadyTimes;

  ModeAnalysis(Topology topology, Mode mode) {
    this(topology, mode, mode.splitIntoRegions(), Map.of());
  }

  /** The hosts of {@code otherTasks}, which are of the other mode of a change, run the jobs too. */
  ModeAnalysis(
      Topology topology,
      Mode mode,
      List<List<Mode.Task>> regions,
      Map<String, Mode.Task> otherTasks) {
    this.topology = topology;
    this.mode = mode;
    costs = new CostModel(topology);
    regionCount = regions.size();
    graph = new JobGraph(costs, mode.timing(), regions, otherTasks);
    Map<String, String> commandsBySubstation = new TreeMap<>();
    for (SubstationSpec substation : mode.substations()) {
      commandsBySubstation.put(substation.name(), substation.commandFrom());
    }
    commandsBySubstation.forEach(
        (substation, command) ->
            substationsByFragment
                .computeIfAbsent(graph.getFragment(command), _ -> new ArrayList<>())
                .add(substation));
  }

  int getRegionCount() {
    return regionCount;
  }

  /**
   * Makes this the analysis of {@code other}, if that has the same fragments on the same machines.
   * Otherwise it returns false, and changes nothing.
   */
  @SuppressWarnings("ReferenceEquality") // Most tasks are shared, and reading one misses the cache.
  boolean switchTo(Topology otherTopology, Mode other) {
    if (other.tasks().size() != mode.tasks().size()
        || !other.timing().equals(mode.timing())
        || !otherTopology.equals(topology)
        || !other.substations().equals(mode.substations())) {
      return false;
    }
    List<Mode.Task> retimedTasks = new ArrayList<>();
    for (int index = 0; index < mode.tasks().size(); index++) {
      Mode.Task task = other.tasks().get(index);
      Mode.Task known = mode.tasks().get(index);
      if (task == known) {
        continue;
      }
      if (!task.hasSameSchedule(known) || !task.hasSameEdges(known)) {
        return false;
      }
      if (task.spec().definition().wcetUs() != known.spec().definition().wcetUs()) {
        retimedTasks.add(task);
      }
    }
    mode = other;
    graph.updateStepTimes(retimedTasks);
    steadyTimes = retimedTasks.isEmpty() ? steadyTimes : null;
    return true;
  }

  /** Returns the bounds while no change is in progress. */
  ResponseTimes computeSteadyTimes() {
    if (steadyTimes == null) {
      steadyTimes = computeTimes(Overlap.NONE, new HashMap<>());
    }
    return steadyTimes;
  }

  /** Adds to {@code backlogEndsUs} until when in the next tick each worker may be busy. */
  ResponseTimes computeTimes(Overlap overlap, Map<String, Long> backlogEndsUs) {
    return computeTimes(overlap, backlogEndsUs, substationsByFragment);
  }

  /** Returns the path with the worst bound to {@code substation}. */
  @Nullable CriticalPath traceSubstation(SubstationSpec substation) {
    return computeTimes(
            Overlap.NONE,
            new HashMap<>(),
            Map.of(graph.getFragment(substation.commandFrom()), List.of(substation.name())))
        .criticalPath();
  }

  private ResponseTimes computeTimes(
      Overlap overlap,
      Map<String, Long> backlogEndsUs,
      Map<ReplicatedFragment, List<String>> commands) {
    ResponseTimes worst = null;
    boolean isConverged = true;
    for (Predicate<String> faultyZones : listFaultCases()) {
      // Within pipelines, a lost worker changes only which copies of a command count.
      if (worst == null || graph.hasVotedInputs()) {
        isConverged = graph.computeBounds(overlap, faultyZones);
        SlowSchedule.computeBounds(graph.getSlowFragments(), mode.timing());
        long periodUs = CostModel.getPeriodUs(mode.timing());
        for (WorkerSchedule worker : graph.workers.values()) {
          backlogEndsUs.merge(worker.name, worker.getLastFinishUs() - periodUs, Math::max);
        }
      }
      ResponseTimes times =
          collectTimes(
              commands, faultyZones, isConverged, worst == null ? listLoadsUs() : worst.loadsUs());
      worst = worst == null ? times : worst.mergeWorst(times);
    }
    return requireNonNull(worst);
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

  private SortedMap<String, Long> listLoadsUs() {
    SortedMap<String, Long> loadsUs = new TreeMap<>();
    graph.workers.values().forEach(worker -> loadsUs.put(worker.name, worker.getLoadUs()));
    return loadsUs;
  }

  private ResponseTimes collectTimes(
      Map<ReplicatedFragment, List<String>> commands,
      Predicate<String> faultyZones,
      boolean isConverged,
      SortedMap<String, Long> loadsUs) {
    Timing timing = mode.timing();
    Map<String, Long> deliveryTimesUs = new HashMap<>();
    List<ResponseTimes.Margin> margins = new ArrayList<>(commands.size());
    ReplicatedFragment.Copy last = null;
    String lastSubstation = "";
    for (Map.Entry<ReplicatedFragment, List<String>> command : commands.entrySet()) {
      ReplicatedFragment.Copy copy =
          command
              .getKey()
              .findDecidingCopy(
                  job -> deliveryTimesUs.computeIfAbsent(job.worker.zone, costs::getDeliveryUs),
                  faultyZones);
      margins.add(
          new ResponseTimes.Margin(command.getValue(), timing.deadlineUs() - copy.arrivalUs()));
      if (last == null || copy.arrivalUs() > last.arrivalUs()) {
        last = copy;
        lastSubstation = command.getValue().getFirst();
      }
    }
    CriticalPath path =
        last == null
            ? null
            : CriticalPath.trace(timing, lastSubstation, costs.getSealedUs(timing), last);
    ResponseTimes.SlowBound slowest = null;
    for (ReplicatedFragment fragment : graph.getSlowFragments()) {
      ResponseTimes.SlowBound bound = boundSlowOutput(fragment, faultyZones);
      margins.add(new ResponseTimes.Margin(List.of(bound.component().name()), bound.marginUs()));
      slowest = ResponseTimes.SlowBound.chooseWorse(slowest, bound);
    }
    return new ResponseTimes(timing, margins, loadsUs, isConverged, path, slowest);
  }

  /** Gateways wait for a slow output as for any delayed input: until its tick's input wait ends. */
  private ResponseTimes.SlowBound boundSlowOutput(
      ReplicatedFragment fragment, Predicate<String> faultyZones) {
    ComponentDefinition definition = fragment.steps.getFirst().spec().definition();
    ReplicatedFragment.Copy copy =
        fragment.findDecidingCopy(job -> costs.getDeliveryUs(job.worker.zone), faultyZones);
    long limitUs =
        mode.timing().getStartUs(definition.rate().latencyTicks()) + mode.timing().inputWaitUs();
    return new ResponseTimes.SlowBound(
        definition, copy.source().worker.name, copy.arrivalUs(), limitUs - copy.arrivalUs());
  }
}

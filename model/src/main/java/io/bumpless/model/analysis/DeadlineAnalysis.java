package io.bumpless.model.analysis;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** The response times before, during and after a change, and what they prove. */
final class DeadlineAnalysis {
  final ResponseTimes before;
  final ResponseTimes during;
  final ResponseTimes after;

  private final Workload overlapLoad;
  private final Workload newLoad;

  DeadlineAnalysis(CostModel costs, Mode oldMode, Mode newMode, boolean isVotingAllowed) {
    // Most changes only replace versions. One graph of jobs then stands for both modes.
    boolean hasSameJobs = newMode.hasSameJobs(oldMode);
    List<Mode> overlap =
        hasSameJobs
            ? List.of(newMode)
            : List.of(oldMode.addHostsOf(newMode), newMode.addHostsOf(oldMode));
    List<Supplier<Workload>> factories = new ArrayList<>();
    factories.add(
        () ->
            Workload.create(
                costs, overlap, findPreparingWorkers(oldMode, newMode), isVotingAllowed));
    for (Mode mode : hasSameJobs ? List.of(newMode) : List.of(newMode, oldMode)) {
      factories.add(() -> Workload.create(costs, List.of(mode), Set.of(), isVotingAllowed));
    }
    // The workloads share nothing mutable, and each takes about a second in a large network.
    List<Workload> workloads = factories.parallelStream().map(Supplier::get).toList();
    List<ResponseTimes> times = workloads.parallelStream().map(ResponseTimes::compute).toList();
    overlapLoad = workloads.get(0);
    newLoad = workloads.get(1);
    during = times.get(0);
    after = times.get(1);
    before = times.getLast();
  }

  /**
   * The overlap can be the faster mode: a moved component's old replicas still give local copies.
   */
  boolean isProven() {
    return during.isSchedulable() && after.isSchedulable();
  }

  /** Returns why the change would miss deadlines: an overloaded worker, or a simulated schedule. */
  Optional<String> findMiss() {
    if (isProven()) {
      return Optional.empty();
    }
    if (during.isOverloaded()) {
      return Optional.of(describeBound());
    }
    return MissSearch.findMiss(overlapLoad)
        .or(() -> after.isSchedulable() ? Optional.empty() : MissSearch.findMiss(newLoad))
        .map(miss -> describeBound() + "; " + miss);
  }

  /** Says what is proven of a change that has neither a full proof nor a known miss. */
  String describePartialProof() {
    long waitUs = after.getProvenInputWaitUs(newLoad.graphs().getLast().getMode().timing());
    for (JobGraph graph : overlapLoad.graphs()) {
      waitUs = Math.min(waitUs, during.getProvenInputWaitUs(graph.getMode().timing()));
    }
    String condition =
        waitUs < 0
            ? ""
            : " unless every input arrives within %s of the start of its tick"
                .formatted(CycleBound.formatDuration(waitUs));
    return "deadlines hold in every simulated schedule, but are not proven%s; %s"
        .formatted(condition, describeBound());
  }

  private String describeBound() {
    return after.isSchedulable()
        ? "during the change: " + during.describeMiss()
        : "after the change: " + after.describeMiss();
  }

  /** Returns the old and new hosts of every component that is added, changed or moved. */
  private static Set<String> findPreparingWorkers(Mode oldMode, Mode newMode) {
    Map<String, Mode.Task> oldTasks = oldMode.indexTasks();
    Set<String> workers = new HashSet<>();
    for (Mode.Task task : newMode.tasks()) {
      Mode.Task old = oldTasks.get(task.name());
      if (!task.equals(old)) {
        workers.addAll(task.hosts());
        workers.addAll(old == null ? List.of() : old.hosts());
      }
    }
    return workers;
  }
}

package io.bumpless.model.analysis;

import io.bumpless.model.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Whether a change keeps every deadline and fits the workers' memory.
 *
 * @param deadlineRefusals empty if every deadline holds, or the change worsens none that fails
 * @param marginBeforeUs the deadline minus the worst response time bound; likewise during and after
 * @param isVotingAllowed whether the deadline leaves time to wait for two equal copies at each
 *     stage
 */
public record Admission(
    List<String> deadlineRefusals,
    List<String> memoryRefusals,
    List<String> warnings,
    long marginBeforeUs,
    long marginDuringUs,
    long marginAfterUs,
    boolean isVotingAllowed) {

  private static final int MAX_LISTED_NAMES = 5;

  /** Analyzes the old mode, the overlap and the new mode. Every task must have a host. */
  public static Admission analyzeChange(Topology topology, Mode oldMode, Mode newMode) {
    CostModel costs = new CostModel(topology);
    List<Mode> overlap = List.of(oldMode.addHostsOf(newMode), newMode.addHostsOf(oldMode));
    Set<String> preparingWorkers = findPreparingWorkers(oldMode, newMode);
    List<String> warnings = new ArrayList<>();
    describeSingleReplicas(newMode).ifPresent(warnings::add);

    Workload overlapLoad = Workload.create(costs, overlap, preparingWorkers, true);
    ResponseTimes during = ResponseTimes.compute(overlapLoad);
    Workload newLoad = Workload.create(costs, List.of(newMode), Set.of(), true);
    ResponseTimes after = ResponseTimes.compute(newLoad);
    // The overlap can be the faster mode: a moved component's old replicas still give local copies.
    boolean isVotingAllowed =
        (during.isSchedulable() && after.isSchedulable()) || !hasVotingReplicas(newMode);
    if (!isVotingAllowed) {
      overlapLoad = Workload.create(costs, overlap, preparingWorkers, false);
      during = ResponseTimes.compute(overlapLoad);
      newLoad = Workload.create(costs, List.of(newMode), Set.of(), false);
      after = ResponseTimes.compute(newLoad);
      warnings.add("the deadline leaves no time for voting, so consumers take the first copy");
    }
    ResponseTimes before =
        ResponseTimes.compute(Workload.create(costs, List.of(oldMode), Set.of(), isVotingAllowed));

    List<String> refusals = new ArrayList<>();
    if (!after.isSchedulable() || !during.isSchedulable()) {
      String miss =
          after.isSchedulable()
              ? "during the change: " + during.describeMiss()
              : "after the change: " + after.describeMiss();
      Optional<String> simulatedMiss =
          during.isOverloaded() ? Optional.empty() : MissSearch.findMiss(overlapLoad);
      if (!during.isOverloaded() && simulatedMiss.isEmpty() && !after.isSchedulable()) {
        simulatedMiss = MissSearch.findMiss(newLoad);
      }
      if (!during.isOverloaded() && simulatedMiss.isEmpty()) {
        long provenWaitUs =
            LongStream.of(
                    during.getProvenInputWaitUs(oldMode.timing()),
                    during.getProvenInputWaitUs(newMode.timing()),
                    after.getProvenInputWaitUs(newMode.timing()))
                .min()
                .orElseThrow();
        warnings.add(describePartialProof(provenWaitUs) + "; " + miss);
      } else if (after.relieves(before)) {
        warnings.add("no worse than the running network, but unschedulable " + miss);
      } else {
        refusals.add("unschedulable " + miss + simulatedMiss.map("; "::concat).orElse(""));
      }
    }
    return new Admission(
        refusals,
        MemoryAnalysis.findRefusals(topology, oldMode, newMode),
        warnings,
        before.getMarginUs(),
        during.getMarginUs(),
        after.getMarginUs(),
        isVotingAllowed);
  }

  /** Returns the verdict on a change that cannot be analyzed. */
  public static Admission createRefusal(String reason) {
    return new Admission(List.of(reason), List.of(), List.of(), 0, 0, 0, false);
  }

  /** Returns this verdict with each deadline refusal as a warning that names {@code condition}. */
  public Admission waiveDeadlines(String condition) {
    List<String> allWarnings = new ArrayList<>(warnings);
    deadlineRefusals.forEach(refusal -> allWarnings.add(condition + ", " + refusal));
    return new Admission(
        List.of(),
        memoryRefusals,
        allWarnings,
        marginBeforeUs,
        marginDuringUs,
        marginAfterUs,
        isVotingAllowed);
  }

  private static String describePartialProof(long provenWaitUs) {
    return "deadlines hold in every simulated schedule, but are not proven"
        + (provenWaitUs < 0
            ? ""
            : " unless every input arrives within %s of the start of its tick"
                .formatted(CycleBound.formatDuration(provenWaitUs)));
  }

  private static boolean hasVotingReplicas(Mode mode) {
    return mode.tasks().stream()
        .anyMatch(task -> task.spec().replicas() >= CostModel.MIN_VOTING_REPLICAS);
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

  private static Optional<String> describeSingleReplicas(Mode mode) {
    List<String> names =
        mode.tasks().stream()
            .filter(task -> task.hosts().size() == 1)
            .map(Mode.Task::name)
            .toList();
    if (names.isEmpty()) {
      return Optional.empty();
    }
    int unlistedCount = names.size() - MAX_LISTED_NAMES;
    return Optional.of(
        "a component with one replica misses cycles when its worker fails: "
            + names.stream().limit(MAX_LISTED_NAMES).collect(Collectors.joining(", "))
            + (unlistedCount > 0 ? " and " + unlistedCount + " more" : ""));
  }
}

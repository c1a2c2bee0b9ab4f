package io.bumpless.model.analysis;

import io.bumpless.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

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
    List<String> warnings = new ArrayList<>();
    describeSingleReplicas(newMode).ifPresent(warnings::add);

    DeadlineAnalysis analysis = new DeadlineAnalysis(costs, oldMode, newMode, true);
    boolean isVotingAllowed = analysis.isProven() || !hasVotingReplicas(newMode);
    if (!isVotingAllowed) {
      analysis = new DeadlineAnalysis(costs, oldMode, newMode, false);
      warnings.add("the deadline leaves no time for voting, so consumers take the first copy");
    }

    List<String> refusals = new ArrayList<>();
    String miss = analysis.findMiss().orElse(null);
    if (miss != null && analysis.after.relieves(analysis.before)) {
      warnings.add("no worse than the running network, but unschedulable " + miss);
    } else if (miss != null) {
      refusals.add("unschedulable " + miss);
    } else if (!analysis.isProven()) {
      warnings.add(analysis.describePartialProof());
    }
    return new Admission(
        refusals,
        MemoryAnalysis.findRefusals(topology, oldMode, newMode),
        warnings,
        analysis.before.getMarginUs(),
        analysis.during.getMarginUs(),
        analysis.after.getMarginUs(),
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

  private static boolean hasVotingReplicas(Mode mode) {
    return mode.tasks().stream()
        .anyMatch(task -> task.spec().replicas() >= CostModel.MIN_VOTING_REPLICAS);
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

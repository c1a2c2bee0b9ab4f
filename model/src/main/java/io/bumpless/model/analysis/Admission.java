package io.bumpless.model.analysis;

import io.bumpless.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether a change provably keeps every deadline, and fits the workers' memory.
 *
 * @param deadlineRefusals empty if every deadline is proven, or the change only relieves load
 * @param capacityRefusals a lack of memory or of workers, which no option waives
 * @param marginBeforeUs the deadline minus the worst response time bound; likewise during and after
 * @param workerLoadsUs each used worker's stepping time per tick, after the change
 * @param criticalPath after the change; null without substations
 */
public record Admission(
    List<String> deadlineRefusals,
    List<String> capacityRefusals,
    List<String> warnings,
    long marginBeforeUs,
    long marginDuringUs,
    long marginAfterUs,
    SortedMap<String, Long> workerLoadsUs,
    @Nullable CriticalPath criticalPath) {

  /** Analyzes the old mode, the overlap and the new mode. */
  public static Admission analyzeChange(Topology topology, Mode oldMode, Mode newMode) {
    return analyzeChange(topology, oldMode, newMode, new AnalysisCache());
  }

  /** Like the other overload, with the same result, but reuses the work of earlier calls. */
  public static Admission analyzeChange(
      Topology topology, Mode oldMode, Mode newMode, AnalysisCache cache) {
    ModeDifference difference = ModeDifference.compute(oldMode, newMode);
    if (difference.newEntries().tasks().stream().anyMatch(task -> task.hosts().isEmpty())) {
      return new Admission(
          List.of(),
          List.of("no worker is up and undrained"),
          List.of(),
          0,
          0,
          0,
          new TreeMap<>(),
          null);
    }
    ResponseTimeAnalysis.Phases phases =
        ResponseTimeAnalysis.analyzeChange(topology, oldMode, newMode, difference, cache);
    ResponseTimes before = phases.before();
    ResponseTimes during = phases.during();
    ResponseTimes after = phases.after();

    List<String> refusals = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    if (!during.isProven() || !after.isProven()) {
      String miss =
          after.isProven()
              ? "deadlines are not proven during the change: "
                  + Diagnosis.describeMiss(during, newMode)
              : "deadlines are not proven after the change: "
                  + Diagnosis.describeMiss(after, newMode);
      boolean onlyMoves = !difference.withoutMoves().addsDemand();
      if ((difference.removesDemand() && !difference.addsDemand())
          || (after.isNoWorseThan(before)
              && isOverlapAcceptable(before, during, onlyMoves ? after : before))) {
        warnings.add("no worse than the running network, but " + miss);
      } else {
        refusals.add(
            miss
                + Diagnosis.describeWorkerShortage(topology, newMode).map("; "::concat).orElse(""));
      }
    }
    Diagnosis.describeSingleReplicas(newMode).ifPresent(warnings::add);
    if (after.getMaxLoadUs() > CostModel.getMaxLoadUs(newMode.timing())) {
      findUtilizationWarning(newMode).ifPresent(warnings::add);
    }
    return new Admission(
        refusals,
        MemoryAnalysis.findRefusals(topology, oldMode, difference),
        warnings,
        before.getMarginUs(),
        during.getMarginUs(),
        after.getMarginUs(),
        after.loadsUs(),
        after.criticalPath());
  }

  /** Names the workers that are too busy for one fault to be masked, if there are any. */
  public static Optional<String> findUtilizationWarning(Mode mode) {
    return Diagnosis.describeUtilization(mode.computeLoadsUs(), mode.timing());
  }

  public List<String> listRefusals() {
    return Stream.concat(deadlineRefusals.stream(), capacityRefusals.stream()).toList();
  }

  /** Returns this verdict with the capacity refusals of a larger change that includes it. */
  public Admission withCapacityOf(Topology topology, Mode oldMode, Mode newMode) {
    return capacityRefusals.isEmpty()
        ? withMessages(
            deadlineRefusals,
            MemoryAnalysis.findRefusals(
                topology, oldMode, ModeDifference.compute(oldMode, newMode)),
            warnings)
        : this;
  }

  /** Returns this verdict with each deadline refusal as a warning. */
  public Admission waiveDeadlines() {
    return withMessages(
        List.of(),
        capacityRefusals,
        Stream.concat(deadlineRefusals.stream(), warnings.stream()).toList());
  }

  /** Returns this verdict for a change that began earlier, with moves. */
  public Admission withMargins(long beforeUs, long duringUs) {
    return new Admission(
        deadlineRefusals,
        capacityRefusals,
        warnings,
        beforeUs,
        duringUs,
        marginAfterUs,
        workerLoadsUs,
        criticalPath);
  }

  private Admission withMessages(
      List<String> newDeadlineRefusals,
      List<String> newCapacityRefusals,
      List<String> newWarnings) {
    return new Admission(
        newDeadlineRefusals,
        newCapacityRefusals,
        newWarnings,
        marginBeforeUs,
        marginDuringUs,
        marginAfterUs,
        workerLoadsUs,
        criticalPath);
  }

  /** The overlap may exceed only limits that were exceeded before, or that a move relieves. */
  private static boolean isOverlapAcceptable(
      ResponseTimes before, ResponseTimes during, ResponseTimes after) {
    Map<String, Long> beforeMarginsUs = before.indexMarginsUs();
    Map<String, Long> afterMarginsUs = after.indexMarginsUs();
    for (Map.Entry<String, Long> margin : during.indexMarginsUs().entrySet()) {
      long beforeUs = beforeMarginsUs.getOrDefault(margin.getKey(), Long.MAX_VALUE);
      long afterUs = afterMarginsUs.getOrDefault(margin.getKey(), Long.MAX_VALUE);
      if (margin.getValue() < 0 && beforeUs >= 0 && afterUs <= beforeUs) {
        return false;
      }
    }
    long periodUs = CostModel.getPeriodUs(after.timing());
    for (Map.Entry<String, Long> load : during.loadsUs().entrySet()) {
      long beforeUs = before.loadsUs().getOrDefault(load.getKey(), 0L);
      long afterUs = after.loadsUs().getOrDefault(load.getKey(), 0L);
      if (load.getValue() > periodUs && beforeUs <= periodUs && afterUs >= beforeUs) {
        return false;
      }
    }
    return during.isConverged() || !before.isProven();
  }
}

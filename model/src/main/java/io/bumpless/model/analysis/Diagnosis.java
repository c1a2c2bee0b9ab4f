package io.bumpless.model.analysis;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Explains the results of the analysis to an operator, and says what to change. */
final class Diagnosis {
  private static final int MAX_LISTED_NAMES = 5;

  private Diagnosis() {}

  /** Says why {@code times}, which are those of {@code mode}, are not proven. */
  static String describeMiss(ResponseTimes times, Mode mode) {
    CriticalPath path = times.criticalPath();
    boolean isOverloaded = times.getMaxLoadUs() > CostModel.getPeriodUs(times.timing());
    ResponseTimes.SlowBound slow = times.slowBound();
    if (slow != null && slow.marginUs() < 0 && !isOverloaded && times.getPathMarginUs() >= 0) {
      return describeSlowBound(slow);
    }
    if (path == null || isOverloaded || times.getPathMarginUs() >= 0) {
      return describeOverload(times, mode);
    }
    return describePath(path, times.timing(), mode) + "; " + describeRemedies(times);
  }

  /**
   * Says how many workers {@code mode} needs, if {@code topology} has too few for any placement.
   */
  static Optional<String> describeWorkerShortage(Topology topology, Mode mode) {
    long loadUs = mode.computeLoadsUs().values().stream().mapToLong(Long::longValue).sum();
    long availableUs =
        Math.min(
            new CostModel(topology).getWorkerBudgetUs(mode.timing()),
            CostModel.getPeriodUs(mode.timing()));
    int workerCount = topology.getNames(NodeRole.WORKER).size();
    return availableUs <= 0 || loadUs <= availableUs * workerCount
        ? Optional.empty()
        : Optional.of(
            "the replicas need %s per tick and each worker has %s for them, so no placement on %d workers can fit; it takes at least %d"
                .formatted(
                    formatDuration(loadUs),
                    formatDuration(availableUs),
                    workerCount,
                    Math.ceilDiv(CostModel.addPreparationLoad(loadUs), availableUs)));
  }

  static Optional<String> describeSingleReplicas(Mode mode) {
    List<String> names =
        mode.tasks().stream()
            .filter(task -> task.hosts().size() == 1)
            .map(Mode.Task::name)
            .sorted()
            .toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "a component with one replica misses cycles when its worker fails: "
                + abbreviateList(names, ", "));
  }

  static Optional<String> describeUtilization(Map<String, Long> loadsUs, Timing timing) {
    long maxLoadUs = CostModel.getMaxLoadUs(timing);
    List<String> workers =
        loadsUs.entrySet().stream()
            .filter(load -> load.getValue() > maxLoadUs)
            .sorted(
                Map.Entry.<String, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry::getKey))
            .map(
                load ->
                    "%s (%d%%)"
                        .formatted(
                            load.getKey(),
                            CostModel.getUtilizationPercent(load.getValue(), timing)))
            .toList();
    return workers.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "a fault may cost cycles, because utilization is above %d%% on %s; add workers or lower wcet_us"
                .formatted(CostModel.MAX_UTILIZATION_PERCENT, abbreviateList(workers, ", ")));
  }

  private static String describeSlowBound(ResponseTimes.SlowBound slow) {
    ComponentDefinition component = slow.component();
    return "the output of the slow component %s can take %s on %s, and latency_ticks=%d allows %s; raise latency_ticks and period_ticks, lower wcet_us=%d, give the slow components of that worker different phase_ticks, or add workers"
        .formatted(
            component.name(),
            formatDuration(slow.arrivalUs()),
            slow.worker(),
            component.rate().latencyTicks(),
            formatDuration(slow.arrivalUs() + slow.marginUs()),
            component.wcetUs());
  }

  private static String describeOverload(ResponseTimes times, Mode mode) {
    String worker =
        Collections.max(times.loadsUs().entrySet(), Map.Entry.comparingByValue()).getKey();
    return "worker %s needs %s in each period of %s, so its backlog has no bound%s; lower wcet_us, add workers, or unpin its components"
        .formatted(
            worker,
            formatDuration(times.getMaxLoadUs()),
            formatDuration(CostModel.getPeriodUs(times.timing())),
            describeLongestStep(mode, task -> task.hosts().contains(worker)));
  }

  private static String describeLongestStep(Mode mode, Predicate<Mode.Task> filter) {
    return mode.tasks().stream()
        .filter(filter)
        .max(Comparator.comparingLong(Mode.Task::wcetUs).thenComparing(Mode.Task::name))
        .map(
            task ->
                "; its longest step is %s with wcet_us=%d".formatted(task.name(), task.wcetUs()))
        .orElse("");
  }

  private static String describePath(CriticalPath path, Timing timing, Mode mode) {
    Set<String> names = new HashSet<>();
    path.stages().forEach(stage -> names.addAll(stage.components()));
    return "the response time bound of substation %s is %s, over the deadline of %s, on the path %s%s"
        .formatted(
            path.substation(),
            formatDuration(path.deliveredUs()),
            formatDuration(timing.deadlineUs()),
            abbreviateList(path.stages().stream().map(Diagnosis::describeStage).toList(), " -> "),
            describeLongestStep(mode, task -> names.contains(task.name())));
  }

  private static String describeStage(CriticalPath.Stage stage) {
    int otherCount = stage.components().size() - 1;
    return "%s%s (%s on %s)"
        .formatted(
            stage.components().getFirst(),
            otherCount > 0 ? " and " + otherCount + " more" : "",
            formatDuration(stage.stepsUs()),
            stage.worker());
  }

  private static String describeRemedies(ResponseTimes times) {
    long deficitMs = Math.ceilDiv(-times.getPathMarginUs(), 1000);
    long inputWaitMs = times.timing().inputWaitUs() / 1000 - deficitMs;
    return "lower wcet_us on that path, give its parallel branches more workers, %sor raise deadline_ms to %d"
        .formatted(
            inputWaitMs > 0 ? "lower input_wait_ms to " + inputWaitMs + ", " : "",
            Math.ceilDiv(times.timing().deadlineUs(), 1000) + deficitMs);
  }

  private static String abbreviateList(List<String> names, String separator) {
    int unlistedCount = names.size() - MAX_LISTED_NAMES;
    return names.stream().limit(MAX_LISTED_NAMES).collect(Collectors.joining(separator))
        + (unlistedCount > 0 ? separator + unlistedCount + " more" : "");
  }

  private static String formatDuration(long durationUs) {
    return String.format(Locale.ROOT, "%.1f ms", durationUs / 1000.0);
  }
}

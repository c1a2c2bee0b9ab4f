package io.bumpless.model.analysis;

import io.bumpless.model.Timing;
import io.bumpless.model.analysis.RecoveryModel.WorkerLoad;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The recovery time of a placed network, which is that of its slowest worker.
 *
 * @param wholeTask the largest component of that worker whose snapshots cannot be incremental, if
 *     it makes them rarer
 */
public record RecoveryEstimate(
    long durationUs, String worker, WorkerLoad load, Mode.@Nullable Task wholeTask) {
  /** {@code loadsUs} has each used worker's stepping time per tick. */
  public static RecoveryEstimate compute(Mode mode, SortedMap<String, Long> loadsUs) {
    Map<String, Long> stateBytesByWorker = new HashMap<>();
    Map<String, Mode.Task> wholeTasksByWorker = new HashMap<>();
    for (Mode.Task task : mode.tasks()) {
      task.hosts().forEach(host -> stateBytesByWorker.merge(host, task.stateBytes(), Long::sum));
      if (task.hosts().size() == 1) {
        wholeTasksByWorker.merge(
            task.hosts().getFirst(),
            task,
            (first, second) -> first.stateBytes() >= second.stateBytes() ? first : second);
      }
    }
    return loadsUs.entrySet().stream()
        .map(
            entry ->
                computeForWorker(
                    entry.getKey(),
                    new WorkerLoad(
                        entry.getValue(), stateBytesByWorker.getOrDefault(entry.getKey(), 0L)),
                    wholeTasksByWorker.get(entry.getKey()),
                    mode.timing()))
        .max(Comparator.comparingLong(RecoveryEstimate::durationUs))
        .orElse(new RecoveryEstimate(0, "", new WorkerLoad(0, 0), null));
  }

  /** Says what exceeds the network's recovery time, if anything does. */
  public Optional<String> findWarning(Timing timing) {
    if (durationUs <= RecoveryModel.getTargetUs(timing)) {
      return Optional.empty();
    }
    String remedy =
        wholeTask == null
            ? "spread its states and steps over more workers"
            : "give %s a second replica, which makes its checkpoints incremental"
                .formatted(wholeTask.name());
    return Optional.of(
        String.format(
            Locale.ROOT,
            "recovery_time_s=%d cannot be met: after a restart of all nodes, %s needs about %.0f s, of which %.0f s load %d MiB of state, at a utilization of %d%%; %s, or raise recovery_time_s",
            timing.recoveryTimeS(),
            worker,
            Math.ceil(durationUs / 1e6),
            RecoveryModel.estimateLoadUs(load) / 1e6,
            load.stateBytes() >> 20,
            CostModel.getUtilizationPercent(load.stepUs(), timing),
            remedy));
  }

  private static RecoveryEstimate computeForWorker(
      String worker, WorkerLoad load, Mode.@Nullable Task wholeTask, Timing timing) {
    long intervalUs = RecoveryModel.MAX_INTERVAL_US >> RecoveryModel.countHalvings(load, timing);
    long intervalCount =
        wholeTask == null ? 1 : RecoveryModel.countIntervals(wholeTask.stateBytes(), intervalUs);
    return new RecoveryEstimate(
        RecoveryModel.estimateRecoveryUs(load, timing, intervalCount * intervalUs),
        worker,
        load,
        intervalCount > 1 ? wholeTask : null);
  }
}

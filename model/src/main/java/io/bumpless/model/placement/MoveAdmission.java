package io.bumpless.model.placement;

import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Admission;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Judges the moves that no operator submits. They pass the same admission as a change, and leave
 * every receiving worker the time to mask another fault.
 *
 * @param mode the running network
 * @param pendingMode the network once the changes in progress are applied; null without any
 */
record MoveAdmission(Topology topology, Mode mode, @Nullable Mode pendingMode) {

  /** Returns the reason against the moves that lead to {@code candidate}, if there is one. */
  Optional<String> findRefusal(Mode candidate) {
    Map<String, Mode.Task> moves = findMoves(candidate);
    Optional<String> refusal = findRefusal(mode, moves);
    if (refusal.isEmpty() && pendingMode != null) {
      moves.keySet().removeAll(findMoves(pendingMode).keySet());
      return findRefusal(pendingMode, moves);
    }
    return refusal;
  }

  /** Returns the running tasks that have another schedule in {@code candidate}, by name. */
  Map<String, Mode.Task> findMoves(Mode candidate) {
    Map<String, Mode.Task> runningTasks = mode.indexTasks();
    Map<String, Mode.Task> moves = new HashMap<>();
    for (Mode.Task task : candidate.tasks()) {
      Mode.Task running = runningTasks.get(task.name());
      if (running != null && !running.hasSameSchedule(task)) {
        moves.put(task.name(), task);
      }
    }
    return moves;
  }

  private Optional<String> findRefusal(Mode before, Map<String, Mode.Task> moves) {
    if (moves.isEmpty()) {
      return Optional.empty();
    }
    Mode after = before.withSchedulesOf(moves);
    Map<String, Long> oldLoadsUs = before.computeLoadsUs();
    // Operators who run a worker above the limit accept that load on its replacement too.
    long maxLoadUs =
        Math.max(
            CostModel.getMaxLoadUs(before.timing()),
            oldLoadsUs.values().stream().reduce(0L, Math::max));
    for (Map.Entry<String, Long> load : new TreeMap<>(after.computeLoadsUs()).entrySet()) {
      if (load.getValue() > maxLoadUs) {
        return Optional.of(
            "the utilization of worker %s would be %d%%, above the limit of %d%%; add a worker"
                .formatted(
                    load.getKey(),
                    CostModel.getUtilizationPercent(load.getValue(), before.timing()),
                    CostModel.MAX_UTILIZATION_PERCENT));
      }
    }
    return Admission.analyzeChange(topology, before, after).listRefusals().stream().findFirst();
  }
}

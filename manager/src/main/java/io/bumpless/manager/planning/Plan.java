package io.bumpless.manager.planning;

import io.bumpless.manager.state.Transition;
import io.bumpless.model.analysis.Mode;
import io.bumpless.protocol.api.PlanReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a change would do and, unless it is refused, the transition that does it.
 *
 * @param earlyMoves steps, each with new hosts by stream. If there are any, they must end first,
 *     and the change must then be planned again with {@code targetTasks}
 * @param targetTasks by name, the schedule for which the early moves make room
 * @param conflict if there is one, the change must be planned again after it, even if it is refused
 */
public record Plan(
    PlanReport report,
    @Nullable Transition transition,
    List<Map<Integer, List<String>>> earlyMoves,
    Map<String, Mode.Task> targetTasks,
    @Nullable Conflict conflict) {

  /** {@code planned} cannot start before {@code other} has ended. */
  public record Conflict(Transition planned, Transition other) {}

  static Plan createRefusal(long baseEpoch, List<String> refusals) {
    return new Plan(
        new PlanReport(
            baseEpoch,
            refusals,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            new TreeMap<>(),
            new TreeMap<>(),
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            new TreeMap<>(),
            null),
        null,
        List.of(),
        Map.of(),
        null);
  }
}

package io.bumpless.manager.planning;

import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.api.PlanReport;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a change would do and, unless it is refused, the transition that does it. */
public record Plan(PlanReport report, @Nullable Transition transition) {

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
            new TreeMap<>(),
            null),
        null);
  }
}

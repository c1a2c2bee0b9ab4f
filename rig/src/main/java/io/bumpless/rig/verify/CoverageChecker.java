package io.bumpless.rig.verify;

import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.history.ChangeRecord;
import io.bumpless.rig.history.CycleRow;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.Scenario;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks that cycles.csv has exactly one row for each cycle that the rig had to run. */
final class CoverageChecker {
  /** The time that the rig has to stop or start a feed around a change. */
  private static final long FEED_MARGIN_US = 2_000_000;

  /**
   * A change, from the earliest tick at which it stops a feed to the latest at which it starts one.
   */
  private record Transition(
      long firstTick, long endTick, boolean isApplied, Set<String> substations) {}

  private final List<Transition> transitions = new ArrayList<>();
  private final Set<String> initialSubstations;
  private final Violations violations;

  /** Takes {@code changes} of {@code scenario} in submission order. */
  CoverageChecker(Scenario scenario, List<ChangeRecord> changes, Violations violations) {
    this.initialSubstations = scenario.initial().findSubstations().orElseThrow();
    this.violations = violations;
    Map<String, Action.Change> requests = scenario.getChanges();
    for (ChangeRecord change : changes) {
      long firstTick = scenario.getTiming().getTickAt(change.submittedUs() - FEED_MARGIN_US);
      long endTick = scenario.getTiming().getTickAt(change.finishedUs() + FEED_MARGIN_US);
      Optional.ofNullable(requests.get(change.id()))
          .flatMap(Action.Change::findSubstations)
          .map(
              names ->
                  new Transition(firstTick, endTick, change.state() == ChangeState.APPLIED, names))
          .ifPresent(transitions::add);
    }
  }

  void checkTick(long tick, List<CycleRow> rows) {
    Set<String> reported = HashSet.newHashSet(rows.size());
    for (CycleRow row : rows) {
      if (!reported.add(row.substation())) {
        violations.report("duplicate_row", row.substation() + " tick " + tick);
      }
    }
    Set<String> running = initialSubstations;
    List<Set<String>> pending = new ArrayList<>();
    for (Transition transition : transitions) {
      if (transition.endTick <= tick && transition.isApplied) {
        running = transition.substations;
      } else if (transition.firstTick <= tick && tick < transition.endTick) {
        pending.add(transition.substations);
      }
    }
    for (String substation : running) {
      if (!reported.contains(substation)
          && pending.stream().allMatch(names -> names.contains(substation))) {
        violations.report("unreported_cycle", substation + " tick " + tick);
      }
    }
  }
}

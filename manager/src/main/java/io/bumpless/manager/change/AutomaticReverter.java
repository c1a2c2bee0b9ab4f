package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RevertRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reverts a change if a component that it defined shows a defect within its automatic revert
 * period.
 */
public final class AutomaticReverter {
  /** A revert that a fault rolls back is submitted again, up to this count. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final LeaderContext context;

  public AutomaticReverter(LeaderContext context) {
    this.context = context;
  }

  /**
   * Proposes each revert that is due. Its id follows from the log, so a repetition has no effect.
   *
   * @return by change id, a defect that began within that change's period
   */
  public Map<String, String> revertDefects() {
    Map<String, String> defectsByChange = new HashMap<>();
    if (context.getState().getChanges().getRevertible().stream()
        .allMatch(change -> change.submission().autoRevertMs() == 0)) {
      return defectsByChange;
    }
    Set<String> revertedIds = new HashSet<>();
    Map<String, Map<String, NetworkDiff.ComponentEdit>> editsByChange = new HashMap<>();
    for (DefectDetector.Defect defect :
        new DefectDetector(
                context.getState().getDesired().deployment(), context.monitor().observe())
            .findDefects()) {
      List<Change> candidates = findWatchingChanges(defect, editsByChange);
      candidates.forEach(
          change -> defectsByChange.putIfAbsent(change.getId(), defect.description()));
      // If this revert fails, or the defect outlasts it, the next candidate follows.
      candidates.stream()
          .filter(change -> !hasFailedRevert(change))
          .findFirst()
          .filter(change -> revertedIds.add(change.getId()))
          .ifPresent(change -> proposeRevert(change, defect));
    }
    return defectsByChange;
  }

  /**
   * Returns the changes in whose period {@code defect} began, and of which the component still has
   * an edit, newest first.
   */
  private List<Change> findWatchingChanges(
      DefectDetector.Defect defect,
      Map<String, Map<String, NetworkDiff.ComponentEdit>> editsByChange) {
    List<Change> candidates = new ArrayList<>();
    for (Change change : context.getState().getChanges().getRevertible().reversed()) {
      if (isInPeriod(change, defect.firstTick())) {
        NetworkDiff.ComponentEdit edit =
            editsByChange
                .computeIfAbsent(change.getId(), this::indexRemainingEdits)
                .get(defect.component().name());
        if (edit != null && edit.isInEffect(defect.component())) {
          candidates.add(change);
        }
      }
    }
    return candidates;
  }

  private Map<String, NetworkDiff.ComponentEdit> indexRemainingEdits(String changeId) {
    ChangeQueue changes = context.getState().getChanges();
    return changes.findEffectiveRevert(changeId).isPresent()
        ? Map.of()
        : requireNonNull(changes.findRemainingDiff(changeId)).components().stream()
            .collect(Collectors.toMap(NetworkDiff.ComponentEdit::name, edit -> edit));
  }

  private boolean isInPeriod(Change change, long tick) {
    return change.submission().autoRevertMs() > 0
        && tick >= change.result().epoch().activationTick()
        && change.result().countRunTicks(tick)
            < context
                .getState()
                .getDesired()
                .getTiming()
                .countTicks(1000 * change.submission().autoRevertMs());
  }

  private List<Change> listAttempts(Change change) {
    return context.getState().getChanges().findReverts(change.getId()).stream()
        .filter(Change::isAutomaticRevert)
        .toList();
  }

  private boolean hasFailedRevert(Change change) {
    List<ChangeState> states = listAttempts(change).stream().map(Change::state).toList();
    return states.contains(ChangeState.REFUSED)
        || Collections.frequency(states, ChangeState.ROLLED_BACK) >= MAX_ATTEMPT_COUNT;
  }

  private void proposeRevert(Change change, DefectDetector.Defect defect) {
    ChangeQueue changes = context.getState().getChanges();
    List<Change> attempts = listAttempts(change);
    if (attempts.size() < MAX_ATTEMPT_COUNT
        && attempts.stream().allMatch(attempt -> attempt.state() == ChangeState.ROLLED_BACK)
        && changes.hasCapacity(true)) {
      String id =
          Stream.iterate(1, number -> number + 1)
              .map(number -> change.getId() + "-revert-" + number)
              .filter(candidate -> changes.find(candidate) == null)
              .findFirst()
              .orElseThrow();
      context.propose(
          new LogEntry.Revert(
              new RevertRequest(id, change.getId(), false, defect.description()),
              context.createOrigin(LogEntry.Origin.MANAGER)));
    }
  }
}

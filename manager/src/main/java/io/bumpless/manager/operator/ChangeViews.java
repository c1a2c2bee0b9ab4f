package io.bumpless.manager.operator;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.change.Preparation;
import io.bumpless.manager.change.Straggler;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.RehearsalScope;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes changes to operators, with what a running one waits for. */
final class ChangeViews {
  private static final int LATEST_CHANGE_COUNT = 10;

  private final LeaderContext context;
  private final ClusterState state;

  ChangeViews(LeaderContext context) {
    this.context = context;
    state = context.getState();
  }

  ChangeStatus describeChange(Change change) {
    String revertedBy =
        state.getChanges().findEffectiveRevert(change.getId()).map(Change::getId).orElse("");
    Transition transition = state.getDesired().findTransition(change.getId());
    if (transition == null || change.isCommitted()) {
      Change blocker =
          change.state() == ChangeState.QUEUED ? state.getOrder().findBlocker(change) : null;
      return change.createStatus(
          blocker == null
              ? context.waitReasonsByQueuedChange().getOrDefault(change.getId(), "")
              : "change " + blocker.getId() + " must finish first",
          List.of(),
          List.of(),
          revertedBy);
    }
    boolean isHeld = change.state() == ChangeState.HELD;
    List<ChangeStatus.Rehearsal> rehearsals =
        isHeld ? state.getHeldRehearsals(transition) : List.of();
    Layout layout = context.monitor().getLayout();
    RehearsalScope scope = layout == null ? null : layout.findRehearsalScope(transition);
    if (layout == null || scope == null) {
      return change.createStatus(
          "the plan has not been sent yet", List.of(), rehearsals, revertedBy);
    }
    Preparation preparation = new Preparation(layout, scope, context.monitor().observe());
    Optional<String> waitReason =
        isHeld
            ? preparation.findUnmetPrecondition().or(() -> preparation.findInputLoss(change))
            : preparation
                .findUnmetPrecondition()
                .or(() -> preparation.findStraggler().map(Straggler::reason))
                .or(preparation::findRunningSlowStep)
                .or(
                    () ->
                        state
                            .findUncommittedPredecessor(transition)
                            .map(
                                other ->
                                    "change " + other.changeId() + " must be committed first"));
    return change
        .createStatus(waitReason.orElse(""), preparation.getTransfers(), rehearsals, revertedBy)
        .withShadowRuns(context.shadows().listRuns(change.getId()));
  }

  List<FieldEdit> listEdits(Change change) {
    NetworkDiff diff = state.getChanges().findDiff(change.getId());
    if (!change.state().isFinal()) {
      Network running = state.getDesired().deployment().network();
      diff =
          NetworkDiff.compute(
              running, Objects.requireNonNullElse(state.resolveNetwork(change, running), running));
    }
    return diff == null ? List.of() : FieldEdit.listAll(diff);
  }

  List<ChangeStatus> listChanges(long afterSequence, int limit) {
    return summarizeChanges(
        state.getChanges().getAll().stream()
            .filter(change -> change.submission().sequence() > afterSequence),
        limit);
  }

  /** Returns the unfinished changes and the latest finished ones. */
  List<ChangeStatus> listRecentChanges() {
    Stream<Change> changes =
        Stream.concat(
            state.getChanges().getLatestFinished(LATEST_CHANGE_COUNT).stream(),
            state.getChanges().getUnfinished().stream());
    return summarizeChanges(changes, Integer.MAX_VALUE);
  }

  private List<ChangeStatus> summarizeChanges(Stream<Change> changes, int limit) {
    return changes
        .sorted(Comparator.comparingLong(change -> change.submission().sequence()))
        .limit(limit)
        .map(change -> describeChange(change.withoutDetails()))
        .toList();
  }
}

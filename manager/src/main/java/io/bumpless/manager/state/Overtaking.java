package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.model.Network;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Which unfinished changes a revert overtakes, and what it leaves of their edits. */
record Overtaking(ChangeQueue changes, AdministrationLog administration) {
  /**
   * An automatic revert waits only for another one, or for an operator's revert that has the same
   * effect without an approver.
   */
  boolean canOvertake(Change change, Change other) {
    if (!other.isRevert()) {
      return change.isRevert();
    }
    boolean isEquivalent =
        other.submission().revertedId().equals(change.submission().revertedId())
            && other.state() != ChangeState.HELD
            && administration.isApprovedBy(other, Origin.MANAGER);
    return change.isAutomaticRevert()
        && change.getRevertRules().dependsOnOtherChanges()
        && !other.isAutomaticRevert()
        && !isEquivalent;
  }

  /**
   * The files of overtaken changes still contain the reverted edits, and must not bring them back.
   */
  void revertInQueuedChanges(
      Change revert, Network running, Network revertedNetwork, ChangeOrder order) {
    NetworkDiff reverted = requireNonNull(changes.findDiff(revert.submission().revertedId()));
    UnaryOperator<ChangeRequest> update =
        revert.getRevertRules().createRequestUpdate(reverted, running, revertedNetwork);
    for (Change queued : changes.getUnfinished()) {
      ChangeRequest request = queued.request();
      if (request != null
          && queued.submission().sequence() < revert.submission().sequence()
          && queued.state() == ChangeState.QUEUED
          && revert.getRevertRules().isOverlapping(revert, queued, order)) {
        ChangeRequest remaining = update.apply(request);
        changes.update(
            queued.withRemainingRequest(
                remaining, describeLostEdits(request, remaining, revertedNetwork)));
      }
    }
  }

  /** Names the fields in which {@code remaining} and {@code request} give different networks. */
  private static Optional<String> describeLostEdits(
      ChangeRequest request, ChangeRequest remaining, Network revertedNetwork) {
    if (request.base() == null) {
      return Optional.empty();
    }
    List<FieldEdit> lost =
        FieldEdit.listAll(
            NetworkDiff.compute(
                remaining.applyTo(revertedNetwork), request.applyTo(revertedNetwork)));
    return lost.stream()
        .findFirst()
        .map(
            first ->
                "the change omits an edit that a revert has undone meanwhile: "
                    + first.formatPath()
                    + (lost.size() > 1 ? " (and " + (lost.size() - 1) + " more)" : ""));
  }
}

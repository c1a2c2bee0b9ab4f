package io.bumpless.manager.state;

import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.Optional;

/**
 * What a backup keeps of the managers' state: the finished changes, which can no longer be
 * reverted, and the administrators' actions.
 */
public record AuditRecord(List<Change> changes, List<Administration.Action> actions) {
  public AuditRecord {
    if (!changes.stream()
        .allMatch(change -> change.state().isFinal() && change.result().details() == null)) {
      throw new IllegalArgumentException("an audit record has an unfinished or revertible change");
    }
  }

  public static AuditRecord fromSnapshot(ClusterState.Snapshot snapshot) {
    return new AuditRecord(
        snapshot.changes().stream()
            .filter(change -> change.state().isFinal())
            .map(Change::withoutDetails)
            .toList(),
        snapshot.administration().actions());
  }

  /** Returns false also if {@code queue} has the applied changes of a later backup. */
  public boolean isRestoredIn(ChangeQueue queue) {
    return changes.isEmpty()
        || (findLastApplied(changes).equals(findLastApplied(queue.getAll()))
            && queue.find(changes.getLast().getId()) != null);
  }

  private static Optional<Change.Submission> findLastApplied(List<Change> finished) {
    return finished.reversed().stream()
        .filter(change -> change.state() == ChangeState.APPLIED)
        .map(Change::submission)
        .findFirst();
  }
}

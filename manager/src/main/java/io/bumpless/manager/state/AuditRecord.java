package io.bumpless.manager.state;

import io.bumpless.manager.signal.SignalLog;
import io.bumpless.model.Since;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a backup keeps of the managers' state: the finished changes, which can no longer be
 * reverted, the administrators' actions, and the sent values of signals.
 */
public record AuditRecord(
    List<Change> changes,
    List<Administration.Action> actions,
    @Since(4) SignalLog.Snapshot signals) {
  private static final int MAX_PART_BYTES = 2 << 20;

  /** What a record tells of a component's failure. It does not tell what a change has edited. */
  public enum Failure {
    NONE,

    /** A later change may have replaced the component, or a failure omits some names. */
    POSSIBLE,

    CERTAIN
  }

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
        snapshot.administration().actions(),
        snapshot.signals().withoutPendingValues());
  }

  /** Returns false also if {@code queue} has the applied changes of a later backup. */
  public boolean isRestoredIn(ChangeQueue queue) {
    if (changes.isEmpty()) {
      return true;
    }
    List<Change> tail =
        queue.getAll().stream()
            .dropWhile(known -> !known.submission().equals(changes.getLast().submission()))
            .toList();
    return !tail.isEmpty()
        && tail.stream().skip(1).noneMatch(later -> later.state() == ChangeState.APPLIED);
  }

  /** Returns true if {@code queue} is empty, or ends with the part before this one. */
  public boolean canExtend(ChangeQueue queue) {
    return queue.isEmpty()
        || (actions.isEmpty()
            && changes.size() > 1
            && queue.getAll().getLast().submission().equals(changes.getFirst().submission()));
  }

  /**
   * Encodes this record in parts that each fit a request and a log entry. A later part has only
   * changes, and starts with the last change of the one before it.
   */
  public List<byte[]> encodeParts() {
    byte[] encoded = VersionedCodec.AUDIT_RECORD.encode(this);
    if (encoded.length <= MAX_PART_BYTES || changes.size() <= 2) {
      return List.of(encoded);
    }
    int middleIndex = changes.size() / 2;
    return Stream.of(
            new AuditRecord(changes.subList(0, middleIndex + 1), actions, signals),
            new AuditRecord(
                changes.subList(middleIndex, changes.size()), List.of(), SignalLog.Snapshot.EMPTY))
        .flatMap(half -> half.encodeParts().stream())
        .toList();
  }
}

package io.bumpless.worker.rehearsal;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.StateHandoff;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * How far the revisions of one epoch are with their code and states, as last seen between ticks.
 */
final class RevisionTracker {
  private final long epoch;
  private final IntHashSet preparedIds = new IntHashSet();
  private final Map<Integer, WorkerReport.Failure> failuresByStream = new TreeMap<>();
  private final Map<Integer, WorkerReport.Transfer> migrationsByStream = new TreeMap<>();

  RevisionTracker(long epoch) {
    this.epoch = epoch;
  }

  /** Returns true if {@code revision} could step as soon as it is activated. */
  static boolean isPrepared(Replica replica, ReplicaRevision revision) {
    return revision.equals(replica.getRevisions().getCurrent())
        ? revision.getInstance() != null && revision.getFailure() == null
        : revision.equals(replica.getRevisions().getNewest())
            && replica.getRevisions().isNewestPrepared();
  }

  /**
   * Reads the revision of {@code replica}, which must be between ticks. Returns true if its
   * readiness or failure has changed.
   *
   * @param isRehearsed false if a saved state may have any format, as in a restore
   */
  boolean updateRevision(Replica replica, boolean isRehearsed) {
    int streamId = replica.getStreamId();
    ReplicaRevision revision = replica.getRevisions().getByEpoch(epoch);
    StateHandoff handoff = replica.getRevisions().getHandoff();
    boolean hasHandoff = handoff != null && handoff.getSuccessor().equals(revision);
    migrationsByStream.compute(
        streamId, (_, _) -> hasHandoff ? requireNonNull(handoff).getProgress(streamId) : null);
    String reason = revision.getFailure();
    if (reason == null && hasHandoff) {
      reason = requireNonNull(handoff).getFailure();
    } else if (reason == null && isRehearsed) {
      reason = findFormatMismatch(replica);
    }
    boolean hasChanged =
        isPrepared(replica, revision) ? preparedIds.add(streamId) : preparedIds.remove(streamId);
    if (reason == null) {
      failuresByStream.remove(streamId);
      return hasChanged;
    }
    return failuresByStream.put(streamId, new WorkerReport.Failure(epoch, streamId, reason)) == null
        || hasChanged;
  }

  /** Forgets the replicas that are not in {@code streamIds}. */
  void retainRevisions(Set<Integer> streamIds) {
    preparedIds.removeIf(streamId -> !streamIds.contains(streamId));
    failuresByStream.keySet().retainAll(streamIds);
    migrationsByStream.keySet().retainAll(streamIds);
  }

  boolean isPrepared(int streamId) {
    return preparedIds.contains(streamId);
  }

  int getPreparedCount() {
    return preparedIds.size();
  }

  Collection<WorkerReport.Failure> getFailures() {
    return failuresByStream.values();
  }

  Collection<WorkerReport.Transfer> getMigrations() {
    return migrationsByStream.values();
  }

  /** Returns why a new component cannot run on the saved state that it has loaded, or null. */
  private static @Nullable String findFormatMismatch(Replica replica) {
    State state = replica.getState();
    Instance instance = replica.getRevisions().getNewest().getInstance();
    if (replica.getPlan().revisions().size() > 1
        || replica.getNextTick() != Replica.UNKNOWN_TICK
        || state == null
        || instance == null
        || instance.canRunOn(state)) {
      return null;
    }
    return "cannot start from the saved state: it has format \"%s\"; expected \"%s\""
        .formatted(state.getFormat(), instance.getProfile().stateFormat());
  }
}

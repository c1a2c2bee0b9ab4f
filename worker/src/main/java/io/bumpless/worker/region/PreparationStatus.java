package io.bumpless.worker.region;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.worker.rehearsal.DelayedCheckSet;
import io.bumpless.worker.rehearsal.RehearsalRound;
import io.bumpless.worker.rehearsal.ReplicaRehearsal;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.StateHandoff;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a region's replicas are with the epochs that are not activated yet, as of one moment
 * between ticks.
 */
final class PreparationStatus {
  final List<Integer> unpreparedStreamIds = new ArrayList<>();
  final List<WorkerReport.Failure> failures = new ArrayList<>();
  final List<WorkerReport.Rehearsal> rehearsals = new ArrayList<>();
  final List<WorkerReport.Transfer> migrations = new ArrayList<>();
  final List<Long> checkingEpochs = new ArrayList<>();

  PreparationStatus(
      Collection<RehearsalRound> rounds,
      @Nullable DelayedCheckSet delayedChecks,
      Collection<Replica> replicas) {
    if (delayedChecks != null) {
      checkingEpochs.addAll(delayedChecks.findPendingEpochs());
      failures.addAll(delayedChecks.listFailures());
    }
    for (RehearsalRound round : rounds) {
      for (Replica replica : replicas) {
        boolean isRevisionPrepared =
            replica.getNewestRevision().getEpoch() != round.getEpoch() || addRevision(replica);
        boolean isRehearsed =
            !round.isRehearsed(replica.getStreamId()) || addRehearsal(round, replica);
        if (!isRevisionPrepared || !isRehearsed) {
          unpreparedStreamIds.add(replica.getStreamId());
        }
      }
    }
  }

  /** Returns true if the newest revision is prepared. A removal needs nothing of the old one. */
  private boolean addRevision(Replica replica) {
    ReplicaRevision newest = replica.getNewestRevision();
    addFailure(newest.getEpoch(), replica.getStreamId(), newest.getFailure());
    StateHandoff handoff = replica.getHandoff();
    if (handoff != null) {
      addFailure(handoff.getSuccessor().getEpoch(), replica.getStreamId(), handoff.getFailure());
      Optional.ofNullable(handoff.getProgress(replica.getStreamId())).ifPresent(migrations::add);
    }
    return newest.getDefinition() == null || replica.isNewestRevisionPrepared();
  }

  /** Returns true if the rehearsal has passed. */
  private boolean addRehearsal(RehearsalRound round, Replica replica) {
    int streamId = replica.getStreamId();
    addFailure(round.getEpoch(), streamId, findFormatMismatch(replica));
    ReplicaRehearsal rehearsal = round.findRehearsal(streamId);
    if (rehearsal == null) {
      return false;
    }
    addFailure(round.getEpoch(), streamId, rehearsal.getFailure());
    WorkerReport.Rehearsal report = rehearsal.getReport();
    if (report != null) {
      rehearsals.add(report);
    }
    return report != null;
  }

  /** Returns why a new component cannot run on the saved state that it has loaded, or null. */
  private static @Nullable String findFormatMismatch(Replica replica) {
    State state = replica.getState();
    Instance instance = replica.getNewestRevision().getInstance();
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

  private void addFailure(long epoch, int streamId, @Nullable String reason) {
    if (reason != null) {
      failures.add(new WorkerReport.Failure(epoch, streamId, reason));
    }
  }
}

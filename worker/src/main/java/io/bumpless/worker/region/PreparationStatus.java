package io.bumpless.worker.region;

import io.bumpless.protocol.WorkerReport;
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

  PreparationStatus(Collection<RehearsalRound> rounds, Collection<Replica> replicas) {
    for (RehearsalRound round : rounds) {
      for (Replica replica : replicas) {
        boolean isRevisionPrepared =
            replica.getNewestRevision().getEpoch() != round.getEpoch() || addRevision(replica);
        boolean isRehearsed =
            !round.isRehearsed(replica.getStreamId()) || addRehearsal(round, replica.getStreamId());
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
  private boolean addRehearsal(RehearsalRound round, int streamId) {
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

  private void addFailure(long epoch, int streamId, @Nullable String reason) {
    if (reason != null) {
      failures.add(new WorkerReport.Failure(epoch, streamId, reason));
    }
  }
}

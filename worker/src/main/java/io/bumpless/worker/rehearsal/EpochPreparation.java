package io.bumpless.worker.rehearsal;

import io.bumpless.protocol.PreparationReport;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prepares one epoch on this worker, independently of all others, and says how far it is. */
final class EpochPreparation {
  private final ReplicaServices services;
  private final ReplicaDirectory replicas;
  private final Runnable onProgress;
  private final RehearsalExchange exchange;
  private final RehearsalResults results = new RehearsalResults();
  private final RevisionTracker revisions;
  private final Runnable startAction = this::startRound;
  private PreparationPlan plan;
  private @Nullable RehearsalRound round;

  /** Whether there is progress that {@link #onProgress} has not announced. */
  private boolean hasNews;

  private int announcedPassedCount;

  EpochPreparation(
      ReplicaServices services,
      ReplicaDirectory replicas,
      PreparationPlan plan,
      RehearsalExchange exchange,
      Runnable onProgress) {
    this.services = services;
    this.replicas = replicas;
    this.plan = plan;
    this.exchange = exchange;
    this.onProgress = onProgress;
    revisions = new RevisionTracker(plan.epoch);
    services.jobs().scheduleBookkeeping(startAction);
  }

  /** A repair can add components to this worker while their change prepares. */
  void setPlan(PreparationPlan newPlan) {
    if (!newPlan.equals(plan)) {
      plan = newPlan;
      revisions.retainRevisions(plan.revisedIds);
      closeRound();
      services.jobs().scheduleBookkeeping(startAction);
    }
  }

  void close() {
    results.isAborted.set(true);
    closeRound();
  }

  void addOutputs(List<WorkerPeerMessage.RehearsedOutputs> received) {
    for (WorkerPeerMessage.RehearsedOutputs outputs : received) {
      if (exchange.markAvailable(outputs.streamId())) {
        exchange.getSlot(outputs.streamId()).outputs = outputs;
        if (round != null) {
          round.releaseConsumers(outputs.streamId());
        }
      }
    }
  }

  /** {@code replica} must be between ticks. */
  void handleReplicaChange(Replica replica) {
    int streamId = replica.getStreamId();
    if (plan.revisedIds.contains(streamId)
        && revisions.updateRevision(replica, plan.rehearsedIds.contains(streamId))) {
      hasNews = true;
      announceIfDecisive();
    }
    if (round != null) {
      round.handleReplicaChange(streamId);
    }
  }

  /** A migration progresses, and can fail on a live write, without any event. */
  void checkTimeouts() {
    plan.revisedIds.forEachInt(
        streamId -> {
          Replica replica = replicas.findReplica(streamId);
          if (replica != null && replica.getRevisions().getHandoff() != null) {
            replicas.runBetweenTicks(streamId, () -> handleReplicaChange(replica));
          }
        });
    if (round != null) {
      round.checkTimeouts();
    }
  }

  PreparationReport createReport() {
    int[] readyIds = Arrays.stream(plan.streamIds).filter(this::isReady).toArray();
    int[] checkingIds =
        plan.delayedTasks.stream()
            .filter(task -> !results.hasPassed(task) && !isSkipped(task))
            .mapToInt(RehearsalTask::streamId)
            .sorted()
            .toArray();
    return new PreparationReport(
        plan.epoch,
        plan.streamIds.length - readyIds.length,
        readyIds,
        checkingIds,
        results.listReports());
  }

  Stream<WorkerReport.Failure> listFailures() {
    return Stream.concat(revisions.getFailures().stream(), Stream.ofNullable(results.getFailure()));
  }

  Collection<WorkerReport.Transfer> getMigrations() {
    return revisions.getMigrations();
  }

  private boolean isReady(int streamId) {
    return (!plan.revisedIds.contains(streamId) || revisions.isPrepared(streamId))
        && (!plan.rehearsedIds.contains(streamId) || results.isRehearsed(streamId));
  }

  /** Nothing waits for the delayed check of a replica that does not run. */
  private boolean isSkipped(RehearsalTask task) {
    Replica replica = replicas.findReplica(task.streamId());
    return replica != null && !ReplicaRehearsal.isReady(task, replica);
  }

  private void startRound() {
    if (!results.isAborted.get()) {
      round =
          new RehearsalRound(services, replicas, plan, exchange, results, this::announceIfDecisive);
    }
  }

  private void closeRound() {
    if (round != null) {
      round.close();
      round = null;
    }
  }

  /**
   * A commit waits until everything is done, or everything but the replicas that cannot go on. So
   * the steps before that need no report of their own.
   */
  private void announceIfDecisive() {
    boolean isDone =
        results.getPassedCount() >= plan.tasks.size()
            && revisions.getPreparedCount() == plan.revisedIds.size();
    boolean isSettled = isDone || (round != null && round.isBlocked());
    if (results.hasFailed()
        || (hasNews && !revisions.getFailures().isEmpty())
        || (isSettled && results.getPassedCount() != announcedPassedCount)
        || (isDone && hasNews)) {
      hasNews = false;
      announcedPassedCount = results.getPassedCount();
      onProgress.run();
    }
  }
}

package io.bumpless.worker.rehearsal;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.PreparationReport;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerPeerMessage.RehearsalPass;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;

/** Prepares one epoch on this worker, independently of all others, and says how far it is. */
final class EpochPreparation {
  private final ReplicaServices services;
  private final ReplicaDirectory replicas;
  private final Runnable onProgress;
  private final Map<RehearsalPass, RehearsalExchange> exchanges;
  private final Map<RehearsalPass, RehearsalRound> rounds = new EnumMap<>(RehearsalPass.class);
  private final RehearsalResults results = new RehearsalResults();
  private final RevisionTracker revisions;
  private final Runnable startAction = this::startRounds;
  private PreparationPlan plan;

  /** Whether a revision has changed since {@link #onProgress} last ran. */
  private boolean hasRevisionChanged;

  private int announcedPassedCount;

  EpochPreparation(
      ReplicaServices services,
      ReplicaDirectory replicas,
      PreparationPlan plan,
      RehearsalExchange screeningExchange,
      Runnable onProgress) {
    this.services = services;
    this.replicas = replicas;
    this.plan = plan;
    exchanges =
        Map.of(
            RehearsalPass.SCREENING,
            screeningExchange,
            RehearsalPass.CONTROLLED,
            new RehearsalExchange(services, plan.epoch, RehearsalPass.CONTROLLED));
    this.onProgress = onProgress;
    revisions = new RevisionTracker(plan.epoch);
    startPlan();
  }

  /** A repair can add components to this worker while their change prepares. */
  void setPlan(PreparationPlan newPlan) {
    if (!newPlan.equals(plan)) {
      plan = newPlan;
      revisions.retainRevisions(plan.revisedIds);
      closeRounds();
      startPlan();
    }
  }

  void close() {
    results.isAborted.set(true);
    closeRounds();
  }

  /** A request for the controlled pass starts it, so it spreads to every worker upstream. */
  void handleFetch(String worker, WorkerPeerMessage.FetchRehearsal request) {
    getExchange(request.pass()).handleFetch(worker, request.streamIds());
    if (request.pass() == RehearsalPass.CONTROLLED) {
      results.requestControl();
      services.jobs().scheduleBookkeeping(startAction);
    }
  }

  void handleReply(WorkerPeerMessage.RehearsalReply reply) {
    RehearsalRound round = rounds.get(reply.pass());
    if (round == null) {
      reply.outputs().forEach(getExchange(reply.pass())::addOutputs);
    } else {
      round.addOutputs(reply.outputs());
    }
  }

  /** {@code replica} must be between ticks. */
  void handleReplicaChange(Replica replica) {
    int streamId = replica.getStreamId();
    if (plan.revisedIds.contains(streamId)
        && revisions.updateRevision(replica, plan.rehearsedIds.contains(streamId))) {
      hasRevisionChanged = true;
      announceIfDecisive();
    }
    for (RehearsalRound round : rounds.values()) {
      round.handleReplicaChange(streamId);
    }
  }

  void checkTimeouts() {
    pollRevisions();
    rounds.values().forEach(RehearsalRound::checkTimeouts);
  }

  PreparationReport createReport() {
    int[] readyIds = Arrays.stream(plan.streamIds).filter(this::isReady).toArray();
    int[] loadedIds =
        Arrays.stream(plan.streamIds)
            .filter(id -> revisions.isPrepared(id) && !isReady(id))
            .toArray();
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
        loadedIds,
        checkingIds,
        results.listReports());
  }

  Stream<WorkerReport.Failure> listFailures() {
    return Stream.concat(revisions.getFailures().stream(), Stream.ofNullable(results.getFailure()));
  }

  Collection<WorkerReport.Transfer> getMigrations() {
    return revisions.getMigrations();
  }

  /**
   * Reads what no event reports: a replica can have prepared before its plan arrived, and a
   * migration progresses, and can fail on a live write.
   */
  private void pollRevisions() {
    plan.revisedIds.forEachInt(
        streamId -> {
          Replica replica = replicas.findReplica(streamId);
          if (replica != null
              && (!revisions.isPrepared(streamId) || replica.getRevisions().getHandoff() != null)) {
            replicas.runBetweenTicks(streamId, () -> handleReplicaChange(replica));
          }
        });
  }

  private boolean isReady(int streamId) {
    return (!plan.revisedIds.contains(streamId) || revisions.isPrepared(streamId))
        && (!plan.rehearsedIds.contains(streamId) || results.isRehearsed(streamId));
  }

  /** Nothing waits for the delayed check of a replica that does not run. */
  private boolean isSkipped(RehearsalTask task) {
    Replica replica = replicas.findReplica(task.streamId());
    return replica != null && !ReplicaRehearsal.isCheckable(task, replica);
  }

  private RehearsalExchange getExchange(RehearsalPass pass) {
    return requireNonNull(exchanges.get(pass));
  }

  private void startPlan() {
    pollRevisions();
    services.jobs().scheduleBookkeeping(startAction);
  }

  private void startRounds() {
    if (!results.isAborted.get()) {
      rounds.computeIfAbsent(RehearsalPass.SCREENING, this::createRound);
      if (results.needsControl()) {
        rounds.computeIfAbsent(RehearsalPass.CONTROLLED, this::createRound);
      }
    }
  }

  private RehearsalRound createRound(RehearsalPass pass) {
    return new RehearsalRound(
        services, replicas, plan, getExchange(pass), results, this::handleRoundProgress);
  }

  private void handleRoundProgress() {
    if (results.needsControl()) {
      services.jobs().scheduleBookkeeping(startAction);
    }
    announceIfDecisive();
  }

  private void closeRounds() {
    rounds.values().forEach(RehearsalRound::close);
    rounds.clear();
  }

  /**
   * A commit can depend on three moments: all revisions are loaded, everything is done, or
   * everything but the replicas that cannot go on. The steps between them need no report.
   */
  private void announceIfDecisive() {
    boolean areRevisionsSettled =
        hasRevisionChanged
            && (revisions.getPreparedCount() == plan.revisedIds.size()
                || !revisions.getFailures().isEmpty());
    boolean areTasksSettled =
        results.getPassedCount() >= plan.tasks.size()
            || rounds.values().stream().anyMatch(RehearsalRound::isBlocked);
    if (results.hasFailed()
        || areRevisionsSettled
        || (areTasksSettled && results.getPassedCount() != announcedPassedCount)) {
      hasRevisionChanged = false;
      announcedPassedCount = results.getPassedCount();
      onProgress.run();
    }
  }
}

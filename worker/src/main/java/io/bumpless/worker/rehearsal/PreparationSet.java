package io.bumpless.worker.rehearsal;

import io.bumpless.protocol.PreparationReport;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The epochs that this worker prepares. Any number of them may share a region or a replica. */
public final class PreparationSet {
  private final ReplicaServices services;
  private final ReplicaDirectory replicas;
  private final Runnable onProgress;
  private final Map<Long, EpochPreparation> preparationsByEpoch = new TreeMap<>();

  /**
   * Those of the screenings. It also has the epochs of requests that are ahead of this worker's
   * assignment.
   */
  private final Map<Long, RehearsalExchange> exchangesByEpoch = new TreeMap<>();

  /** {@code onProgress} runs when a commit or a rollback may have become possible. */
  public PreparationSet(ReplicaServices services, ReplicaDirectory replicas, Runnable onProgress) {
    this.services = services;
    this.replicas = replicas;
    this.onProgress = onProgress;
  }

  /** Prepares exactly the epochs of {@code plans}. */
  public void applyPlans(List<PreparationPlan> plans) {
    Map<Long, EpochPreparation> unplanned = new TreeMap<>(preparationsByEpoch);
    for (PreparationPlan plan : plans) {
      EpochPreparation known = unplanned.remove(plan.epoch);
      if (known == null) {
        preparationsByEpoch.put(
            plan.epoch,
            new EpochPreparation(services, replicas, plan, getExchange(plan.epoch), onProgress));
      } else {
        known.setPlan(plan);
      }
    }
    unplanned.values().forEach(EpochPreparation::close);
    preparationsByEpoch.keySet().removeAll(unplanned.keySet());
    exchangesByEpoch.keySet().removeIf(this::isObsolete);
  }

  public void handleFetch(String worker, WorkerPeerMessage.FetchRehearsal request) {
    EpochPreparation preparation = preparationsByEpoch.get(request.epoch());
    if (preparation != null) {
      preparation.handleFetch(worker, request);
    } else if (!isObsolete(request.epoch())
        && request.pass() == WorkerPeerMessage.RehearsalPass.SCREENING) {
      getExchange(request.epoch()).handleFetch(worker, request.streamIds());
    }
  }

  public void handleReply(WorkerPeerMessage.RehearsalReply reply) {
    EpochPreparation preparation = preparationsByEpoch.get(reply.epoch());
    if (preparation != null) {
      preparation.handleReply(reply);
    }
  }

  /** {@code replica} has its newest plan, is between ticks, and may have changed. */
  public void handleReplicaChange(Replica replica) {
    if (!preparationsByEpoch.isEmpty()) {
      preparationsByEpoch.values().forEach(each -> each.handleReplicaChange(replica));
    }
  }

  public void checkTimeouts() {
    preparationsByEpoch.values().forEach(EpochPreparation::checkTimeouts);
  }

  public boolean isMigrating(long epoch) {
    EpochPreparation preparation = preparationsByEpoch.get(epoch);
    return preparation != null && !preparation.getMigrations().isEmpty();
  }

  public List<PreparationReport> createReports() {
    return preparationsByEpoch.values().stream().map(EpochPreparation::createReport).toList();
  }

  /** Returns at most {@code maxCount} failures of each epoch. */
  public List<WorkerReport.Failure> listFailures(int maxCount) {
    return preparationsByEpoch.values().stream()
        .flatMap(preparation -> preparation.listFailures().limit(maxCount))
        .toList();
  }

  public List<WorkerReport.Transfer> listMigrations() {
    return preparationsByEpoch.values().stream()
        .flatMap(preparation -> preparation.getMigrations().stream())
        .toList();
  }

  private boolean isObsolete(long epoch) {
    return epoch <= services.epochs().getLatestEpoch() && !preparationsByEpoch.containsKey(epoch);
  }

  private RehearsalExchange getExchange(long epoch) {
    return exchangesByEpoch.computeIfAbsent(
        epoch,
        _ -> new RehearsalExchange(services, epoch, WorkerPeerMessage.RehearsalPass.SCREENING));
  }
}

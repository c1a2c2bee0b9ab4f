package io.bumpless.worker.region;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.fragment.Fragment;
import io.bumpless.worker.fragment.FragmentHost;
import io.bumpless.worker.fragment.FragmentSet;
import io.bumpless.worker.recovery.RecoverySet;
import io.bumpless.worker.rehearsal.DelayedCheckSet;
import io.bumpless.worker.rehearsal.RehearsalExchange;
import io.bumpless.worker.rehearsal.RehearsalRound;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One region on this worker. Everything that changes its replicas or fragments happens in {@link
 * #reconcile}, which runs only when none of its fragments is in the middle of a tick. So a slow
 * step holds up nothing outside its region, and no step sees a change.
 */
final class RegionRunner implements FragmentHost {
  /** The time for the managers to see the replicas prepared, and to commit their change. */
  private static final long RETRY_DELAY_NS = 5_000_000_000L;

  private final ReplicaServices services;
  private final @Nullable RehearsalExchange exchange;
  private final FragmentSet fragments;
  private final RecoverySet recoveries;
  private final Runnable onProgress;
  private final Runnable reconcileAction = this::reconcile;
  private final Runnable reconcileRequest = this::requestReconcile;
  private final Queue<Runnable> deferredActions = new ArrayDeque<>();
  private final Map<Long, RehearsalRound> rounds = new TreeMap<>();
  private final @Nullable DelayedCheckSet delayedChecks;

  private final Map<Integer, ReplicaReport.Crash> crashes = new TreeMap<>();

  /** By stream, when the wait before the next retry of its crashed step began. */
  private final Map<Integer, Long> retryWaitStartsNs = new TreeMap<>();

  private WorkerAssignment.RegionPlan plan;
  private Map<Integer, Replica> replicas = Map.of();
  private PreparationStatus preparationStatus = new PreparationStatus(List.of(), null, List.of());
  private long latestEpoch;

  private boolean isPlanApplied;
  private boolean isReconcileDue;

  /**
   * Whether a replica has left the region or must halt, so that no fragment may start a tick before
   * the next reconcile.
   */
  private boolean isSuspended;

  /** {@code exchange} is null for temporary replicas, which rehearse nothing. */
  RegionRunner(
      ReplicaServices services,
      WorkerAssignment.RegionPlan plan,
      @Nullable RehearsalExchange exchange,
      Runnable onProgress) {
    this.services = services;
    this.plan = plan;
    this.exchange = exchange;
    this.onProgress = onProgress;
    delayedChecks =
        exchange == null ? null : new DelayedCheckSet(services, exchange, reconcileRequest);
    fragments = new FragmentSet(services, this);
    recoveries = new RecoverySet(services, this, this::runBetweenTicks);
  }

  /**
   * Takes the plan and its replicas by stream. The caller discards those that it no longer needs.
   */
  void setPlan(WorkerAssignment.RegionPlan newPlan, Map<Integer, Replica> newReplicas) {
    Predicate<Replica> hasLeft = replica -> newReplicas.get(replica.getStreamId()) != replica;
    isSuspended |=
        replicas.values().stream().anyMatch(hasLeft)
            || newPlan.components().stream().anyMatch(component -> component.halt() != null);
    recoveries.cancelRecoveries(hasLeft);
    plan = newPlan;
    replicas = newReplicas;
    isPlanApplied = false;
    requestReconcile();
  }

  /** Ends all work, as soon as the running ticks have ended. */
  void close() {
    setPlan(
        new WorkerAssignment.RegionPlan(
            plan.regionId(), plan.checkpoints(), 0, List.of(), List.of(), List.of(), List.of()),
        Map.of());
  }

  /** Discards everything that {@code invalidated} have computed since the cut. */
  void discardStates(Set<Replica> invalidated) {
    recoveries.cancelRecoveries(invalidated::contains);
    invalidated.forEach(replica -> replica.discardState(ReplicaState.EMPTY));
    isSuspended = true;
    runBetweenTicks(
        () -> {
          fragments.closeFragments(invalidated);
          invalidated.forEach(replica -> crashes.remove(replica.getStreamId()));
        });
  }

  /**
   * Discards the state of {@code wrong}, and of the replicas that step with it and so have read its
   * outputs.
   */
  void markDiverged(Replica wrong) {
    List<Replica> affected =
        fragments.getFragments().stream()
            .map(Fragment::getReplicas)
            .filter(members -> members.contains(wrong))
            .findFirst()
            .orElse(List.of(wrong));
    recoveries.cancelRecoveries(affected::contains);
    affected.forEach(
        replica -> services.savedStates().revokeVotes(replica.getStreamId(), _ -> true));
    affected.stream().filter(replica -> replica.getState() != null).forEach(Replica::markDiverged);
  }

  void handleActivation() {
    if (!plan.preparations().isEmpty()) {
      fragments.updateTicks();
      requestReconcile();
    }
  }

  void checkTimeouts() {
    if (isPlanApplied) {
      recoveries.checkFragments(fragments.getFragments());
      fragments.updateTicks();
    }
    crashes.values().removeIf(this::hasPassed);
    if (isReconcileDue
        || !fragments.isComplete()
        || !rounds.isEmpty()
        || !plan.delayedChecks().isEmpty()) {
      requestReconcile();
    }
  }

  void runBetweenTicks(Runnable action) {
    deferredActions.add(action);
    requestReconcile();
  }

  /** Returns true once the replicas follow the last plan. */
  boolean isPlanApplied() {
    return isPlanApplied;
  }

  Map<Integer, Replica> getReplicas() {
    return replicas;
  }

  RecoverySet getRecoveries() {
    return recoveries;
  }

  PreparationStatus getPreparationStatus() {
    return preparationStatus;
  }

  Collection<ReplicaReport.Crash> listCrashes() {
    return crashes.values().stream().filter(crash -> !hasPassed(crash)).toList();
  }

  @Override
  public WorkerAssignment.RegionPlan getPlan() {
    return plan;
  }

  @Override
  public boolean isTemporary() {
    return exchange == null;
  }

  @Override
  public boolean mayStartTick(Fragment fragment, boolean isUrgent) {
    return !isSuspended && (isUrgent || !isReconcileDue);
  }

  /**
   * A crash discards the states of the whole fragment, and a change needs them for its preparation.
   * That change may be the only remedy, so the fragment keeps them for a time before each retry.
   */
  @Override
  public boolean isRetryDeferred(Fragment fragment) {
    if (crashes.isEmpty()
        || rounds.keySet().stream()
            .allMatch(epoch -> services.epochs().getActivationTick(epoch) != Epoch.NOT_ACTIVATED)) {
      return false;
    }
    long nowNs = services.environment().clock().getMonotonicNs();
    for (Replica replica : fragment.getReplicas()) {
      int streamId = replica.getStreamId();
      if (hasCrashed(streamId, fragment.getNextTick()) && replica.getState() != null) {
        if (!preparationStatus.migrations.isEmpty()) {
          retryWaitStartsNs.remove(streamId);
        }
        return nowNs - retryWaitStartsNs.computeIfAbsent(streamId, _ -> nowNs) < RETRY_DELAY_NS;
      }
    }
    return false;
  }

  @Override
  public boolean isPlanned(Fragment fragment, long epoch) {
    return epoch <= latestEpoch;
  }

  @Override
  public void handleTickEnd(Fragment fragment) {
    if (isReconcileDue) {
      services.jobs().scheduleBookkeeping(reconcileAction);
    }
  }

  @Override
  public void handleFragmentEnd(Fragment fragment) {
    fragments.updateTicks();
    requestReconcile();
  }

  @Override
  public void recordCrash(Replica replica, long tick) {
    int streamId = replica.getStreamId();
    services.countPath(RecoveryPath.STEP_CRASHED);
    crashes.put(
        streamId,
        new ReplicaReport.Crash(
            streamId, tick, hasCrashed(streamId, tick), replica.getFirstUncomputedTick()));
    retryWaitStartsNs.remove(streamId);
  }

  private boolean hasCrashed(int streamId, long tick) {
    ReplicaReport.Crash crash = crashes.get(streamId);
    return crash != null && crash.tick() == tick;
  }

  private boolean hasPassed(ReplicaReport.Crash crash) {
    Replica replica = replicas.get(crash.streamId());
    return replica == null || (replica.getState() != null && replica.getNextTick() > crash.tick());
  }

  private void requestReconcile() {
    isReconcileDue = true;
    services.jobs().scheduleBookkeeping(reconcileAction);
  }

  private void reconcile() {
    // A replica that has come from another region may still be stepping there.
    if (!isReconcileDue
        || fragments.getFragments().stream().anyMatch(Fragment::isStepping)
        || (!isPlanApplied && replicas.values().stream().anyMatch(Replica::isStepping))) {
      return;
    }
    isReconcileDue = false;
    isSuspended = false;
    if (!isPlanApplied) {
      applyPlan();
    }
    while (!deferredActions.isEmpty()) {
      deferredActions.remove().run();
    }
    replicas.values().forEach(Replica::prepareRevisions);
    recoveries.recoverEmptyReplicas(replicas.values());
    fragments.rebuild(replicas::get);
    rounds.values().forEach(round -> round.advance(replicas.values()));
    if (delayedChecks != null) {
      delayedChecks.advance(replicas);
    }
    preparationStatus = new PreparationStatus(rounds.values(), delayedChecks, replicas.values());
    onProgress.run();
  }

  private void applyPlan() {
    isPlanApplied = true;
    latestEpoch = services.epochs().getLatestEpoch();
    Set<Replica> outdated = new HashSet<>();
    for (WorkerAssignment.ComponentPlan component : plan.components()) {
      Replica replica = replicas.get(component.streamId());
      if (replica != null && !replica.applyPlan(component, reconcileRequest)) {
        outdated.add(replica);
      }
    }
    recoveries.cancelRecoveries(outdated::contains);
    RehearsalExchange peers = exchange;
    if (peers == null || delayedChecks == null) {
      return;
    }
    delayedChecks.applyPlan(plan.delayedChecks());
    Map<Long, RehearsalRound> unplanned = new TreeMap<>(rounds);
    for (WorkerAssignment.Preparation preparation : plan.preparations()) {
      unplanned.remove(preparation.epoch());
      rounds
          .computeIfAbsent(
              preparation.epoch(),
              epoch -> new RehearsalRound(services, peers, epoch, reconcileRequest))
          .addComponents(preparation);
    }
    unplanned.values().forEach(RehearsalRound::cancel);
    rounds.keySet().removeAll(unplanned.keySet());
  }
}

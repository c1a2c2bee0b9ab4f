package io.bumpless.worker.region;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.fragment.Fragment;
import io.bumpless.worker.fragment.FragmentHost;
import io.bumpless.worker.fragment.FragmentSet;
import io.bumpless.worker.recovery.RecoverySet;
import io.bumpless.worker.rehearsal.PreparationSet;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One region on this worker: its replicas, their fragments and their recoveries. Only its {@link
 * Reconciler} changes them, between their ticks, so no step sees a change.
 */
final class RegionRunner implements FragmentHost, Reconciler.Listener {
  private final ReplicaServices services;
  private final @Nullable PreparationSet preparations;
  private final Runnable onProgress;
  private final Map<Integer, Replica> replicas = new LinkedHashMap<>();
  private final FragmentSet fragments;
  private final RecoverySet recoveries;
  private final CrashTracker crashes;
  private final Reconciler reconciler;

  /** {@code preparations} is null for temporary replicas, which rehearse nothing. */
  RegionRunner(
      ReplicaServices services,
      IndexedPlan index,
      @Nullable PreparationSet preparations,
      Runnable onProgress) {
    this.services = services;
    this.preparations = preparations;
    this.onProgress = onProgress;
    fragments = new FragmentSet(services, this);
    recoveries = new RecoverySet(services, this, this::runBetweenTicks);
    crashes = new CrashTracker(services.environment().clock(), replicas);
    reconciler = new Reconciler(services, index, replicas, fragments, recoveries, this);
  }

  /** Adds a replica that the next {@link #applyUpdate} lists as interrupted. */
  void addReplica(Replica replica) {
    replicas.put(replica.getStreamId(), replica);
  }

  /** Takes a new plan. The caller discards the removed replicas that it no longer needs. */
  void applyUpdate(RegionUpdate update) {
    if (!update.removedIds().isEmpty()) {
      update.removedIds().forEach(replicas::remove);
      recoveries.cancelRecoveries(replica -> !replicas.containsKey(replica.getStreamId()));
    }
    reconciler.applyUpdate(update);
  }

  /** Ends all work, as soon as the running ticks have ended. */
  void close() {
    applyUpdate(
        new RegionUpdate(
            IndexedPlan.createEmpty(getPlan()),
            List.of(),
            List.of(),
            List.of(),
            List.copyOf(replicas.keySet())));
  }

  /** Discards everything that {@code invalidated} have computed since the cut. */
  void discardStates(Set<Replica> invalidated) {
    recoveries.cancelRecoveries(invalidated::contains);
    for (Replica replica : invalidated) {
      replica.discardState(ReplicaState.EMPTY);
      reconciler.markDiscarded(replica);
    }
  }

  /**
   * Discards the state of {@code wrong}, and of the replicas that step with it and so have read its
   * outputs.
   */
  void markDiverged(Replica wrong) {
    List<Replica> affected =
        fragments.getFragments(wrong.getStreamId()).stream()
            .map(Fragment::getReplicas)
            .filter(members -> members.contains(wrong))
            .findFirst()
            .orElse(List.of(wrong));
    recoveries.cancelRecoveries(affected::contains);
    affected.forEach(
        replica -> services.savedStates().revokeVotes(replica.getStreamId(), _ -> true));
    affected.stream().filter(replica -> replica.getState() != null).forEach(Replica::markDiverged);
  }

  /** Starts the fragments whose epoch has an activation tick now. */
  void handleActivation() {
    if (!getPlan().preparations().isEmpty()) {
      fragments.updateTicks();
      getIndex().getSwitchingStreamIds().forEach(reconciler::markChanged);
      reconciler.checkTimeouts();
    }
  }

  void checkTimeouts() {
    if (isPlanApplied()) {
      recoveries.checkFragments(fragments.getFragments());
      fragments.updateTicks();
    }
    crashes.removePassedCrashes();
    reconciler.checkTimeouts();
  }

  /** Runs {@code action} once none of {@code affected} is in the middle of a tick. */
  void runBetweenTicks(Collection<Replica> affected, Runnable action) {
    reconciler.runBetweenTicks(affected, action);
  }

  /** Returns true once the replicas follow the last plan. */
  boolean isPlanApplied() {
    return reconciler.isPlanApplied();
  }

  boolean isPlanApplied(int streamId) {
    return reconciler.isPlanApplied(streamId);
  }

  /**
   * Returns the oldest next tick of the live fragments, or else of those that have states, or else
   * {@link Replica#UNKNOWN_TICK}.
   */
  long findCurrentTick() {
    long liveTick = findOldestTick(state -> state == ReplicaState.LIVE);
    return liveTick != Replica.UNKNOWN_TICK ? liveTick : findOldestTick(ReplicaState::isRunning);
  }

  IndexedPlan getIndex() {
    return reconciler.getIndex();
  }

  Map<Integer, Replica> getReplicas() {
    return replicas;
  }

  RecoverySet getRecoveries() {
    return recoveries;
  }

  Collection<ReplicaReport.Crash> listCrashes() {
    return crashes.listCrashes();
  }

  @Override
  public WorkerAssignment.RegionPlan getPlan() {
    return getIndex().getPlan();
  }

  @Override
  public boolean isTemporary() {
    return preparations == null;
  }

  @Override
  public boolean mayStartTick(Fragment fragment, boolean isUrgent) {
    return reconciler.mayStartTick(fragment, isUrgent);
  }

  @Override
  public boolean isRetryDeferred(Fragment fragment) {
    if (crashes.isEmpty() || preparations == null) {
      return false;
    }
    List<Long> pendingEpochs =
        getPlan().preparations().stream()
            .map(WorkerAssignment.Preparation::epoch)
            .filter(epoch -> services.epochs().getActivationTick(epoch) == Epoch.NOT_ACTIVATED)
            .toList();
    return !pendingEpochs.isEmpty()
        && crashes.isRetryDeferred(
            fragment, pendingEpochs.stream().anyMatch(preparations::isMigrating));
  }

  @Override
  public boolean isPlanned(Fragment fragment, long epoch) {
    return epoch <= reconciler.getLatestEpoch(fragment);
  }

  @Override
  public void handleTickEnd(Fragment fragment) {
    reconciler.handleTickEnd(fragment);
  }

  @Override
  public void handleFragmentEnd(Fragment fragment) {
    fragments.updateTicks(getFirstStreamId(fragment));
    reconciler.markChanged(getFirstStreamId(fragment));
  }

  @Override
  public void recordCrash(Replica replica, long tick) {
    services.countPath(RecoveryPath.STEP_CRASHED);
    crashes.recordCrash(replica, tick);
  }

  @Override
  public void handleDiscard(Replica replica) {
    crashes.removeCrash(replica.getStreamId());
  }

  @Override
  public void handleReplicaChange(Replica replica) {
    if (preparations != null) {
      preparations.handleReplicaChange(replica);
    }
  }

  @Override
  public void handleProgress() {
    onProgress.run();
  }

  private long findOldestTick(Predicate<ReplicaState> filter) {
    return fragments.getFragments().stream()
        .filter(fragment -> !fragment.isInSlowStep())
        .map(fragment -> fragment.getReplicas().getFirst())
        .filter(replica -> filter.test(replica.getReplicaState()))
        .mapToLong(Replica::getNextTick)
        .min()
        .orElse(Replica.UNKNOWN_TICK);
  }

  private static int getFirstStreamId(Fragment fragment) {
    return fragment.getReplicas().getFirst().getStreamId();
  }
}

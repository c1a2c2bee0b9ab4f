package io.bumpless.worker.region;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.runtime.Clock;
import io.bumpless.worker.fragment.Fragment;
import io.bumpless.worker.fragment.FragmentSet;
import io.bumpless.worker.recovery.RecoverySet;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes the replicas and fragments of one region follow its plan. It visits only what has changed,
 * in slices that yield to live ticks, and changes nothing that is in the middle of a tick.
 *
 * <p>First each replica gets its plan. Then the fragments of each affected {@link
 * FragmentSet.Scope} are rebuilt. Until both queues are empty, no fragment steps an epoch that only
 * the new plan describes. A scope does not wait for a slow step: it is rebuilt without that
 * replica, and again afterwards.
 */
final class Reconciler {
  /** What the owner of a reconciler learns. */
  interface Listener {
    /** The state of {@code replica} was discarded, and its last tick has ended. */
    void handleDiscard(Replica replica);

    /** {@code replica} has its plan, is between ticks, and may have changed. */
    void handleReplicaChange(Replica replica);

    /** The status of the region may have changed. */
    void handleProgress();
  }

  /**
   * What a fragment may do until its scope is rebuilt.
   *
   * @param latestEpoch the last epoch that the fragment's own plan describes
   * @param isSuspended false if the fragment may still start urgent ticks
   */
  private record Hold(long latestEpoch, boolean isSuspended) {}

  private record DeferredAction(Collection<Replica> replicas, Runnable action) {}

  private static final long SLICE_NS = 200_000;

  /** Bounds a slice where the clock is virtual. A scope is never divided. */
  private static final int MAX_REPLICAS_PER_SLICE = 512;

  private final ReplicaServices services;
  private final Map<Integer, Replica> replicas;
  private final FragmentSet fragments;
  private final RecoverySet recoveries;
  private final Listener listener;
  private final Runnable sliceAction = this::runSlice;

  /** The replicas that lack their plan. */
  private final SequencedSet<Integer> replannedIds = new LinkedHashSet<>();

  /** The replicas that lack their plan, because they were in the middle of a tick. */
  private final Set<Integer> postponedIds = new HashSet<>();

  /** At least one component of each scope that must be rebuilt. */
  private final SequencedSet<Integer> changedIds = new LinkedHashSet<>();

  /** One component of each scope that waits for the end of a tick. */
  private final Set<Integer> blockedIds = new LinkedHashSet<>();

  private final Set<Replica> discardedReplicas = new HashSet<>();
  private final Set<Replica> emptyReplicas = new LinkedHashSet<>();
  private final Map<Fragment, Hold> holds = new HashMap<>();
  private List<DeferredAction> deferredActions = new ArrayList<>();
  private IndexedPlan index;
  private long latestEpoch;
  private boolean hasNewPlan;
  private boolean hasProgressed;

  /** {@code replicas} is a live view of the region's replicas by stream. */
  Reconciler(
      ReplicaServices services,
      IndexedPlan index,
      Map<Integer, Replica> replicas,
      FragmentSet fragments,
      RecoverySet recoveries,
      Listener listener) {
    this.services = services;
    this.index = index;
    this.replicas = replicas;
    this.fragments = fragments;
    this.recoveries = recoveries;
    this.listener = listener;
  }

  IndexedPlan getIndex() {
    return index;
  }

  void applyUpdate(RegionUpdate update) {
    index = update.index();
    hasNewPlan = true;
    replannedIds.addAll(update.replannedIds());
    changedIds.addAll(update.regroupedIds());
    update.interruptedIds().forEach(this::suspendGroup);
    update.removedIds().forEach(this::suspendGroup);
    update.removedIds().forEach(postponedIds::remove);
    retryIncompleteGroups();
    scheduleSlice();
  }

  /** Stops the fragments of {@code replica}, whose state and input frames are invalid. */
  void markDiscarded(Replica replica) {
    discardedReplicas.add(replica);
    suspendGroup(replica.getStreamId());
  }

  void markChanged(int streamId) {
    changedIds.add(streamId);
    scheduleSlice();
  }

  /** Runs {@code action} once none of {@code affected} is in the middle of a tick. */
  void runBetweenTicks(Collection<Replica> affected, Runnable action) {
    deferredActions.add(new DeferredAction(affected, action));
    scheduleSlice();
  }

  /** Returns true once every replica follows the last plan, except those in a slow step. */
  boolean isPlanApplied() {
    return !hasNewPlan
        && (postponedIds.isEmpty() || postponedIds.stream().allMatch(this::isInSlowStep));
  }

  private boolean isInSlowStep(int streamId) {
    Replica replica = replicas.get(streamId);
    return replica != null && replica.isInSlowStep();
  }

  /** Returns true once the replica of {@code streamId} follows the last plan. */
  boolean isPlanApplied(int streamId) {
    return (!hasNewPlan || !replannedIds.contains(streamId)) && !postponedIds.contains(streamId);
  }

  boolean mayStartTick(Fragment fragment, boolean isUrgent) {
    Hold hold = holds.isEmpty() ? null : holds.get(fragment);
    return hold == null || (isUrgent && !hold.isSuspended());
  }

  /** Returns the last epoch that the plan of {@code fragment} describes. */
  long getLatestEpoch(Fragment fragment) {
    Hold hold = holds.isEmpty() ? null : holds.get(fragment);
    return hold == null ? latestEpoch : hold.latestEpoch();
  }

  void handleTickEnd(Fragment fragment) {
    if (!holds.isEmpty() && holds.containsKey(fragment)) {
      retryBlockedWork();
      // The region to which a replica has moved waits for this tick too.
      fragment.getReplicas().stream()
          .filter(replica -> !isMember(replica))
          .forEach(Replica::reportChange);
    }
  }

  /** Repeats what has no event to continue it. */
  void checkTimeouts() {
    retryIncompleteGroups();
    retryBlockedWork();
  }

  private void retryIncompleteGroups() {
    fragments.listIncompleteStreamIds().forEach(this::markChanged);
  }

  private void retryBlockedWork() {
    blockedIds.forEach(this::markChanged);
    blockedIds.clear();
    if (!deferredActions.isEmpty()) {
      scheduleSlice();
    }
  }

  private void suspendGroup(int streamId) {
    fragments.getFragments(streamId).forEach(fragment -> holdFragment(fragment, true));
    markChanged(streamId);
  }

  private void holdFragment(Fragment fragment, boolean isSuspended) {
    holds.merge(
        fragment,
        new Hold(latestEpoch, isSuspended),
        (old, _) -> new Hold(old.latestEpoch(), old.isSuspended() || isSuspended));
  }

  private void scheduleSlice() {
    services.jobs().scheduleBookkeeping(sliceAction);
  }

  private void runSlice() {
    runDeferredActions();
    Clock clock = services.environment().clock();
    long endNs = clock.getMonotonicNs() + SLICE_NS;
    for (int count = 0; !replannedIds.isEmpty() || !changedIds.isEmpty(); ) {
      if (count >= MAX_REPLICAS_PER_SLICE || (count > 0 && clock.getMonotonicNs() >= endNs)) {
        scheduleSlice();
        return;
      }
      if (replannedIds.isEmpty()) {
        count += reconcileScope(changedIds.removeFirst());
      } else {
        replanReplica(replannedIds.removeFirst());
        count++;
      }
    }
    finishPass();
  }

  private void runDeferredActions() {
    List<DeferredAction> due = deferredActions;
    deferredActions = new ArrayList<>();
    for (DeferredAction deferred : due) {
      if (deferred.replicas().stream().anyMatch(Replica::isStepping)) {
        deferredActions.add(deferred);
        deferred.replicas().forEach(this::holdFragments);
      } else {
        deferred.action().run();
        deferred.replicas().forEach(replica -> changedIds.add(replica.getStreamId()));
      }
    }
  }

  /** The other fragments of its group do not wait for a slow step. */
  private void holdFragments(Replica replica) {
    for (Fragment fragment : fragments.getFragments(replica.getStreamId())) {
      if (!replica.isInSlowStep() || fragment.getReplicas().contains(replica)) {
        holdFragment(fragment, false);
      }
    }
  }

  private void replanReplica(int streamId) {
    Replica replica = replicas.get(streamId);
    if (replica == null) {
      return;
    }
    replica.setChangeListener(() -> markChanged(streamId));
    if (replica.isStepping()) {
      postponedIds.add(streamId);
      changedIds.add(streamId);
    } else {
      postponedIds.remove(streamId);
      applyPlan(replica);
      replica.prepareRevisions();
      listener.handleReplicaChange(replica);
    }
  }

  private void applyPlan(Replica replica) {
    WorkerAssignment.ComponentPlan plan = index.findComponent(replica.getStreamId());
    if (plan != null && !replica.applyPlan(plan)) {
      recoveries.cancelRecoveries(replica::equals);
    }
  }

  /** Returns the count of components that it has visited. */
  private int reconcileScope(int streamId) {
    FragmentSet.Scope scope = fragments.findScope(streamId, index::findGroup);
    List<Replica> members = new ArrayList<>(scope.getStreamIds().size());
    for (Integer memberId : scope.getStreamIds()) {
      changedIds.remove(memberId);
      Optional.ofNullable(replicas.get(memberId)).ifPresent(members::add);
    }
    members.removeIf(Replica::isInSlowStep);
    List<Fragment> oldFragments = new ArrayList<>();
    for (Fragment fragment : scope.listFragments()) {
      if (fragment.isInSlowStep()) {
        blockedIds.add(fragment.getReplicas().getFirst().getStreamId());
        holdFragment(fragment, false);
      } else {
        oldFragments.add(fragment);
      }
    }
    // A replica that has come from another region may still be stepping there.
    if (oldFragments.stream().anyMatch(Fragment::isStepping)
        || members.stream().anyMatch(Replica::isStepping)) {
      blockedIds.add(streamId);
      oldFragments.forEach(fragment -> holdFragment(fragment, false));
    } else {
      oldFragments.forEach(holds::remove);
      rebuildScope(scope, members);
    }
    return scope.getStreamIds().size();
  }

  private void rebuildScope(FragmentSet.Scope scope, List<Replica> members) {
    Set<Replica> discarded = new HashSet<>();
    for (Replica replica : members) {
      if (!postponedIds.isEmpty() && postponedIds.remove(replica.getStreamId())) {
        applyPlan(replica);
        hasProgressed = true;
      }
      if (!discardedReplicas.isEmpty() && discardedReplicas.remove(replica)) {
        discarded.add(replica);
        listener.handleDiscard(replica);
      }
      replica.prepareRevisions();
      if (replica.getReplicaState().needsState()) {
        emptyReplicas.add(replica);
      }
    }
    hasProgressed |= fragments.rebuild(scope, this::findIdleReplica, discarded);
    members.forEach(listener::handleReplicaChange);
  }

  private @Nullable Replica findIdleReplica(int streamId) {
    Replica replica = replicas.get(streamId);
    return replica == null || replica.isStepping() ? null : replica;
  }

  private void finishPass() {
    if (hasNewPlan) {
      hasNewPlan = false;
      hasProgressed = true;
      discardedReplicas.removeIf(replica -> !isMember(replica));
      if (latestEpoch != services.epochs().getLatestEpoch()) {
        latestEpoch = services.epochs().getLatestEpoch();
        fragments.updateTicks();
      }
    }
    if (!emptyReplicas.isEmpty()) {
      startRecoveries();
    }
    if (hasProgressed) {
      hasProgressed = false;
      listener.handleProgress();
    }
  }

  /** Replicas with the same peers share one transfer, so this waits for all scopes. */
  private void startRecoveries() {
    List<Replica> empty =
        emptyReplicas.stream()
            .filter(replica -> isMember(replica) && replica.getReplicaState().needsState())
            .toList();
    emptyReplicas.clear();
    recoveries.recoverEmptyReplicas(empty);
    empty.stream()
        .filter(replica -> !replica.getReplicaState().needsState())
        .forEach(replica -> markChanged(replica.getStreamId()));
  }

  private boolean isMember(Replica replica) {
    return replica.equals(replicas.get(replica.getStreamId()));
  }
}

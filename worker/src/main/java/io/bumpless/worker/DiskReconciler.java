package io.bumpless.worker;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.State;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.HoldingTracker.Holding;
import io.bumpless.worker.region.ReplicaSet;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.snapshot.CheckpointStore;
import io.bumpless.worker.transfer.ArchiveAnnouncer;
import io.bumpless.worker.transfer.ArchiveRepair;
import io.bumpless.worker.transfer.SnapshotRepair;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Makes this worker's snapshots match its assignment. A snapshot is deleted only because of a log
 * entry: a newer cut, a digest that it lacks, or a resolution. A missing one is copied back at
 * once, without waiting for the next checkpoint. The components are checked in slices between live
 * steps: the changed ones after each assignment, all of them after a snapshot was revoked, and the
 * incomplete ones periodically.
 */
final class DiskReconciler {
  private static final int SLICE_COMPONENT_COUNT = 256;
  private static final long COPY_NS_PER_BYTE = 8;

  private record MissingCut(long tick, long sinceNs) {}

  private final ReplicaSet replicas;
  private final ReplicaServices services;
  private final CheckpointStore store;
  private final SnapshotRepair repair;
  private final ArchiveRepair archiveRepair;
  final ArchiveAnnouncer announcer;

  private final Runnable sliceAction = this::checkSlice;
  private final IntArrayQueue uncheckedIds = new IntArrayQueue();

  /** The components for which a check has found a snapshot to copy, or one still being written. */
  private final Set<Integer> incompleteIds = new TreeSet<>();

  private final Int2ObjectHashMap<Holding> holdingsByStream = new Int2ObjectHashMap<>();
  private final Map<Integer, MissingCut> missingCutsByStream = new HashMap<>();
  private @Nullable WorkerAssignment assignment;
  private long checkedRevocationCount;
  private final Map<Integer, Long> candidateTicksByStream = new HashMap<>();

  DiskReconciler(ReplicaSet replicas, ArchiveRepair archiveRepair) {
    this.archiveRepair = archiveRepair;
    this.replicas = replicas;
    services = replicas.getServices();
    store = services.store();
    announcer = new ArchiveAnnouncer(services.environment(), this::collectHolders);
    services.writer().setCorruptionListener(replicas::markDiverged);
    store.setArchiveListener(announcer::announceArchive);
    repair =
        new SnapshotRepair(
            services.environment(),
            store,
            services.snapshotClient(),
            () -> services.countPath(RecoveryPath.SNAPSHOT_COPIED_TO_DISK));
  }

  void applyHoldings(HoldingTracker.Update update) {
    boolean isFirst = assignment == null;
    assignment = update.assignment();
    store.getArchive().setRateHz(assignment.timing().rateHz());
    update.removedIds().forEach(holdingsByStream::remove);
    for (Holding holding : update.changed()) {
      holdingsByStream.put(holding.plan().streamId(), holding);
      uncheckedIds.addInt(holding.plan().streamId());
    }

    long newestGeneration = 0;
    for (WorkerAssignment.ComponentPlan plan : update.disputedPlans()) {
      revokeUnselectedCandidate(plan);
      newestGeneration = Math.max(newestGeneration, plan.restartGeneration());
      if (plan.restartGeneration() > store.getGeneration()) {
        revokeSnapshotsAfterCut(plan);
      }
    }
    store.raiseGeneration(newestGeneration);
    if (isFirst || !update.removedIds().isEmpty() || !update.changed().isEmpty()) {
      store.retainComponents(holdingsByStream::containsKey);
    }
    archiveRepair.setAssignedStreams(holdingsByStream.keySet(), update.changedHolders());
    services.jobs().scheduleBookkeeping(sliceAction);
  }

  /** Starts to check the components that may lack a snapshot, unless a check is under way. */
  void startPeriodicCheck() {
    if (assignment == null) {
      return;
    }
    announcer.sendRequests();
    services.writer().endUnusedChains();
    if (uncheckedIds.isEmpty()) {
      if (store.getRevocationCount() != checkedRevocationCount) {
        checkedRevocationCount = store.getRevocationCount();
        holdingsByStream.forEachInt((streamId, _) -> uncheckedIds.addInt(streamId));
      }
      services.jobs().scheduleBookkeeping(sliceAction);
    }
  }

  private Set<String> collectHolders() {
    Set<String> holders = new TreeSet<>();
    holdingsByStream.values().forEach(holding -> holders.addAll(holding.plan().getHolders()));
    return holders;
  }

  /** Deletes the snapshots that are obsolete or wrong. After the last slice, it copies others. */
  private void checkSlice() {

    for (int count = 0; count < SLICE_COMPONENT_COUNT && !uncheckedIds.isEmpty(); count++) {
      Holding holding = holdingsByStream.get(uncheckedIds.pollInt());
      if (holding != null) {
        store.deleteRange(holding.plan().streamId(), 0, holding.plan().cutTick());
        if (!listMissingSnapshots(holding.plan(), false).isEmpty()
            || isBeingWritten(holding.plan())) {
          incompleteIds.add(holding.plan().streamId());
        }
      }
    }
    if (uncheckedIds.isEmpty()) {
      copyMissingSnapshots();
    } else {
      services.jobs().scheduleBookkeeping(sliceAction);
    }
  }

  /** A copy of the running state goes before that of the cut, because it restores the replica. */
  private List<WorkerAssignment.SavedStatePlan> listMissingSnapshots(
      WorkerAssignment.ComponentPlan plan, boolean isCopyingState) {
    List<WorkerAssignment.SavedStatePlan> snapshots = new ArrayList<>(0);
    TransferMessage.Selector base = plan.baseSnapshot();
    if (base != null && base.streamId() == plan.streamId() && isMissing(base) && !isCopyingState) {
      snapshots.add(new WorkerAssignment.SavedStatePlan(base, plan.getHolders()));
    }
    TransferMessage.Selector selected = plan.halt() == null ? null : plan.halt().selectedSnapshot();
    if (selected == null) {
      findNewerSnapshot(plan).ifPresent(snapshots::add);
    } else if (store.findSnapshot(selected) == null) {
      snapshots.add(new WorkerAssignment.SavedStatePlan(selected, plan.getHolders()));
    }
    return snapshots;
  }

  /** Such a base snapshot may yet be discarded, or turn out to be wrong. */
  private boolean isBeingWritten(WorkerAssignment.ComponentPlan plan) {
    TransferMessage.Selector base = plan.baseSnapshot();
    return base != null && services.writer().isPending(base.streamId(), base.minTick());
  }

  /**
   * While cuts go on, a replica with incremental snapshots soon writes one of them itself. So it
   * copies a cut only once that has lasted as long as the copy would take.
   */
  private boolean isAwaitingOwnSnapshot(WorkerAssignment.ComponentPlan plan) {
    Replica replica = replicas.findReplica(plan.streamId());
    State state = replica == null || plan.halt() != null ? null : replica.getState();
    if (state == null || !services.writer().isIncremental(plan, state)) {
      return false;
    }
    long nowNs = services.environment().clock().getMonotonicNs();
    MissingCut cut =
        missingCutsByStream.merge(
            plan.streamId(),
            new MissingCut(plan.cutTick(), nowNs),
            (known, current) -> known.tick() == current.tick() ? known : current);
    return nowNs - cut.sinceNs() < state.getSizeBytes() * COPY_NS_PER_BYTE;
  }

  private void copyMissingSnapshots() {
    Set<Integer> copyingIds = incompleteIds.isEmpty() ? Set.of() : replicas.findCopyingStreamIds();
    Map<Integer, List<WorkerAssignment.SavedStatePlan>> snapshotsByRegion = new TreeMap<>();
    for (int streamId : List.copyOf(incompleteIds)) {
      Holding holding = holdingsByStream.get(streamId);
      List<WorkerAssignment.SavedStatePlan> snapshots =
          holding == null
              ? List.of()
              : listMissingSnapshots(holding.plan(), copyingIds.contains(streamId));
      if (holding == null
          || (snapshots.isEmpty()
              && !copyingIds.contains(streamId)
              && !isBeingWritten(holding.plan()))) {
        incompleteIds.remove(streamId);
        missingCutsByStream.remove(streamId);
      } else if (!snapshots.isEmpty() && !isAwaitingOwnSnapshot(holding.plan())) {
        snapshotsByRegion
            .computeIfAbsent(holding.regionId(), _ -> new ArrayList<>())
            .addAll(snapshots);
      }
    }
    List<List<WorkerAssignment.SavedStatePlan>> missing =
        new ArrayList<>(snapshotsByRegion.values());
    // Only the snapshots of one import or change share a file, because they are deleted together.
    missing.addAll(
        requireNonNull(assignment).savedStates().stream()
            .filter(state -> state.selector().digest() != null && isMissing(state.selector()))
            .collect(
                Collectors.groupingBy(
                    state -> state.selector().minTick(), TreeMap::new, Collectors.toList()))
            .values());
    repair.copySnapshots(missing);
  }

  /**
   * Returns true if the selected snapshot is neither stored nor being written. A wrong one is
   * rejected first.
   */
  private boolean isMissing(TransferMessage.Selector selector) {
    int streamId = selector.streamId();
    long tick = selector.minTick();
    if (selector.digest() != null && store.rejectIfDifferent(streamId, tick, selector.digest())) {
      services.countPath(RecoveryPath.WRONG_SNAPSHOT_REVOKED);
      services.writer().discardPendingSnapshots(streamId);
      replicas.markDiverged(streamId, tick);
    }
    boolean isStored =
        selector.digest() == null
            ? store.getTicks(streamId).contains(tick)
            : store.findSnapshot(selector) != null;
    return !isStored && !services.writer().isPending(streamId, tick);
  }

  /**
   * If a component has one host, a snapshot replica copies each snapshot, so a cut has two disks.
   */
  private Optional<WorkerAssignment.SavedStatePlan> findNewerSnapshot(
      WorkerAssignment.ComponentPlan plan) {
    String source = plan.snapshotSource();
    if (source == null || plan.hosts().contains(services.environment().nodeName())) {
      return Optional.empty();
    }
    NavigableSet<Long> ticks = store.getTicks(plan.streamId());
    long minTick = Math.max(plan.cutTick(), ticks.isEmpty() ? 0 : ticks.last()) + 1;
    return Optional.of(
        new WorkerAssignment.SavedStatePlan(
            new TransferMessage.Selector(plan.streamId(), minTick, Long.MAX_VALUE, null),
            List.of(source)));
  }

  private void revokeSnapshotsAfterCut(WorkerAssignment.ComponentPlan plan) {
    int streamId = plan.streamId();
    long candidateTick = plan.halt() == null ? 0 : plan.halt().candidateTick();
    services.writer().discardPendingSnapshots(streamId);
    for (long tick : List.copyOf(store.getTicks(streamId).tailSet(plan.cutTick(), false))) {
      if (tick != candidateTick) {
        store.revokeRange(streamId, tick, tick + 1);
      }
    }
    // No replay saves the restore points from before the cut again.
    services
        .savedStates()
        .revokeVotes(
            streamId, epoch -> services.epochs().getActivationTick(epoch) > plan.cutTick());
  }

  /** A candidate may follow from a fault, so it must not be archived for {@code replay}. */
  private void revokeUnselectedCandidate(WorkerAssignment.ComponentPlan plan) {
    if (plan.halt() != null && plan.halt().candidateTick() != 0) {
      candidateTicksByStream.put(plan.streamId(), plan.halt().candidateTick());
    } else if (plan.halt() == null && !candidateTicksByStream.isEmpty()) {
      Long tick = candidateTicksByStream.remove(plan.streamId());
      if (tick != null && tick > plan.cutTick()) {
        store.revokeRange(plan.streamId(), tick, tick + 1);
      }
    }
  }
}

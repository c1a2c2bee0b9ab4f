package io.bumpless.worker;

import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.region.ReplicaSet;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.snapshot.CheckpointStore;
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
import java.util.stream.Collectors;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes this worker's snapshots match its assignment. A snapshot is deleted only because of a log
 * entry: a newer cut, a digest that it lacks, or a resolution. A missing one is copied back at
 * once, without waiting for the next checkpoint.
 */
final class DiskReconciler {
  private final ReplicaSet replicas;
  private final ReplicaServices services;
  private final CheckpointStore store;
  private final SnapshotRepair repair;
  private final ArchiveRepair archiveRepair;

  private @Nullable WorkerAssignment assignment;
  private Map<Integer, Long> cutTicksByStream = Map.of();
  private final Map<Integer, Long> candidateTicksByStream = new HashMap<>();

  DiskReconciler(ReplicaSet replicas, ArchiveRepair archiveRepair) {
    this.archiveRepair = archiveRepair;
    this.replicas = replicas;
    services = replicas.getServices();
    store = services.store();
    repair =
        new SnapshotRepair(
            services.environment(),
            store,
            services.imageClient(),
            () -> services.countPath(RecoveryPath.SNAPSHOT_COPIED_TO_DISK));
  }

  void applyAssignment(WorkerAssignment newAssignment) {
    assignment = newAssignment;
    store.getArchive().setRateHz(newAssignment.timing().rateHz());
    IntHashSet streamIds = new IntHashSet();
    Map<Integer, Long> previousCutTicks = cutTicksByStream;
    cutTicksByStream = new HashMap<>();
    long newestGeneration = 0;
    for (WorkerAssignment.RegionPlan region : newAssignment.regions()) {
      for (WorkerAssignment.ComponentPlan plan : region.components()) {
        streamIds.add(plan.streamId());
        cutTicksByStream.put(plan.streamId(), plan.cutTick());
        long previousCutTick = previousCutTicks.getOrDefault(plan.streamId(), 0L);
        if (previousCutTick != 0
            && previousCutTick != plan.cutTick()
            && store
                .getArchive()
                .hasMissedSnapshot(
                    previousCutTick, plan.cutTick(), store.getTicks(plan.streamId()))) {
          archiveRepair.schedulePass(plan.getHolders());
        }
        revokeUnselectedCandidate(plan);
        newestGeneration = Math.max(newestGeneration, plan.restartGeneration());
        if (plan.restartGeneration() > store.getGeneration()) {
          revokeSnapshotsAfterCut(plan);
        }
      }
    }
    store.raiseGeneration(newestGeneration);
    store.retainComponents(streamIds::contains);
    archiveRepair.setAssignedStreams(streamIds);
    services.jobs().scheduleBookkeeping(this::reconcileSnapshots);
  }

  /** Deletes the snapshots that are obsolete or wrong, and starts to copy the missing ones. */
  void reconcileSnapshots() {
    if (assignment == null) {
      return;
    }
    // A copy of the running state goes first, because it restores the replica.
    Set<Integer> copyingIds = replicas.findCopyingStreamIds();
    List<List<WorkerAssignment.StoredImage>> missing = new ArrayList<>();
    for (WorkerAssignment.RegionPlan region : assignment.regions()) {
      List<WorkerAssignment.StoredImage> images = new ArrayList<>();
      for (WorkerAssignment.ComponentPlan plan : region.components()) {
        store.deleteRange(plan.streamId(), 0, plan.cutTick());
        TransferMessage.Selector base = plan.baseImage();
        if (base != null
            && base.streamId() == plan.streamId()
            && isMissing(base)
            && !copyingIds.contains(plan.streamId())) {
          images.add(new WorkerAssignment.StoredImage(base, plan.getHolders()));
        }
        TransferMessage.Selector selected =
            plan.halt() == null ? null : plan.halt().selectedImage();
        if (selected == null) {
          findNewerImage(plan).ifPresent(images::add);
        } else if (store.findImage(selected) == null) {
          images.add(new WorkerAssignment.StoredImage(selected, plan.getHolders()));
        }
      }
      missing.add(images);
    }
    // Only the images of one import or change share a file, because they are deleted together.
    missing.addAll(
        assignment.savedStates().stream()
            .filter(state -> state.selector().digest() != null && isMissing(state.selector()))
            .collect(
                Collectors.groupingBy(
                    state -> state.selector().minTick(), TreeMap::new, Collectors.toList()))
            .values());
    repair.copySnapshots(missing);
  }

  /**
   * Returns true if the selected image is neither stored nor being written. A wrong one is rejected
   * first.
   */
  private boolean isMissing(TransferMessage.Selector selector) {
    int streamId = selector.streamId();
    long tick = selector.minTick();
    if (selector.digest() != null && store.rejectIfDifferent(streamId, tick, selector.digest())) {
      services.countPath(RecoveryPath.WRONG_SNAPSHOT_REVOKED);
      services.writer().discardPendingImages(streamId);
      replicas.markDiverged(streamId, tick);
    }
    boolean isStored =
        selector.digest() == null
            ? store.getTicks(streamId).contains(tick)
            : store.findImage(selector) != null;
    return !isStored && !services.writer().isPending(streamId, tick);
  }

  /**
   * The archive of a component with one replica copies each snapshot, so that a cut has two disks.
   */
  private Optional<WorkerAssignment.StoredImage> findNewerImage(
      WorkerAssignment.ComponentPlan plan) {
    String source = plan.archiveSource();
    if (source == null || plan.hosts().contains(services.environment().nodeName())) {
      return Optional.empty();
    }
    NavigableSet<Long> ticks = store.getTicks(plan.streamId());
    long minTick = Math.max(plan.cutTick(), ticks.isEmpty() ? 0 : ticks.last()) + 1;
    return Optional.of(
        new WorkerAssignment.StoredImage(
            new TransferMessage.Selector(plan.streamId(), minTick, Long.MAX_VALUE, null),
            List.of(source)));
  }

  private void revokeSnapshotsAfterCut(WorkerAssignment.ComponentPlan plan) {
    int streamId = plan.streamId();
    long candidateTick = plan.halt() == null ? 0 : plan.halt().candidateTick();
    services.writer().discardPendingImages(streamId);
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

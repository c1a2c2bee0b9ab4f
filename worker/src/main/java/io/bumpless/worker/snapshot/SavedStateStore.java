package io.bumpless.worker.snapshot;

import io.bumpless.engine.State;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.SavedState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps the imports and restore points on this worker's disk that its assignment lists. */
public final class SavedStateStore {
  private final CheckpointStore store;
  private final CheckpointWriter writer;
  private final SnapshotFinder finder;
  private final SnapshotArchiver archiver;
  private WorkerAssignment.SavedStatePlan plan = WorkerAssignment.SavedStatePlan.EMPTY;
  private final Int2ObjectHashMap<List<SavedState>> statesByStream = new Int2ObjectHashMap<>();
  private boolean hasPlan;

  SavedStateStore(
      CheckpointStore store,
      CheckpointWriter writer,
      SnapshotFinder finder,
      SnapshotArchiver archiver) {
    this.store = store;
    this.writer = writer;
    this.finder = finder;
    this.archiver = archiver;
  }

  public void setPlan(WorkerAssignment.SavedStatePlan newPlan) {
    plan = newPlan;
    hasPlan = true;
    statesByStream.clear();
    for (SavedState state : newPlan.states()) {
      statesByStream.computeIfAbsent(state.id().streamId(), _ -> new ArrayList<>(1)).add(state);
    }
  }

  /** Returns the saved state from which a component starts, or null for its initial state. */
  public @Nullable SavedStateId findOrigin(int componentStreamId) {
    return plan.originsByStream().get(componentStreamId);
  }

  /** Looks for a worker that can supply the saved state {@code id}. */
  public void findSource(SavedStateId id, Consumer<SnapshotFinder.Result> onResult) {
    SavedState state = findState(id);
    finder.findStored(
        id.streamId(), state == null ? List.of() : state.holders(), id.tick(), id.tick(), onResult);
  }

  /** Writes a snapshot of {@code state} as {@code id}, if the assignment asks for it. */
  public void saveIfAssigned(SavedStateId id, State state) {
    if (isAssigned(id)) {
      writer.write(new LiveImage(id.streamId(), id.tick(), state.openSnapshot()));
    }
  }

  /** Deletes the restore points of a diverged replica. They are copied from its peers again. */
  public void discardRestorePoints(int componentStreamId) {
    int streamId = SavedStateId.ofRestorePoint(componentStreamId, 0).streamId();
    writer.discardPendingImages(streamId);
    store.revokeRange(streamId, 0, Long.MAX_VALUE);
  }

  boolean isAssigned(SavedStateId id) {
    return findState(id) != null;
  }

  /** Returns false until the first assignment after a restart has told what is still needed. */
  boolean isObsolete(SavedStateId id) {
    return hasPlan && !isAssigned(id);
  }

  /** Copies each assigned state that this worker lacks from another holder. */
  void copyMissingStates() {
    for (SavedState state : plan.states()) {
      SavedStateId id = state.id();
      if (isMissing(id)) {
        archiver.copySnapshot(id.streamId(), state.holders(), id.tick(), id.tick());
      }
    }
  }

  private boolean isMissing(SavedStateId id) {
    return !store.contains(id) && !writer.isPending(id.streamId(), id.tick());
  }

  private @Nullable SavedState findState(SavedStateId id) {
    for (SavedState state : statesByStream.getOrDefault(id.streamId(), List.of())) {
      if (state.id().tick() == id.tick()) {
        return state;
      }
    }
    return null;
  }
}

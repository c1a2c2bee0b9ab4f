package io.bumpless.worker.snapshot;

import io.bumpless.engine.State;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerAssignment;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the imports and restore points on this worker's disk that its assignment lists. */
public final class SavedStateStore {
  private final CheckpointStore store;
  private final CheckpointWriter writer;
  private @Nullable Set<SavedStateId> assignedIds;

  public SavedStateStore(CheckpointStore store, CheckpointWriter writer) {
    this.store = store;
    this.writer = writer;
  }

  public void setAssignedStates(List<WorkerAssignment.StoredImage> states) {
    assignedIds =
        states.stream()
            .map(state -> SavedStateId.ofSelector(state.selector()))
            .collect(Collectors.toSet());
  }

  /**
   * Writes a snapshot of {@code state} as {@code id}, if the assignment asks for it and it is
   * missing.
   */
  public void saveIfAssigned(SavedStateId id, State state) {
    if (isAssigned(id) && !store.contains(id) && !writer.isPending(id.streamId(), id.tick())) {
      writer.write(new LiveImage(id.streamId(), id.tick(), state.openSnapshot()));
    }
  }

  boolean isAssigned(SavedStateId id) {
    return assignedIds != null && assignedIds.contains(id);
  }

  /** Returns false until the first assignment after a restart has told what is still needed. */
  boolean isObsolete(SavedStateId id) {
    return assignedIds != null && !assignedIds.contains(id);
  }
}

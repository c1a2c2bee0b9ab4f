package io.bumpless.worker.snapshot;

import io.bumpless.engine.State;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Keeps the imports and restore points on this worker's disk that its assignment lists. */
public final class SavedStateStore {
  private final CheckpointStore store;
  private final CheckpointWriter writer;
  private @Nullable Set<SavedStateId> assignedIds;

  /** The restore points without a logged digest, which only a replica can supply. */
  private Map<Integer, List<SavedStateId>> unconfirmedIdsByComponent = Map.of();

  public SavedStateStore(CheckpointStore store, CheckpointWriter writer) {
    this.store = store;
    this.writer = writer;
  }

  public void setAssignedStates(List<WorkerAssignment.SavedStatePlan> states) {
    assignedIds = new HashSet<>();
    unconfirmedIdsByComponent = new TreeMap<>();
    for (WorkerAssignment.SavedStatePlan state : states) {
      SavedStateId id = SavedStateId.ofSelector(state.selector());
      assignedIds.add(id);
      if (id.isRestorePoint() && state.selector().digest() == null) {
        unconfirmedIdsByComponent
            .computeIfAbsent(id.getComponentStreamId(), _ -> new ArrayList<>())
            .add(id);
      }
    }
  }

  /**
   * Writes a snapshot of {@code state} as {@code id}, if the assignment asks for it and it is
   * missing.
   */
  public void saveIfAssigned(SavedStateId id, State state) {
    if (isAssigned(id) && isMissing(id)) {
      writer.write(new LiveSnapshot(id.streamId(), id.tick(), state.openSnapshot()));
    }
  }

  /** Returns the restore points for which the managers await this worker's vote. */
  public List<SavedStateId> listMissingVotes() {
    return unconfirmedIdsByComponent.values().stream()
        .flatMap(List::stream)
        .filter(this::isMissing)
        .toList();
  }

  public boolean hasMissingVote(int componentStreamId) {
    return getUnconfirmedIds(componentStreamId).stream().anyMatch(this::isMissing);
  }

  /**
   * Deletes a component's unconfirmed restore points of {@code affectedEpochs}, because its state
   * may have been wrong.
   */
  public void revokeVotes(int componentStreamId, LongPredicate affectedEpochs) {
    for (SavedStateId id : getUnconfirmedIds(componentStreamId)) {
      if (affectedEpochs.test(id.tick())) {
        writer.discardPendingSnapshots(id.streamId());
        store.revokeRange(id.streamId(), id.tick(), id.tick() + 1);
      }
    }
  }

  boolean isAssigned(SavedStateId id) {
    return assignedIds != null && assignedIds.contains(id);
  }

  /** Returns false until the first assignment after a restart has told what is still needed. */
  boolean isObsolete(SavedStateId id) {
    return assignedIds != null && !assignedIds.contains(id);
  }

  private List<SavedStateId> getUnconfirmedIds(int componentStreamId) {
    return unconfirmedIdsByComponent.getOrDefault(componentStreamId, List.of());
  }

  private boolean isMissing(SavedStateId id) {
    return !store.contains(id) && !writer.isPending(id.streamId(), id.tick());
  }
}

package io.bumpless.manager.cluster;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which workers store each saved state, and which components start from one. */
public final class SavedStateLayout {
  private final Map<SavedStateId, Set<String>> holdersById = new LinkedHashMap<>();
  private final Map<Integer, TransferMessage.Selector> originsByStream = new HashMap<>();
  private final Map<SavedStateId, TransferMessage.Selector> selectorsById = new HashMap<>();

  SavedStateLayout(DesiredState desired, Deployment overlap) {
    SavedStates saved = desired.savedStates();
    saved.imports().forEach(stored -> stored.listImages().forEach(this::addImage));
    saved.restorePoints().forEach(this::addRestorePoint);
    saved.pendingRestorePoints().stream()
        .filter(point -> desired.findTransition(point.changeId()) != null)
        .forEach(this::addRestorePoint);
    saved.originsByStream().forEach((streamId, image) -> addOrigin(overlap, streamId, image));
  }

  /** Returns the saved state from which a component starts, or null for its initial state. */
  public TransferMessage.@Nullable Selector findOrigin(int streamId) {
    return originsByStream.get(streamId);
  }

  public Set<String> getHolders(SavedStateId id) {
    return holdersById.getOrDefault(id, Set.of());
  }

  List<WorkerAssignment.StoredImage> listStates(String worker) {
    List<WorkerAssignment.StoredImage> states = new ArrayList<>();
    holdersById.forEach(
        (id, holders) -> {
          if (holders.contains(worker)) {
            states.add(
                new WorkerAssignment.StoredImage(
                    selectorsById.getOrDefault(id, id.createSelector(null)), List.copyOf(holders)));
          }
        });
    return states;
  }

  private void addRestorePoint(SavedStates.RestorePoint point) {
    point.imagesByComponent().values().forEach(this::addImage);
  }

  /**
   * Until its first cut a component recovers from its origin, so its own workers store that too.
   */
  private void addOrigin(Deployment overlap, int streamId, SavedStates.Image image) {
    DeployedComponent component = overlap.components().get(streamId);
    if (component == null) {
      return;
    }
    if (overlap.hasNoCheckpoint(component)) {
      originsByStream.put(
          streamId,
          selectorsById.computeIfAbsent(image.id(), id -> id.createSelector(image.digest())));
      addImage(image);
      addHolders(image.id(), component.hosting().getHolders());
    }
  }

  private void addImage(SavedStates.Image image) {
    addHolders(image.id(), image.holders());
  }

  private void addHolders(SavedStateId id, List<String> workers) {
    holdersById.computeIfAbsent(id, _ -> new LinkedHashSet<>()).addAll(workers);
  }
}

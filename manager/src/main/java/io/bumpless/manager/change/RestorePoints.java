package io.bumpless.manager.change;

import io.bumpless.manager.cluster.HolderSelector;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.SavedStateId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a change saves the state that it is about to hand over or delete. Every replica
 * opens its snapshot in the activation tick and writes it to disk, so a large change saves only on
 * request.
 */
final class RestorePoints {
  private static final int MAX_AUTOMATIC_COMPONENT_COUNT = 128;
  private static final long MAX_AUTOMATIC_BYTES = 64 << 20;

  private RestorePoints() {}

  /** Returns the restore point of {@code transition}, or null if it gets none. */
  static SavedStates.@Nullable RestorePoint planRestorePoint(
      Change change,
      Transition transition,
      boolean deletesState,
      Deployment deployment,
      HolderSelector holders) {
    Observation observation = holders.observation();
    List<DeployedComponent> components = findAffectedComponents(transition, deployment);
    if (!isRequired(change, deletesState)
        && (components.size() > MAX_AUTOMATIC_COMPONENT_COUNT
            || components.stream().mapToLong(observation::getStateBytes).sum()
                > MAX_AUTOMATIC_BYTES)) {
      return null;
    }
    SortedMap<String, SavedStates.Snapshot> snapshots = new TreeMap<>();
    for (DeployedComponent component : components) {
      snapshots.put(
          component.spec().name(),
          holders.addHolders(
              new SavedStates.Snapshot(
                  SavedStateId.ofRestorePoint(component.streamId(), transition.epoch()),
                  observation.getStateBytes(component),
                  component.hosting().getHolders())));
    }
    boolean isRequired = isRequired(change, deletesState);
    return new SavedStates.RestorePoint(
        change.getId(), snapshots, isRequired, isRequired ? change.submission().rolloutId() : "");
  }

  static String describeRetention() {
    return ("the last %d are kept, with automatic ones counted separately, and a change of more than"
            + " %d components or %d MiB of state has one"
            + " only if it was applied with --save-state")
        .formatted(
            SavedStates.MAX_RESTORE_POINT_COUNT,
            MAX_AUTOMATIC_COMPONENT_COUNT,
            MAX_AUTOMATIC_BYTES >> 20);
  }

  /** A revert asks for no confirmation, so the state that it deletes must remain restorable. */
  private static boolean isRequired(Change change, boolean deletesState) {
    if (change.request() != null) {
      return change.request().saveState();
    }
    return change.submission().stateMode() == Change.StateMode.KEEP && deletesState;
  }

  private static List<DeployedComponent> findAffectedComponents(
      Transition transition, Deployment deployment) {
    List<DeployedComponent> components = new ArrayList<>();
    for (Transition.Edit edit : transition.edits()) {
      DeployedComponent old = deployment.components().get(edit.streamId());
      if (old != null
          && edit.revision() != null
          && !old.spec().definition().equals(edit.revision().definition())) {
        components.add(old);
      }
    }
    return components;
  }
}

package io.bumpless.manager.change;

import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The components whose state a change replaces: with the initial state, an import or a restore
 * point. Each becomes a new component with a new stream, so the old one runs on untouched until the
 * activation, and a rollback has nothing to undo.
 */
final class StateReplacement {
  private final SortedMap<String, Long> sizesByComponent = new TreeMap<>();
  private final SortedMap<String, SavedStates.Snapshot> originsByComponent = new TreeMap<>();
  private final List<String> refusals = new ArrayList<>();

  /** Resolves {@code change}, which asks for {@code network}. */
  StateReplacement(ClusterState state, Change change, Network network) {
    ChangeRequest request = change.request();
    if (request == null) {
      resolveRevert(state, change.submission(), network);
    } else if (!request.importedStates().isEmpty()) {
      resolveImports(
          state.getDesired().savedStates(), request.importedStates(), getComponentNames(network));
    }
  }

  List<String> getRefusals() {
    return refusals;
  }

  /** Returns the size of each component's new state, or 0 for the initial state. */
  SortedMap<String, Long> getSizesByComponent() {
    return sizesByComponent;
  }

  /** Returns the snapshot from which each new stream of {@code transition} starts. */
  SortedMap<Integer, SavedStates.Snapshot> getOriginsByStream(Transition transition) {
    SortedMap<Integer, SavedStates.Snapshot> origins = new TreeMap<>();
    for (Transition.Edit edit : transition.edits()) {
      SavedStates.Snapshot snapshot = originsByComponent.get(edit.spec().name());
      if (snapshot != null && !edit.isRemoval()) {
        origins.put(edit.streamId(), snapshot);
      }
    }
    return origins;
  }

  private void resolveImports(SavedStates saved, Map<String, Long> importIds, Set<String> names) {
    Map<Long, Map<String, SavedStates.Snapshot>> partsByImport = new HashMap<>();
    importIds.forEach(
        (name, importId) -> {
          Optional<SavedStates.Import> stored = saved.findImport(importId);
          if (!names.contains(name)) {
            refusals.add("imported state " + importId + ": the network has no component " + name);
          } else if (stored.isEmpty()) {
            refusals.add("component " + name + ": there is no imported state " + importId);
          } else if (stored.get().request().parts().isEmpty()) {
            addOrigin(name, stored.get().snapshot());
          } else {
            SavedStates.Snapshot part =
                partsByImport.computeIfAbsent(importId, _ -> stored.get().splitParts()).get(name);
            if (part == null) {
              refusals.add("imported state " + importId + " has no part for component " + name);
            } else {
              addOrigin(name, part);
            }
          }
        });
  }

  private void resolveRevert(ClusterState state, Change.Submission revert, Network network) {
    DesiredState desired = state.getDesired();
    NetworkDiff diff = NetworkDiff.compute(desired.deployment().network(), network);
    switch (revert.stateMode()) {
      case KEEP -> {}
      case RESET ->
          diff.components().stream()
              .filter(edit -> edit.after() != null && edit.changesDefinition())
              .forEach(edit -> sizesByComponent.put(edit.name(), 0L));
      case RESTORE -> {
        Set<String> names = new HashSet<>(getComponentNames(network));
        if (!diff.isEmpty()) {
          names.removeAll(findPartiallyRevertedNames(state.getChanges(), revert.revertedId()));
          names.removeAll(findReaddedNames(state, revert.revertedId()));
        }
        resolveRestorePoint(desired.savedStates(), revert.revertedId(), names);
      }
    }
    if (diff.isEmpty() && sizesByComponent.isEmpty() && refusals.isEmpty()) {
      refusals.add(
          "the running network has none of the edits of "
              + revert.revertedId()
              + " that a revert undoes");
    }
  }

  /** These are independent of the remaining edits, and have run their old version since. */
  private static Set<String> findPartiallyRevertedNames(ChangeQueue changes, String changeId) {
    NetworkDiff whole = changes.findDiff(changeId);
    NetworkDiff unreverted = changes.findUnrevertedDiff(changeId);
    if (whole == null || unreverted == null) {
      return Set.of();
    }
    Set<String> names = whole.collectNames();
    names.removeAll(unreverted.collectNames());
    return names;
  }

  /** Returns the running components that later changes have added, as new components. */
  private static Set<String> findReaddedNames(ClusterState state, String changeId) {
    ChangeQueue changes = state.getChanges();
    return changes.getRevertible().stream()
        .dropWhile(change -> !change.getId().equals(changeId))
        .skip(1)
        .filter(change -> !change.isRevert())
        .flatMap(change -> Stream.ofNullable(changes.findUnrevertedDiff(change.getId())))
        .flatMap(diff -> diff.components().stream())
        .filter(edit -> edit.before() == null)
        .map(edit -> edit.name())
        .filter(getComponentNames(state.getDesired().deployment().network())::contains)
        .collect(Collectors.toSet());
  }

  private void resolveRestorePoint(SavedStates saved, String changeId, Set<String> names) {
    Optional<SavedStates.RestorePoint> point = saved.findRestorePoint(changeId);
    if (point.isEmpty()) {
      refusals.add(
          "change " + changeId + " has no restore point: " + RestorePoints.describeRetention());
      return;
    }
    SortedMap<String, SavedStates.Snapshot> snapshots =
        new TreeMap<>(point.get().snapshotsByComponent());
    snapshots.keySet().retainAll(names);
    snapshots.forEach(
        (name, snapshot) -> {
          if (snapshot.isDiscarded()) {
            refusals.add(
                "change %s has no restore point of %s: its state was lost, or differed between all replicas"
                    .formatted(changeId, name));
          }
          addOrigin(name, snapshot);
        });
  }

  private void addOrigin(String component, SavedStates.Snapshot snapshot) {
    originsByComponent.put(component, snapshot);
    sizesByComponent.put(component, snapshot.sizeBytes());
  }

  private static Set<String> getComponentNames(Network network) {
    return network.components().stream().map(ComponentSpec::name).collect(Collectors.toSet());
  }
}

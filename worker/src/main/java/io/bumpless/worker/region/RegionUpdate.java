package io.bumpless.worker.region;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.fragment.FragmentGroup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two plans of a region, on one worker.
 *
 * @param interruptedIds the replicas that are new in the region, or that a dispute or resolution
 *     affects. They may start no tick before they have their new plan
 * @param replannedIds the replicas whose {@link WorkerAssignment.ComponentPlan} differs
 * @param regroupedIds one component of each group whose fragments may differ
 * @param removedIds the replicas that have left the region
 */
record RegionUpdate(
    IndexedPlan index,
    List<Integer> interruptedIds,
    List<Integer> replannedIds,
    List<Integer> regroupedIds,
    List<Integer> removedIds) {

  /**
   * Compares two indexes.
   *
   * @param reroutedIds the streams whose route has changed
   * @param activatedEpochs the epochs whose activation tick is new in the assignment
   */
  static RegionUpdate compare(
      IndexedPlan previous, IndexedPlan index, IntHashSet reroutedIds, Set<Long> activatedEpochs) {
    RegionUpdate update =
        new RegionUpdate(
            index, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    if (index.equals(previous) && reroutedIds.isEmpty() && activatedEpochs.isEmpty()) {
      return update;
    }
    for (FragmentGroup group : index.getGroups()) {
      boolean isRegrouped =
          !Objects.equals(group, previous.findGroup(group.streamIds().getFirst()))
              || group.switchesIn(activatedEpochs);
      for (Integer streamId : group.streamIds()) {
        WorkerAssignment.ComponentPlan component = index.findComponent(streamId);
        if (component != null) {
          WorkerAssignment.ComponentPlan old = previous.findComponent(streamId);
          update.addComponent(old, component);
          isRegrouped =
              isRegrouped || affectsFragments(old, component) || usesStream(component, reroutedIds);
        }
      }
      if (isRegrouped) {
        update.regroupedIds.add(group.streamIds().getFirst());
      }
    }
    previous.getComponents().stream()
        .map(WorkerAssignment.ComponentPlan::streamId)
        .filter(streamId -> index.findComponent(streamId) == null)
        .forEach(update.removedIds::add);
    return update;
  }

  /** Returns an update that applies {@code index} to each of {@code streamIds}, changed or not. */
  static RegionUpdate createComplete(IndexedPlan index, Collection<Integer> streamIds) {
    List<Integer> ids = List.copyOf(streamIds);
    return new RegionUpdate(index, ids, ids, ids, List.of());
  }

  private void addComponent(
      WorkerAssignment.@Nullable ComponentPlan old, WorkerAssignment.ComponentPlan component) {
    if (!Objects.equals(old, component)) {
      replannedIds.add(component.streamId());
      if (old == null || isInterrupted(old, component)) {
        interruptedIds.add(component.streamId());
      }
    }
  }

  private static boolean isInterrupted(
      WorkerAssignment.ComponentPlan old, WorkerAssignment.ComponentPlan component) {
    return old.restartGeneration() != component.restartGeneration()
        || !Objects.equals(old.halt(), component.halt())
        || !old.failures().equals(component.failures());
  }

  /** A new cut alone, which every replica gets every few seconds, does not. */
  private static boolean affectsFragments(
      WorkerAssignment.@Nullable ComponentPlan old, WorkerAssignment.ComponentPlan component) {
    return old == null
        || isInterrupted(old, component)
        || old.isExported() != component.isExported()
        || !old.revisions().equals(component.revisions());
  }

  private static boolean usesStream(
      WorkerAssignment.ComponentPlan component, IntHashSet streamIds) {
    if (streamIds.isEmpty()) {
      return false;
    }
    for (WorkerAssignment.Revision revision : component.revisions()) {
      if (!Collections.disjoint(streamIds, revision.inputStreamIds())) {
        return true;
      }
    }
    return streamIds.contains(component.streamId());
  }
}

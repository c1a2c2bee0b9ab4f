package io.bumpless.worker;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.IntHashSet;

/**
 * Finds how each assignment changes the components that a worker runs or stores. It runs off the
 * event loop, and reads no plan that is shared with the previous assignment.
 */
final class HoldingTracker {
  /** One component. */
  record Holding(int regionId, ComponentPlan plan) {}

  /**
   * The difference from the previous assignment.
   *
   * @param changed the components that are new or have another plan
   * @param removedIds those that have left a region; one of them may be in another now
   * @param disputedPlans the changed plans that have a dispute, or follow one
   * @param changedHolders the workers that hold a changed component
   */
  record Update(
      WorkerAssignment assignment,
      List<Holding> changed,
      List<Integer> removedIds,
      List<ComponentPlan> disputedPlans,
      Set<String> changedHolders) {}

  private final Map<String, Integer> useCountsBySha256 = new HashMap<>();
  private final IntHashSet haltedIds = new IntHashSet();
  private Map<Integer, List<ComponentPlan>> plansByRegion = Map.of();

  Update compareAssignment(WorkerAssignment assignment) {
    Update update =
        new Update(
            assignment, new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new HashSet<>());
    Map<Integer, List<ComponentPlan>> unplanned = new TreeMap<>(plansByRegion);
    plansByRegion = new HashMap<>();
    for (WorkerAssignment.RegionPlan region : assignment.regions()) {
      List<ComponentPlan> before = unplanned.getOrDefault(region.regionId(), List.of());
      unplanned.remove(region.regionId());
      plansByRegion.put(region.regionId(), region.components());
      comparePlans(region.regionId(), before, region.components(), update);
    }
    unplanned.forEach((regionId, before) -> comparePlans(regionId, before, List.of(), update));
    return update;
  }

  /** Returns the JARs that the last assignment names. */
  Set<String> getArtifactSha256s() {
    return useCountsBySha256.keySet();
  }

  /** Both lists ascend by stream. */
  @SuppressWarnings("ReferenceEquality")
  private void comparePlans(
      int regionId, List<ComponentPlan> before, List<ComponentPlan> after, Update update) {
    int oldIndex = 0;
    for (ComponentPlan plan : after) {
      if (oldIndex < before.size() && before.get(oldIndex) == plan) {
        oldIndex++;
        continue;
      }
      while (oldIndex < before.size() && before.get(oldIndex).streamId() < plan.streamId()) {
        removePlan(before.get(oldIndex++), update);
      }

      if (oldIndex < before.size() && before.get(oldIndex).streamId() == plan.streamId()) {

        countArtifacts(before.get(oldIndex++), -1);
      }
      countArtifacts(plan, 1);
      update.changed().add(new Holding(regionId, plan));
      update.changedHolders().addAll(plan.hosts());
      update.changedHolders().addAll(plan.snapshotReplicas());
      boolean wasHalted =
          plan.halt() == null ? haltedIds.remove(plan.streamId()) : !haltedIds.add(plan.streamId());
      if (wasHalted || plan.halt() != null || plan.restartGeneration() != 0) {
        update.disputedPlans().add(plan);
      }
    }
    before.subList(oldIndex, before.size()).forEach(plan -> removePlan(plan, update));
  }

  private void removePlan(ComponentPlan plan, Update update) {
    countArtifacts(plan, -1);
    update.removedIds().add(plan.streamId());
  }

  private void countArtifacts(ComponentPlan plan, int increment) {
    for (WorkerAssignment.Revision revision : plan.revisions()) {
      ComponentDefinition definition = revision.definition();
      if (definition != null && definition.artifactSha256() != null) {
        useCountsBySha256.merge(
            definition.artifactSha256(),
            increment,
            (count, added) -> count + added == 0 ? null : count + added);
      }
    }
  }
}

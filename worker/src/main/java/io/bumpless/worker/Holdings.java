package io.bumpless.worker;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The components whose snapshots a worker holds, and how they differ from the previous assignment.
 * It is built off the event loop, and then immutable.
 */
final class Holdings {
  /** One component. */
  record Holding(int regionId, ComponentPlan plan) {}

  final WorkerAssignment assignment;
  final Int2ObjectHashMap<Holding> holdingsByStream = new Int2ObjectHashMap<>();

  /** All components, in the order of the assignment. */
  final IntArrayList streamIds = new IntArrayList();

  /** Those that are new or have another plan. */
  final IntArrayList changedIds = new IntArrayList();

  /** The workers that hold one of those. */
  final Set<String> changedHolders = new HashSet<>();

  /** The changed components that are in a dispute, or have been. */
  final List<ComponentPlan> disputedPlans = new ArrayList<>();

  /** False if no component is added, changed or removed. */
  final boolean hasChanges;

  @SuppressWarnings("ReferenceEquality") // Assignments share their unchanged plans.
  Holdings(WorkerAssignment assignment, @Nullable Holdings previous) {
    this.assignment = assignment;
    for (WorkerAssignment.RegionPlan region : assignment.regions()) {
      for (ComponentPlan plan : region.components()) {
        Holding old = previous == null ? null : previous.holdingsByStream.get(plan.streamId());
        streamIds.addInt(plan.streamId());
        if (old != null && old.plan() == plan) {
          holdingsByStream.put(plan.streamId(), old);
          continue;
        }
        holdingsByStream.put(plan.streamId(), new Holding(region.regionId(), plan));
        changedIds.addInt(plan.streamId());
        changedHolders.addAll(plan.getHolders());
        if (isDisputed(plan) || (old != null && isDisputed(old.plan()))) {
          disputedPlans.add(plan);
        }
      }
    }
    hasChanges =
        previous == null || !changedIds.isEmpty() || streamIds.size() < previous.streamIds.size();
  }

  Set<String> collectArtifactSha256s() {
    return holdingsByStream.values().stream()
        .flatMap(holding -> holding.plan().revisions().stream())
        .flatMap(revision -> Stream.ofNullable(revision.definition()))
        .flatMap(definition -> Stream.ofNullable(definition.artifactSha256()))
        .collect(Collectors.toSet());
  }

  private static boolean isDisputed(ComponentPlan plan) {
    return plan.halt() != null || plan.restartGeneration() != 0;
  }
}

package io.bumpless.worker.region;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.fragment.FragmentGroup;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One worker's plan of a region, by stream. It is immutable, and built off the event loop. */
final class IndexedPlan {
  private final WorkerAssignment.RegionPlan plan;
  private final List<WorkerAssignment.ComponentPlan> components;
  private final Int2ObjectHashMap<WorkerAssignment.ComponentPlan> componentsByStream =
      new Int2ObjectHashMap<>();
  private final List<FragmentGroup> groups;
  private final Int2ObjectHashMap<FragmentGroup> groupsByStream;
  private final List<Integer> switchingStreamIds;

  /** It shares the groups of {@code previous} if they are unchanged, as after a cut. */
  IndexedPlan(WorkerAssignment.RegionPlan plan, String worker, @Nullable IndexedPlan previous) {
    this.plan = plan;
    components = plan.components().stream().filter(each -> each.hosts().contains(worker)).toList();
    components.forEach(component -> componentsByStream.put(component.streamId(), component));
    if (previous != null
        && previous.plan.fragments().equals(plan.fragments())
        && previous.componentsByStream.keySet().equals(componentsByStream.keySet())) {
      groups = previous.groups;
      groupsByStream = previous.groupsByStream;
    } else {
      groups =
          FragmentGroup.partition(
              components.stream().map(WorkerAssignment.ComponentPlan::streamId).toList(),
              plan.fragments());
      groupsByStream = new Int2ObjectHashMap<>();
      groups.forEach(group -> group.streamIds().forEach(id -> groupsByStream.put(id, group)));
    }
    Set<Long> pendingEpochs =
        plan.preparations().stream()
            .map(WorkerAssignment.Preparation::epoch)
            .collect(Collectors.toSet());
    switchingStreamIds =
        groups.stream()
            .filter(group -> group.switchesIn(pendingEpochs))
            .map(group -> group.streamIds().getFirst())
            .toList();
  }

  /** Returns the index of the same region as {@code plan}, without any component. */
  static IndexedPlan createEmpty(WorkerAssignment.RegionPlan plan) {
    return new IndexedPlan(
        new WorkerAssignment.RegionPlan(
            plan.regionId(), plan.checkpoints(), 0, List.of(), List.of(), List.of(), List.of()),
        "",
        null);
  }

  WorkerAssignment.RegionPlan getPlan() {
    return plan;
  }

  /** Returns the components of which this worker runs a replica. */
  List<WorkerAssignment.ComponentPlan> getComponents() {
    return components;
  }

  List<FragmentGroup> getGroups() {
    return groups;
  }

  /** Returns one component of each group whose fragments a prepared epoch starts or ends. */
  List<Integer> getSwitchingStreamIds() {
    return switchingStreamIds;
  }

  /** Returns null unless this worker runs a replica of {@code streamId}. */
  WorkerAssignment.@Nullable ComponentPlan findComponent(int streamId) {
    return componentsByStream.get(streamId);
  }

  @Nullable FragmentGroup findGroup(int streamId) {
    return groupsByStream.get(streamId);
  }
}

package io.bumpless.worker.fragment;

import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Fragment plans that share components, usually the successive epochs of one fragment. A group is
 * the unit of reconciliation: no change of its replicas affects another group.
 *
 * @param streamIds the components of all {@code plans}. One without any plan forms its own group
 */
public record FragmentGroup(List<Integer> streamIds, List<WorkerAssignment.FragmentPlan> plans) {

  /** Returns the groups of {@code plans}, and of the {@code streamIds} that are in none of them. */
  public static List<FragmentGroup> partition(
      List<Integer> streamIds, List<WorkerAssignment.FragmentPlan> plans) {
    Int2ObjectHashMap<FragmentGroup> groupsByStream = new Int2ObjectHashMap<>();
    List<FragmentGroup> groups = new ArrayList<>();
    for (WorkerAssignment.FragmentPlan plan : plans) {
      FragmentGroup group = groupsByStream.get(plan.streamIds().getFirst());
      if (group == null) {
        group = new FragmentGroup(new ArrayList<>(), new ArrayList<>());
        groups.add(group);
      }
      group.addPlan(plan, groupsByStream);
    }
    groups.removeIf(group -> group.plans.isEmpty());
    for (Integer streamId : streamIds) {
      if (!groupsByStream.containsKey(streamId)) {
        groups.add(new FragmentGroup(List.of(streamId), List.of()));
      }
    }
    return groups;
  }

  /** Returns true if one of the plans starts or ends with one of {@code epochs}. */
  public boolean switchesIn(Set<Long> epochs) {
    for (WorkerAssignment.FragmentPlan plan : plans) {
      if (epochs.contains(plan.firstEpoch()) || epochs.contains(plan.endEpoch())) {
        return true;
      }
    }
    return false;
  }

  /** Adds {@code plan}, and empties into this group every other that shares a component with it. */
  @SuppressWarnings("ReferenceEquality")
  private void addPlan(
      WorkerAssignment.FragmentPlan plan, Int2ObjectHashMap<FragmentGroup> groupsByStream) {
    for (Integer streamId : plan.streamIds()) {
      FragmentGroup other = groupsByStream.put(streamId, this);
      if (other == null) {
        streamIds.add(streamId);
      } else if (other != this) {
        other.streamIds.forEach(otherId -> groupsByStream.put(otherId, this));
        streamIds.addAll(other.streamIds);
        plans.addAll(other.plans);
        other.plans.clear();
      }
    }
    plans.add(plan);
  }
}

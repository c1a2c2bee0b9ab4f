package io.bumpless.worker.fragment;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jgrapht.alg.util.UnionFind;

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
    Set<Integer> allIds = new LinkedHashSet<>(streamIds);
    plans.forEach(plan -> allIds.addAll(plan.streamIds()));
    UnionFind<Integer> sets = new UnionFind<>(allIds);
    for (WorkerAssignment.FragmentPlan plan : plans) {
      plan.streamIds().forEach(streamId -> sets.union(plan.streamIds().getFirst(), streamId));
    }
    Map<Integer, FragmentGroup> groupsByRoot = new LinkedHashMap<>();
    for (int streamId : allIds) {
      groupsByRoot
          .computeIfAbsent(
              sets.find(streamId), _ -> new FragmentGroup(new ArrayList<>(), new ArrayList<>()))
          .streamIds
          .add(streamId);
    }
    for (WorkerAssignment.FragmentPlan plan : plans) {
      requireNonNull(groupsByRoot.get(sets.find(plan.streamIds().getFirst()))).plans.add(plan);
    }
    return List.copyOf(groupsByRoot.values());
  }

  /** Returns true if one of the plans starts or ends with an epoch that {@code filter} accepts. */
  public boolean switchesIn(LongPredicate filter) {
    return plans.stream()
        .anyMatch(plan -> filter.test(plan.firstEpoch()) || filter.test(plan.endEpoch()));
  }
}

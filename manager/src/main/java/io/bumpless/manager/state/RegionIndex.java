package io.bumpless.manager.state;

import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * The region of each name. Swaps, moves and most cuts connect nothing else, so the index outlives
 * them.
 */
final class RegionIndex {
  /** No component or substation name starts with a space. */
  static final String GROUP_PREFIX = " group ";

  private Deployment deployment = Deployment.EMPTY;
  private Map<String, String> keysByName = Map.of();

  /**
   * Returns keys that are equal for the components, substations and prefixed groups of one region
   * of {@code current}.
   */
  Map<String, String> getKeysByName(Deployment current) {
    if (!matchPairwise(
            deployment.components().values(),
            current.components().values(),
            RegionIndex::hasSameEdges)
        || !matchPairwise(
            deployment.groups().values(), current.groups().values(), RegionIndex::hasSameMembers)) {
      keysByName = indexRegions(current);
    }
    deployment = current;
    return keysByName;
  }

  private static boolean hasSameEdges(DeployedComponent first, DeployedComponent second) {
    return first.streamId() == second.streamId()
        && first.isRemoved() == second.isRemoved()
        && matchAsSets(
            first.revisions(),
            second.revisions(),
            (left, right) -> left.inputStreamIds().equals(right.inputStreamIds()));
  }

  private static boolean hasSameMembers(GroupPlan first, GroupPlan second) {
    return first.groupId() == second.groupId()
        && first.name().equals(second.name())
        && hasSameStreams(first.revisions().getLast(), second.revisions().getLast())
        && matchAsSets(first.revisions(), second.revisions(), RegionIndex::hasSameStreams);
  }

  private static boolean hasSameStreams(GroupRevision first, GroupRevision second) {
    return first.substations().equals(second.substations())
        && first.delayedLinks().equals(second.delayedLinks());
  }

  @SuppressWarnings("ReferenceEquality") // An entry that a change leaves alone is shared.
  private static <T> boolean matchPairwise(
      Collection<T> first, Collection<T> second, BiPredicate<T, T> isEquivalent) {
    if (first.size() != second.size()) {
      return false;
    }
    Iterator<T> others = second.iterator();
    for (T entry : first) {
      T other = others.next();
      if (entry != other && !isEquivalent.test(entry, other)) {
        return false;
      }
    }
    return true;
  }

  private static <T> boolean matchAsSets(
      List<T> first, List<T> second, BiPredicate<T, T> isEquivalent) {
    return isSubset(first, second, isEquivalent) && isSubset(second, first, isEquivalent);
  }

  @SuppressWarnings("ReferenceEquality")
  private static <T> boolean isSubset(
      List<T> entries, List<T> others, BiPredicate<T, T> isEquivalent) {
    return entries.stream()
        .allMatch(
            entry ->
                others.stream().anyMatch(other -> other == entry)
                    || others.stream().anyMatch(other -> isEquivalent.test(entry, other)));
  }

  private static Map<String, String> indexRegions(Deployment deployment) {
    Map<String, String> keysByName = new HashMap<>();
    for (Region region : Region.findAll(deployment)) {
      String key = " region " + region.getId();
      // A name that was removed and added again belongs to the region in which it runs.
      for (DeployedComponent component : region.components()) {
        if (!component.isRemoved()) {
          keysByName.put(component.spec().name(), key);
        }
      }
      for (GroupPlan group : region.groups()) {
        for (SubstationPlan substation : group.revisions().getLast().substations()) {
          keysByName.put(substation.name(), key);
          keysByName.put(GROUP_PREFIX + group.name(), key);
        }
      }
    }
    return keysByName;
  }
}

package io.bumpless.manager.state;

import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The region of each name. Swaps, moves and most cuts change none, so the index outlives them. */
final class RegionIndex {
  /** No component or substation name starts with a space. */
  static final String GROUP_PREFIX = " group ";

  private RegionMap regions = RegionMap.EMPTY;
  private final Map<String, String> keysByName = new HashMap<>();

  /**
   * Returns a key that is equal for the components, substations and prefixed groups of one region
   * of {@code deployment}. That of an unknown name is the name.
   */
  String getRegionKey(Deployment deployment, String name) {
    updateTo(deployment);
    return keysByName.getOrDefault(name, name);
  }

  @SuppressWarnings("ReferenceEquality")
  private void updateTo(Deployment deployment) {
    RegionMap previous = regions;
    if (previous.getDeployment() == deployment) {
      return;
    }
    regions = previous.updateTo(deployment);
    if (!regions.hasSameEdges(previous) || !hasSameNames(previous.getDeployment(), deployment)) {
      keysByName.clear();

      regions.getRegions().forEach(this::indexRegion);
    }
  }

  /** Both deployments must have the same components and groups. */
  private static boolean hasSameNames(Deployment before, Deployment after) {
    return Arrays.stream(IdMap.findChangedIds(before.groups(), after.groups()))
        .allMatch(id -> getGroupName(before, id).equals(getGroupName(after, id)));
  }

  private static String getGroupName(Deployment deployment, int groupId) {
    return Objects.requireNonNull(deployment.groups().get(groupId)).name();
  }

  private void indexRegion(Region region) {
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
}

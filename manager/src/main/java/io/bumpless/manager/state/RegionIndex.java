package io.bumpless.manager.state;

import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The region and the delayed consumers of each name. Swaps, moves and most cuts change neither, so
 * the index outlives them.
 */
final class RegionIndex {
  /** No component or substation name starts with a space. */
  static final String GROUP_PREFIX = " group ";

  private RegionMap regions = RegionMap.EMPTY;
  private final Map<String, String> keysByName = new HashMap<>();
  private final Map<String, List<String>> delayedConsumersByName = new HashMap<>();

  /**
   * Returns a key that is equal for the components, substations and prefixed groups of one region
   * of {@code deployment}. That of an unknown name is the name.
   */
  String getRegionKey(Deployment deployment, String name) {
    updateTo(deployment);
    return keysByName.getOrDefault(name, name);
  }

  /** Returns the components of {@code deployment} that read {@code name} as a delayed input. */
  List<String> getDelayedConsumers(Deployment deployment, String name) {
    updateTo(deployment);
    return delayedConsumersByName.getOrDefault(name, List.of());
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
      delayedConsumersByName.clear();
      regions.getRegions().forEach(this::indexRegion);
    }
  }

  /** Both deployments must have the same components and groups. */
  private static boolean hasSameNames(Deployment before, Deployment after) {
    return Arrays.stream(IdMap.findChangedIds(before.components(), after.components()))
            .allMatch(id -> getDelayedInputs(before, id).equals(getDelayedInputs(after, id)))
        && Arrays.stream(IdMap.findChangedIds(before.groups(), after.groups()))
            .allMatch(id -> getGroupName(before, id).equals(getGroupName(after, id)));
  }

  private static List<String> getDelayedInputs(Deployment deployment, int streamId) {
    return deployment.getComponent(streamId).spec().definition().delayedInputs();
  }

  private static String getGroupName(Deployment deployment, int groupId) {
    return Objects.requireNonNull(deployment.groups().get(groupId)).name();
  }

  private void indexRegion(Region region) {
    String key = " region " + region.getId();
    // A name that was removed and added again belongs to the region in which it runs.
    for (DeployedComponent component : region.components()) {
      if (!component.isRemoved()) {
        String name = component.spec().name();
        keysByName.put(name, key);
        for (String producer : component.spec().definition().delayedInputs()) {
          delayedConsumersByName.computeIfAbsent(producer, _ -> new ArrayList<>()).add(name);
        }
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

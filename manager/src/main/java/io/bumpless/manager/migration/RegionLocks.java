package io.bumpless.manager.migration;

import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeOrder;
import io.bumpless.manager.state.ChangeScope;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.RegionMap;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Before log format 4, a change locked its whole regions. The replay of such a log needs that. */
final class RegionLocks {
  private final ChangeOrder order;

  /** Equal for the components, substations and groups of one region. Filled at its first use. */
  private final Map<String, String> keysByName = new HashMap<>();

  RegionLocks(ChangeOrder order) {
    this.order = order;
  }

  /** Returns true if another change must finish before {@code queued} starts. */
  boolean isLocked(Change queued) {
    return order.findBlocker(queued, this::shareRegion) != null;
  }

  boolean shareRegion(Change first, Change second) {
    if (keysByName.isEmpty()) {
      RegionMap.EMPTY.updateTo(order.getDeployment()).getRegions().forEach(this::indexRegion);
    }
    return getRegionScope(first).overlaps(getRegionScope(second));
  }

  private ChangeScope getRegionScope(Change change) {
    ChangeScope scope = order.getScope(change);
    Set<String> keys =
        scope.names().stream()
            .map(name -> keysByName.getOrDefault(name, name))
            .collect(Collectors.toSet());
    return new ChangeScope(
        scope.isGlobal(), keys, scope.replacedNames(), scope.delayedProducerNames());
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
        keysByName.put(ChangeScope.GROUP_PREFIX + group.name(), key);
      }
    }
  }
}

package io.bumpless.manager.maintenance;

import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.GatewayAssignment;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the prepared changes through which a resolution would stop a region without a dispute. */
final class RegionConnections {
  private RegionConnections() {}

  /** Returns the changes of {@code region} if it is several regions without them. */
  static List<String> findConnectingChangeIds(DesiredState desired, Region region) {
    List<String> changeIds =
        desired.transitions().stream()
            .filter(transition -> !region.findGroupIds(transition.epoch()).isEmpty())
            .map(Transition::changeId)
            .toList();
    Set<Integer> groupIds =
        region.groups().stream()
            .map(GatewayAssignment.GroupPlan::groupId)
            .collect(Collectors.toSet());
    return changeIds.isEmpty()
            || Region.findAll(desired.deployment()).stream()
                    .filter(applied -> groupIds.contains(applied.getId()))
                    .count()
                < 2
        ? List.of()
        : changeIds;
  }
}

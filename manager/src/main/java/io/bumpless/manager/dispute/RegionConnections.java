package io.bumpless.manager.dispute;

import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the changes that would make a region without a dispute wait for one. */
public final class RegionConnections {

  private RegionConnections() {}

  /** Returns the name of a disputed region that {@code planned} would connect to another. */
  public static Optional<String> findDisputedRegion(DesiredState desired, Transition planned) {
    Deployment deployment = desired.deployment();
    if (deployment.components().values().stream()
        .allMatch(component -> component.trust().dispute() == null)) {
      return Optional.empty();
    }
    return Region.findAll(deployment.merge(planned, Epoch.NOT_ACTIVATED, deployment.network()))
        .stream()
        .filter(region -> region.findDispute() != null)
        .map(region -> listAppliedRegions(desired, region))
        .filter(parts -> parts.size() > 1)
        .flatMap(List::stream)
        .filter(part -> part.findDispute() != null)
        .findFirst()
        .map(Region::getName);
  }

  private static List<Region> listAppliedRegions(DesiredState desired, Region region) {
    Set<Integer> groupIds =
        region.groups().stream()
            .map(GatewayAssignment.GroupPlan::groupId)
            .collect(Collectors.toSet());
    return Region.findAll(desired.deployment()).stream()
        .filter(applied -> groupIds.contains(applied.getId()))
        .toList();
  }
}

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
  private static final String WAIT_REASON_PREFIX = "the dispute of region ";
  private static final String WAIT_REASON_SUFFIX =
      " must end first, because the change connects it to another region";

  private RegionConnections() {}

  /** Returns why {@code planned} must wait, if it would connect a disputed region to another. */
  public static Optional<String> describeSpreadDispute(DesiredState desired, Transition planned) {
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
        .map(part -> WAIT_REASON_PREFIX + part.getName() + WAIT_REASON_SUFFIX);
  }

  /** Returns true if {@code reason} ends with a result of {@link #describeSpreadDispute}. */
  public static boolean isDisputeWait(String reason) {
    return reason.endsWith(WAIT_REASON_SUFFIX);
  }

  /** Returns true if such a {@code reason} names a region that still has a dispute. */
  public static boolean isOngoingDisputeWait(String reason, Deployment deployment) {
    return isDisputeWait(reason)
        && Region.findAll(deployment).stream()
            .filter(region -> region.findDispute() != null)
            .anyMatch(
                region ->
                    reason.endsWith(WAIT_REASON_PREFIX + region.getName() + WAIT_REASON_SUFFIX));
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

package io.bumpless.manager.operator;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.api.ApiException;
import java.util.concurrent.CompletableFuture;

/** An operator's requests about one gateway. */
final class GatewayRequests {
  private GatewayRequests() {}

  /** Logs who vouches for the disk of {@code gateway}, and then tells its present process. */
  static CompletableFuture<?> trustDisk(
      LeaderRequests requests, LeaderContext context, String user, String gateway) {
    if (!context.topology().getNames(NodeRole.GATEWAY).contains(gateway)) {
      throw new ApiException(
          ApiException.Code.NOT_FOUND, gateway + " is not a gateway or a manager of this cluster");
    }
    Observation observation = context.monitor().observe();
    GatewayReport.Status status = observation.gateways().get(gateway);
    if (status == null) {
      throw new ApiException(ApiException.Code.CONFLICT, gateway + " is down; start it first");
    }
    if (context.getState().getDesired().createOverlap().groups().values().stream()
        .noneMatch(group -> isWaitingForPeer(gateway, group, observation))) {
      throw new ApiException(
          ApiException.Code.CONFLICT, gateway + " does not wait for a gateway that is down");
    }
    var entry =
        new LogEntry.Audit("vouched for the disk of " + gateway, context.createOrigin(user));
    var command = new GatewayCommand.TrustDisk(status.incarnation());
    return requests
        .commitEntry(context, entry)
        .thenRun(() -> context.environment().transport().send(gateway, command));
  }

  private static boolean isWaitingForPeer(
      String gateway, GroupPlan group, Observation observation) {
    GatewayReport.GroupStatus member = observation.getMembers(group).get(gateway);
    return member != null
        && !member.isVoter()
        && !group.gateways().stream().allMatch(observation::isUp);
  }
}

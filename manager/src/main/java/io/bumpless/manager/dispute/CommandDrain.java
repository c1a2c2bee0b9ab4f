package io.bumpless.manager.dispute;

import io.bumpless.manager.maintenance.ReportIndex;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.ReplicaHistory.Step;
import io.bumpless.protocol.StreamReport;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Tells whether the gateways have the commands on which the stopped replicas of a component agree.
 * A gateway that has failed since may have delivered any of those, so no selection may make one
 * absent.
 */
record CommandDrain(ReportIndex reports, Region region, DeployedComponent component) {

  /** Returns true if a majority of each commanded group has them, or can take no further one. */
  boolean isComplete() {
    List<GroupPlan> groups = reports.listCommandGroups(region, component);
    long agreedTick = groups.isEmpty() ? 0 : findAgreedTick();
    return groups.stream()
        .allMatch(
            group -> {
              long tick = findLastCommandTick(group, agreedTick);
              return reports.observation.getMembers(group).entrySet().stream()
                      .filter(member -> hasCommands(member.getKey(), member.getValue(), tick))
                      .count()
                  >= group.getMajorityCount();
            });
  }

  /** Returns the tick of the newest step that a quorum shares, or 0. */
  private long findAgreedTick() {
    Hosting hosting = reports.getOverlapHosting(component);
    Map<String, ReplicaHistory> histories = reports.getHistories(component.streamId());
    // Where the first copy counts, the rest of two differing histories must not be delivered.
    int minCopyCount = hosting.createRoute(false, 0).hasUnvotedReplicas() ? 2 : 1;
    return histories.values().stream()
        .flatMap(
            history ->
                Stream.concat(history.steps().stream(), Stream.ofNullable(history.lastStep())))
        .distinct()
        .filter(
            step -> {
              List<String> hosts = listHostsWithStep(histories, step);
              return hosts.size() >= minCopyCount && hosting.hasQuorum(hosts::contains);
            })
        .mapToLong(Step::tick)
        .max()
        .orElse(0);
  }

  private static List<String> listHostsWithStep(Map<String, ReplicaHistory> histories, Step step) {
    return histories.entrySet().stream()
        .filter(
            entry -> {
              Step own = entry.getValue().findStep(step.tick());
              return own != null && own.hash() == step.hash();
            })
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns the last tick up to {@code maxTick} in which the component commands the group, or 0.
   */
  private long findLastCommandTick(GroupPlan group, long maxTick) {
    long lastTick = maxTick;
    for (GroupRevision revision : group.revisions().reversed()) {
      long firstTick = revision.epoch().activationTick();
      if (firstTick <= lastTick
          && revision.substations().stream()
              .anyMatch(substation -> substation.commandStreamId() == component.streamId())) {
        return lastTick;
      }
      lastTick = Math.min(lastTick, firstTick - 1);
    }
    return 0;
  }

  private boolean hasCommands(String gateway, GatewayReport.GroupStatus status, long tick) {
    return status.resultTick() >= tick
        || reports.getDisputedTicks(component).getOrDefault(gateway, Long.MAX_VALUE) <= tick
        || reports.getDeliveries(component, gateway).stream()
            .filter(delivery -> delivery.groupId() == status.groupId())
            .mapToLong(StreamReport.Delivery::tick)
            .anyMatch(deliveredTick -> deliveredTick >= tick);
  }
}

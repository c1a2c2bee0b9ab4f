package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.GatewayReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out when {@link Hosting#hasUnconfirmedHosts unconfirmed hosts} may vote: once the other
 * hosts have agreed on every tick that a pipeline may have computed from a new host's frames alone.
 * A new leader starts again.
 */
final class HostConfirmations {
  /** Covers the ticks that were sealed between a gateway's report and a worker's. */
  private static final long REPORT_SKEW_US = 1_000_000;

  private record Join(int streamId, List<String> hosts) {}

  /** The last tick that was sealed before the new hosts had applied their assignment. */
  private Map<Join, Long> joinTicks = new HashMap<>();

  private Map<Join, Long> previousJoinTicks = Map.of();

  /** Forgets the components that the previous round did not ask about. */
  void startRound() {
    previousJoinTicks = joinTicks;
    joinTicks = new HashMap<>();
  }

  boolean isConfirmed(ReportIndex reports, Region region, DeployedComponent component) {
    Observation observation = reports.observation;
    Hosting hosting = component.hosting();
    Join join = new Join(component.streamId(), hosting.hosts());
    Long joinTick = previousJoinTicks.get(join);
    if (joinTick != null) {
      joinTicks.put(join, joinTick);
      return region.groups().stream()
          .allMatch(
              group ->
                  observation.getMembers(group).values().stream()
                      .anyMatch(member -> member.resultTick() >= joinTick));
    }
    if (hosting.hosts().stream()
        .filter(host -> !hosting.voters().contains(host) && !observation.lostNodes().contains(host))
        .allMatch(observation.currentNodes()::contains)) {
      long skewTicks = reports.layout.getDesired().getTiming().countTicks(REPORT_SKEW_US);
      region.groups().stream()
          .flatMap(group -> observation.getMembers(group).values().stream())
          .mapToLong(GatewayReport.GroupStatus::sealedTick)
          .max()
          .ifPresent(tick -> joinTicks.put(join, tick + skewTicks));
    }
    return false;
  }
}

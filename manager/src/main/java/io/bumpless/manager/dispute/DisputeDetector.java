package io.bumpless.manager.dispute;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.maintenance.ReportIndex;
import io.bumpless.manager.maintenance.RestorePointVote;
import io.bumpless.manager.maintenance.SnapshotVote;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the first tick of a region that its replicas cannot settle. */
final class DisputeDetector {
  /** The components for which {@code tick} has no quorum. The cause may be upstream of them. */
  record Report(long tick, List<DeployedComponent> components) {}

  private final ReportIndex reports;
  private final Observation observation;
  private final Region region;
  private final List<DeployedComponent> components;

  /** The nodes that find no quorum for an output of the region. */
  private final Set<String> reporters = new HashSet<>();

  private final NavigableMap<Long, List<DeployedComponent>> componentsByTick = new TreeMap<>();

  DisputeDetector(ReportIndex reports, Region region, List<DeployedComponent> components) {
    this.region = region;
    this.reports = reports;
    this.components = components;
    observation = reports.observation;
    for (DeployedComponent component : components) {
      reports
          .getDisputedTicks(component)
          .forEach(
              (node, tick) -> {
                // A subscriber that is stalled before the cut takes a newer state instead.
                if (tick > component.cutTick()) {
                  reporters.add(node);
                  addDispute(tick, component);
                }
              });
    }
  }

  @Nullable Report findDispute(boolean includesSnapshots) {
    if (!isReportCredible()) {
      componentsByTick.clear();
    }
    if (includesSnapshots) {
      for (DeployedComponent component : components) {
        addDispute(findDisputedSnapshotTick(component), component);
        addDispute(RestorePointVote.findDisputedTick(reports, component), component);
      }
    }
    var first = componentsByTick.firstEntry();
    return first == null ? null : new Report(first.getKey(), first.getValue());
  }

  private void addDispute(long tick, DeployedComponent component) {
    if (tick != Long.MAX_VALUE) {
      componentsByTick.computeIfAbsent(tick, _ -> new ArrayList<>()).add(component);
    }
  }

  /**
   * A worker may have corrupted the copies itself, so it counts only if a quorum or a command needs
   * it.
   */
  private boolean isReportCredible() {
    return !reporters.isEmpty()
        && (!Collections.disjoint(reporters, observation.gateways().keySet())
            || region.groups().stream().anyMatch(this::isStalled)
            || !components.stream()
                .allMatch(component -> component.hosting().hasQuorum(this::isProgressing)));
  }

  private boolean isStalled(GatewayAssignment.GroupPlan group) {
    Timing timing = reports.layout.getDesired().getTiming();
    Collection<GatewayReport.GroupStatus> members = observation.getMembers(group).values();
    return !members.isEmpty()
        && members.stream()
            .allMatch(
                member ->
                    member.cycles().recent().backlogTickCount()
                        > 1 + timing.countTicks(timing.deadlineUs()));
  }

  private boolean isProgressing(String worker) {
    return observation.isUp(worker) && !reporters.contains(worker);
  }

  /**
   * Returns the newest tick at which every running replica has a snapshot, if no quorum of them is
   * equal.
   */
  private long findDisputedSnapshotTick(DeployedComponent component) {
    Hosting hosting = reports.getOverlapHosting(component);
    for (long tick :
        reports
            .snapshots
            .getTicks(component.streamId())
            .tailSet(component.cutTick(), false)
            .descendingSet()) {
      Map<String, Integer> digests = reports.snapshots.getDigests(component.streamId(), tick);
      if (digests.size() < 2) {
        continue;
      }
      if (tick < component.trust().disputes().firstCutTick()
          || SnapshotVote.isAgreed(hosting, digests)) {
        break;
      }
      // No further snapshot can settle a difference between unvoted replicas.
      if (hosting.hasQuorum(digests::containsKey)
          && (hosting.createRoute(false, 0).hasUnvotedReplicas()
              || hosting.hosts().stream()
                  .allMatch(host -> digests.containsKey(host) || !isProgressing(host)))) {
        return tick;
      }
    }
    return Long.MAX_VALUE;
  }
}

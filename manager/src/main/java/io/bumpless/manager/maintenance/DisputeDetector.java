package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayReport;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the first tick of a region that its replicas cannot settle. */
final class DisputeDetector {
  private final Evidence evidence;
  private final Observation observation;
  private final Region region;
  private final List<DeployedComponent> components;

  /** The nodes that find no quorum for an output of the region. */
  private final Set<String> reporters = new HashSet<>();

  private long reportedTick = Long.MAX_VALUE;

  DisputeDetector(Evidence evidence, Region region, List<DeployedComponent> components) {
    this.region = region;
    this.evidence = evidence;
    this.components = components;
    observation = evidence.observation;
    for (DeployedComponent component : components) {
      evidence
          .getDisputedTicks(component)
          .forEach(
              (node, tick) -> {
                // A subscriber that is stalled before the cut takes a newer state instead.
                if (tick > component.cutTick()) {
                  reporters.add(node);
                  reportedTick = Math.min(reportedTick, tick);
                }
              });
    }
  }

  ComponentTrust.@Nullable Dispute findDispute(boolean includesSnapshots) {
    long outputTick = isReportCredible() ? reportedTick : Long.MAX_VALUE;
    long snapshotTick = Long.MAX_VALUE;
    // A dispute forbids lowering a quorum, and no recomputation ends without one.
    boolean includesCrashes =
        region.findDispute() != null
            || components.stream()
                .allMatch(component -> component.hosting().hasQuorum(observation::isUp));
    for (DeployedComponent component : components) {
      if (includesCrashes) {
        outputTick = Math.min(outputTick, findCrashTick(component));
      }
      if (includesSnapshots) {
        snapshotTick = Math.min(snapshotTick, findDisputedSnapshotTick(component));
        snapshotTick =
            Math.min(snapshotTick, RestorePointVote.findDisputedTick(evidence, component));
      }
    }
    long tick = Math.min(outputTick, snapshotTick);
    return tick == Long.MAX_VALUE
        ? null
        : new ComponentTrust.Dispute(tick, snapshotTick < outputTick, 0);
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
    Timing timing = evidence.layout.getDesired().getTiming();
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

  /** Returns the first tick at which too many replicas crash, or {@link Long#MAX_VALUE}. */
  private long findCrashTick(DeployedComponent component) {
    Map<String, Long> crashes = evidence.getCrashTicks(component);
    // At an earlier crash the others agree, so recomputing up to that tick would settle nothing.
    long tick =
        crashes.values().stream()
            .filter(
                crashTick ->
                    !component
                        .hosting()
                        .hasQuorum(
                            host ->
                                observation.isUp(host)
                                    && crashes.getOrDefault(host, Long.MAX_VALUE) > crashTick))
            .reduce(Long.MAX_VALUE, Math::min);
    return tick > component.cutTick() ? tick : Long.MAX_VALUE;
  }

  /**
   * Returns the newest tick at which every running replica has a snapshot, if no quorum of them is
   * equal.
   */
  private long findDisputedSnapshotTick(DeployedComponent component) {
    Hosting hosting = evidence.getOverlapHosting(component);
    for (long tick :
        evidence
            .snapshots
            .getTicks(component.streamId())
            .tailSet(component.cutTick(), false)
            .descendingSet()) {
      Map<String, Integer> digests = evidence.snapshots.getDigests(component.streamId(), tick);
      if (digests.size() < 2) {
        continue;
      }
      if (evidence.layout.getOverlap().isFailedAt(component, tick)
          || component.trust().hasFailureBetween(component.cutTick(), Long.MAX_VALUE)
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

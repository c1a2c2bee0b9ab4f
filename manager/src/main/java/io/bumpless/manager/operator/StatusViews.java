package io.bumpless.manager.operator;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.health.ClusterHealth;
import io.bumpless.manager.health.GroupHealth;
import io.bumpless.manager.health.RecentMisses;
import io.bumpless.manager.health.RegionHealth;
import io.bumpless.manager.health.ReportTotals;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Region;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayAssignment.EndedGroup;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.HistoryStatus;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.StopVerdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Describes the cluster to operators, from its health. It asks no node. */
final class StatusViews {
  private final LeaderContext context;
  private final ClusterHealth health;
  private final ReportTotals totals;

  StatusViews(LeaderContext context) {
    this.context = context;
    health = captureHealth(context);
    totals = context.monitor().getTotals();
  }

  static ClusterHealth captureHealth(LeaderContext context) {
    return ClusterHealth.capture(context)
        .orElseThrow(
            () ->
                new ApiException(
                    ApiException.Code.UNAVAILABLE, "the new leader has not polled the nodes yet"));
  }

  /** Leaves out removed regions, which run only until a cut retires them. */
  static List<RegionHealth> listRunningRegions(ClusterHealth health) {
    return health.listRegions().stream()
        .filter(
            region ->
                !region.groups().stream().map(GroupHealth::getGroup).allMatch(Region::isRemoved))
        .toList();
  }

  StopVerdict checkSafeToStop(String node) {
    return health.checkSafeToStop(node);
  }

  ClusterStatus describeCluster() {
    Deployment deployment = health.deployment();
    long epoch = deployment.getEpoch().number();
    Map<String, Integer> replicaCounts = new HashMap<>();
    Stream.concat(
            deployment.components().values().stream()
                .flatMap(component -> component.hosting().hosts().stream()),
            deployment.groups().values().stream().flatMap(group -> group.gateways().stream()))
        .forEach(node -> replicaCounts.merge(node, 1, Integer::sum));
    // A drained gateway is empty only once it has passed on the history of removed groups too.
    DesiredState desired = context.getState().getDesired();
    desired.endedGroups().stream()
        .filter(EndedGroup::hasHistory)
        .flatMap(group -> group.gateways().stream())
        .filter(desired.drainedNodes()::contains)
        .forEach(node -> replicaCounts.merge(node, 1, Integer::sum));
    List<Problem> problems = new ArrayList<>(health.listNodeProblems());
    List<ClusterStatus.Region> regions = new ArrayList<>();
    for (RegionHealth region : listRunningRegions(health)) {
      RegionHealth.Assessment assessment = region.assessProblems();
      problems.addAll(assessment.problems());
      regions.add(describeRegion(region, assessment));
    }
    problems.sort(Comparator.comparing(Problem::kind));
    return new ClusterStatus(
        context.environment().nodeName(),
        context.environment().clock().getUnixUs(),
        epoch,
        epoch == 0 ? null : deployment.network().timing(),
        context.topology().nodes().stream()
            .map(node -> describeNode(node, replicaCounts.getOrDefault(node.name(), 0)))
            .toList(),
        regions,
        new ChangeViews(context).listRecentChanges(),
        problems,
        context.getState().getAdministration().createSnapshot().safeguards(),
        context.traces().describeLatency(context.getState().getAdministration().listRelocations()));
  }

  private ClusterStatus.Node describeNode(Topology.Node node, int replicaCount) {
    String name = node.name();
    GatewayReport.Status gateway = health.observation().gateways().get(name);
    return new ClusterStatus.Node(
        name,
        node.role(),
        node.zone(),
        health.isUp(name),
        context.getState().getDesired().drainedNodes().contains(name),
        replicaCount,
        context.monitor().getClockOffsetUs(name),
        totals.getDivergenceCount(name),
        totals.getFailedStepCount(name),
        gateway == null ? 0 : gateway.retainedBytes(),
        gateway == null ? 0 : gateway.retentionLimitBytes(),
        context.monitor().getClusterRevision(name),
        gateway == null ? HistoryStatus.EMPTY : gateway.history());
  }

  private ClusterStatus.Region describeRegion(
      RegionHealth region, RegionHealth.Assessment assessment) {
    OptionalLong missedCount = totals.updateMissedCounter(region);
    return new ClusterStatus.Region(
        region.name(),
        region.groups().stream().mapToInt(group -> group.getSubstations().size()).sum(),
        region.components().size(),
        assessment.degradedCount(),
        assessment.unavailableCount(),
        totals.sumMissedCounts(region),
        region.getLatencyUs(),
        region.cutTick(),
        ClusterStatus.Health.fromProblems(assessment.problems()),
        missedCount.isPresent(),
        missedCount.orElse(0),
        region.groups().stream().mapToLong(this::countRecentMisses).sum(),
        region.listAreas().stream().map(group -> describeArea(group, assessment)).toList());
  }

  private ClusterStatus.Area describeArea(GroupHealth group, RegionHealth.Assessment assessment) {
    Map<Problem.Kind, Problem.Severity> severities =
        assessment.severitiesByArea().getOrDefault(group.getName(), Map.of());
    return new ClusterStatus.Area(
        group.getName(),
        group.getSubstations().size(),
        ClusterStatus.Health.fromSeverities(severities.values()),
        List.copyOf(severities.keySet()),
        group.getLatencyUs(),
        countRecentMisses(group));
  }

  private long countRecentMisses(GroupHealth group) {
    return RecentMisses.sumCounts(totals.countRecentMisses(group, health.observation()));
  }
}

package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.WorkerReport;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the regions in which a resolution or a repair can be due: those for which the log or any
 * report has something unusual. In all others, a round only looks for a cut.
 */
final class RegionScreen {
  private final Layout layout;
  private final Observation observation;
  private final Set<String> unusualNodes = new HashSet<>();
  private final Set<Integer> unusualRegionIds = new HashSet<>();

  private RegionScreen(ReportIndex reports) {
    layout = reports.layout;
    observation = reports.observation;
    layout.getUsedNodes().stream()
        .filter(node -> !observation.isUp(node))
        .forEach(unusualNodes::add);
    observation.gateways().values().forEach(status -> addStreams(status.streams()));
    observation.workers().forEach(this::addWorker);
    reports.snapshots.getDifferingStreamIds().forEach(this::addRegionOf);
  }

  static Set<Integer> findUnusualRegionIds(ReportIndex reports) {
    RegionScreen screen = new RegionScreen(reports);
    return reports.layout.getRegions().stream()
        .filter(screen::isUnusual)
        .map(Region::getId)
        .collect(Collectors.toSet());
  }

  private void addWorker(String worker, WorkerReport.Status status) {
    ReplicaReport replicas = status.replicas();
    addStreams(replicas.streams());
    if (replicas.laggingStreamIds().length > 0
        || replicas.suspectStreamIds().length > 0
        || !replicas.crashes().isEmpty()
        || !replicas.streams().silentPublishers().isEmpty()
        || !status.failures().isEmpty()
        || observation.checks().hasLaggingRegion(worker, replicas)) {
      unusualNodes.add(worker);
    }
  }

  private void addStreams(StreamReport report) {
    unusualNodes.addAll(report.silentPublishers());
    unusualNodes.addAll(report.suspects());
    report.disputes().forEach(dispute -> addRegionOf(dispute.streamId()));
  }

  private void addRegionOf(int streamId) {
    Region region = layout.findRegion(streamId);
    if (region != null) {
      unusualRegionIds.add(region.getId());
    }
  }

  private boolean isUnusual(Region region) {
    return unusualRegionIds.contains(region.getId())
        || region.components().stream().anyMatch(this::isUnusual);
  }

  private boolean isUnusual(DeployedComponent component) {
    Hosting hosting = component.hosting();
    return component.trust().dispute() != null
        || (component.cutTick() != 0 && component.trust().cutDigest() == null)
        || !hosting.voters().isEmpty()
        || hosting.hosts().size() != hosting.targets().size()
        || (hosting.hosts().size() == 1 && hosting.snapshotReplicas().isEmpty())
        || (!unusualNodes.isEmpty() && !Collections.disjoint(unusualNodes, hosting.getHolders()));
  }
}

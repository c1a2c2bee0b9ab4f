package io.bumpless.manager.cluster;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Region;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerReport;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Holds what a worker reports of its replicas against the log and other nodes' reports. No node
 * judges itself.
 */
public final class ReplicaChecks {
  /** Covers the time between the reports of a worker and a gateway. */
  private static final long TOLERANCE_US = 500_000;

  private final @Nullable Layout layout;
  private final Map<Integer, Long> sealedTicksByGroup = new HashMap<>();

  private final Set<String> silentPublishers = new HashSet<>();

  /** Those of {@link #silentPublishers} that not only an isolated minority of gateways misses. */
  private final Set<String> silentTargets = new HashSet<>();

  /** Filled on demand, by any thread. */
  private final Map<String, IntHashSet> currentRegionIdsByWorker = new ConcurrentHashMap<>();

  ReplicaChecks(
      @Nullable Layout layout,
      Collection<GatewayReport.Status> gateways,
      Collection<WorkerReport.Status> workers) {
    this.layout = layout;
    workers.forEach(
        worker -> silentPublishers.addAll(worker.replicas().streams().silentPublishers()));
    silentTargets.addAll(silentPublishers);
    List<GatewayReport.Status> isolatedGateways = findIsolatedMinority(layout, gateways);
    for (GatewayReport.Status gateway : gateways) {
      silentPublishers.addAll(gateway.streams().silentPublishers());
      if (!isolatedGateways.contains(gateway)) {
        silentTargets.addAll(gateway.streams().silentPublishers());
      }
      gateway
          .groups()
          .forEach(
              group -> sealedTicksByGroup.merge(group.groupId(), group.sealedTick(), Math::max));
    }
  }

  /** Returns false if a node that is up subscribes to {@code worker} and gets no answer. */
  public boolean isReachable(String worker) {
    return !silentPublishers.contains(worker);
  }

  /**
   * Like {@link #isReachable}, without the gateways that reach no worker. A move's former hosts are
   * of no use to them either.
   */
  boolean isReachableAsTarget(String worker) {
    return !silentTargets.contains(worker);
  }

  /** Returns the gateways that reach no worker, or none if they may be a majority of a group. */
  private static List<GatewayReport.Status> findIsolatedMinority(
      @Nullable Layout layout, Collection<GatewayReport.Status> gateways) {
    if (layout == null) {
      return List.of();
    }
    Deployment overlap = layout.getOverlap();
    List<GatewayReport.Status> isolated =
        gateways.stream().filter(gateway -> isIsolated(overlap, gateway)).toList();
    return isolated.isEmpty()
            || overlap.groups().values().stream()
                .allMatch(group -> isolated.size() < group.getMajorityCount())
        ? isolated
        : List.of();
  }

  private static boolean isIsolated(Deployment overlap, GatewayReport.Status gateway) {
    List<String> silentWorkers = gateway.streams().silentPublishers();
    return !silentWorkers.isEmpty()
        && gateway.groups().stream()
            .flatMap(member -> Stream.ofNullable(overlap.groups().get(member.groupId())))
            .flatMap(group -> group.revisions().getLast().getSubscribedStreamIds().stream())
            .flatMap(streamId -> Stream.ofNullable(overlap.components().get(streamId)))
            .map(component -> component.hosting().createRoute(false, 0))
            .allMatch(route -> silentWorkers.containsAll(route.publishers()));
  }

  /** Returns true if that worker's disk has the state from which {@code component} replays. */
  boolean hasBaseSnapshot(WorkerReport.Status worker, DeployedComponent component) {
    if (layout == null || !worker.replicas().isDiskVerified()) {
      return false;
    }
    TransferMessage.Selector snapshot =
        layout.findBaseSnapshot(layout.getOverlap().getComponent(component.streamId()));
    if (snapshot == null) {
      return true;
    }
    Integer digest = worker.findDigest(snapshot.streamId(), snapshot.minTick());
    return digest != null && snapshot.acceptsDigest(digest);
  }

  /**
   * Returns true if the live replicas of {@code report} in the region of {@code streamId} keep up
   * with their inputs.
   */
  boolean isCurrent(String worker, ReplicaReport report, int streamId) {
    Region region = layout == null ? null : layout.findRegion(streamId);
    if (region == null) {
      return false;
    }
    return getCurrentRegionIds(worker, report).contains(region.getId());
  }

  /** Returns true if the live replicas of {@code report} do not keep up in some region. */
  public boolean hasLaggingRegion(String worker, ReplicaReport report) {
    return layout == null || getCurrentRegionIds(worker, report).size() < report.regions().size();
  }

  private IntHashSet getCurrentRegionIds(String worker, ReplicaReport report) {
    IntHashSet regionIds = currentRegionIdsByWorker.get(worker);
    if (regionIds == null) {
      regionIds = findCurrentRegionIds(requireNonNull(layout), report);
      currentRegionIdsByWorker.put(worker, regionIds);
    }
    return regionIds;
  }

  private IntHashSet findCurrentRegionIds(Layout current, ReplicaReport report) {
    IntHashSet regionIds = new IntHashSet();
    for (ReplicaReport.Progress progress : report.regions()) {
      Region region = current.findRegionById(progress.regionId());
      if (region != null && progress.nextTick() >= getMinNextTick(current.getDesired(), region)) {
        regionIds.add(progress.regionId());
      }
    }
    return regionIds;
  }

  private long getMinNextTick(DesiredState desired, Region region) {
    long sealedTick = Long.MAX_VALUE;
    for (GatewayAssignment.GroupPlan group : region.groups()) {
      if (desired.deployment().groups().containsKey(group.groupId())) {
        sealedTick = Math.min(sealedTick, sealedTicksByGroup.getOrDefault(group.groupId(), 0L));
      }
    }
    Timing timing = desired.getTiming();
    return sealedTick == Long.MAX_VALUE
        ? 0
        : sealedTick - timing.countTicks(timing.deadlineUs() + TOLERANCE_US);
  }
}

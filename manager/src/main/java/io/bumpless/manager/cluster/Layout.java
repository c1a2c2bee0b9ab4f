package io.bumpless.manager.cluster;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.CommandGap;
import io.bumpless.protocol.GatewayAssignment.GroupLocation;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.codec.EncodedList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Each node's part of one version of the desired state. It is a pure function of committed entries,
 * so an assignment from a deposed leader is merely old, never wrong.
 */
public final class Layout {
  /** The count of disks that hold each stored state. */
  static final int COPY_COUNT = 2;

  /** The mean rate at which a replica writes snapshots. */
  private static final long SNAPSHOT_BYTES_PER_SECOND = 16 << 20;

  private static final Codec<WorkerAssignment> WORKER_CODEC = Codec.of(WorkerAssignment.class);
  private static final Codec<GatewayAssignment> GATEWAY_CODEC = Codec.of(GatewayAssignment.class);

  private final DesiredState desired;
  private final Deployment overlap;
  private final Duration checkpointInterval;
  private final List<Region> regions;
  private final SavedStateLayout savedStates;
  private final int requiredCopyCount;
  private final Map<Integer, RegionLayout> regionLayouts = new TreeMap<>();
  private final Int2ObjectHashMap<Region> regionsByStream = new Int2ObjectHashMap<>();
  private final Map<String, byte[]> assignments = new ConcurrentHashMap<>();
  private final Set<String> usedNodes = new HashSet<>();
  private final boolean hasUnknownNodes;

  /**
   * Takes time in proportion to the network, so it runs off the event loop.
   *
   * @param previous a layout whose unchanged regions are reused; it does not affect the result
   */
  Layout(
      DesiredState desired,
      Topology topology,
      Duration checkpointInterval,
      @Nullable Layout previous) {
    this.desired = desired;
    this.checkpointInterval = checkpointInterval;
    overlap = desired.createOverlap();
    savedStates = new SavedStateLayout(desired, overlap);
    requiredCopyCount = Math.min(COPY_COUNT, topology.getNames(NodeRole.WORKER).size());
    regions = Region.findAll(overlap);
    Set<Integer> gatewayStreamIds =
        listGatewayInputs(overlap.groups().values()).collect(Collectors.toSet());
    DelayedChecks delayedChecks = new DelayedChecks(desired.transitions(), overlap);
    for (RegionLayout layout :
        regions.parallelStream()
            .map(region -> createRegionLayout(region, gatewayStreamIds, delayedChecks, previous))
            .toList()) {
      Region region = layout.source.region();
      regionLayouts.put(region.getId(), layout);
      region.components().forEach(component -> regionsByStream.put(component.streamId(), region));
      region.groups().forEach(group -> usedNodes.addAll(group.gateways()));
      usedNodes.addAll(layout.partsByWorker.keySet());
    }
    hasUnknownNodes =
        topology.nodes().stream().filter(node -> usedNodes.contains(node.name())).count()
            < usedNodes.size();
    addWorkerAssignments(topology.getNames(NodeRole.WORKER));
    addGatewayAssignments(topology.getNames(NodeRole.GATEWAY));
  }

  public DesiredState getDesired() {
    return desired;
  }

  /** Returns the deployment with the revisions and hosts of every transition. */
  public Deployment getOverlap() {
    return overlap;
  }

  public List<Region> getRegions() {
    return regions;
  }

  /** Returns the region of a component, or null if there is no such component. */
  public @Nullable Region findRegion(int streamId) {
    return regionsByStream.get(streamId);
  }

  @Nullable Region findRegionById(int regionId) {
    RegionLayout layout = regionLayouts.get(regionId);
    return layout == null ? null : layout.source.region();
  }

  /** Returns true if the cluster uses a node that this manager's cluster file does not list yet. */
  public boolean hasUnknownNodes() {
    return hasUnknownNodes;
  }

  /** Returns the workers that hold a component and the gateways that host a group. */
  Set<String> getUsedNodes() {
    return usedNodes;
  }

  /** Returns true if {@code node} is drained and holds no component, so it may stay down. */
  public boolean isRetired(String node) {
    return desired.drainedNodes().contains(node) && !usedNodes.contains(node);
  }

  public SavedStateLayout getSavedStates() {
    return savedStates;
  }

  /**
   * Returns the image from which {@code component} replays, or null if that is its initial state.
   */
  public TransferMessage.@Nullable Selector findBaseImage(DeployedComponent component) {
    return overlap.findBaseImage(component, savedStates.findOrigin(component.streamId()));
  }

  /** Returns on how many workers' disks a state must be before anything depends on it. */
  public int getRequiredCopyCount() {
    return requiredCopyCount;
  }

  /**
   * Intervals differ by powers of two, so that a region that grows keeps some of its snapshot
   * ticks. Regions take turns, so that no tick pays for the snapshots of all; the golden ratio
   * spreads any identifiers.
   */
  public WorkerAssignment.CheckpointSchedule getCheckpointSchedule(Region region) {
    long stateBytes =
        region.components().stream()
            .mapToLong(
                component ->
                    Math.max(component.profile().stateBytes(), component.trust().cutStateBytes()))
            .max()
            .orElse(0);
    long multiple = 1;
    while (multiple * checkpointInterval.toMillis() * SNAPSHOT_BYTES_PER_SECOND / 1000
        < stateBytes) {
      multiple *= 2;
    }
    long baseTicks = desired.getTiming().countTicks(checkpointInterval.toMillis() * 1000);
    return new WorkerAssignment.CheckpointSchedule(
        multiple * baseTicks, (long) (((region.getId() * 0.618034) % 1) * baseTicks));
  }

  byte[] getAssignment(String node) {
    return requireNonNull(assignments.get(node));
  }

  private RegionLayout createRegionLayout(
      Region region,
      Set<Integer> gatewayStreamIds,
      DelayedChecks delayedChecks,
      @Nullable Layout previous) {
    Set<Integer> streamIds =
        region.components().stream().map(DeployedComponent::streamId).collect(Collectors.toSet());
    Map<Integer, TransferMessage.Selector> origins = new HashMap<>();
    streamIds.forEach(streamId -> origins.computeIfAbsent(streamId, savedStates::findOrigin));
    List<WorkerAssignment.Preparation> preparations = new ArrayList<>();
    for (Transition transition : desired.transitions()) {
      List<Integer> groupIds = region.findGroupIds(transition.epoch());
      if (!groupIds.isEmpty()) {
        preparations.add(
            new WorkerAssignment.Preparation(
                transition.epoch(),
                groupIds,
                transition.rehearsedStreamIds().stream().filter(streamIds::contains).toList(),
                transition.findDownstreamIds(overlap, streamIds)));
      }
    }
    RegionLayout.Source source =
        new RegionLayout.Source(
            region,
            getCheckpointSchedule(region),
            preparations,
            delayedChecks.planChecks(region),
            streamIds.stream().filter(gatewayStreamIds::contains).collect(Collectors.toSet()),
            origins,
            findArchiveSources(streamIds));
    RegionLayout reused = previous == null ? null : previous.regionLayouts.get(region.getId());
    return reused != null && reused.source.equals(source)
        ? reused
        : new RegionLayout(source, overlap, reused);
  }

  private Map<Integer, String> findArchiveSources(Set<Integer> streamIds) {
    Map<Integer, String> sources = new HashMap<>();
    for (int streamId : streamIds) {
      DeployedComponent applied = desired.deployment().components().get(streamId);
      if (applied != null && applied.hosting().hosts().size() == 1) {
        sources.put(streamId, applied.hosting().hosts().getFirst());
      }
    }
    return sources;
  }

  private void addWorkerAssignments(List<String> workers) {
    RouteTable routes = new RouteTable();
    Map<String, List<RegionLayout.Part>> partsByWorker = new HashMap<>();
    for (RegionLayout layout : regionLayouts.values()) {
      layout.routesByStream.forEach(routes::addStream);
      layout.partsByWorker.forEach(
          (worker, part) ->
              partsByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(part));
    }
    workers.parallelStream()
        .forEach(
            worker ->
                assignments.put(
                    worker,
                    WORKER_CODEC.encode(
                        createWorkerAssignment(
                            worker, partsByWorker.getOrDefault(worker, List.of()), routes))));
  }

  /**
   * It names only the epochs of the worker's own regions, so a change elsewhere sends the worker
   * nothing.
   */
  private WorkerAssignment createWorkerAssignment(
      String worker, List<RegionLayout.Part> parts, RouteTable routes) {
    NavigableSet<Long> epochNumbers = new TreeSet<>(List.of(0L));
    parts.forEach(part -> epochNumbers.addAll(part.epochNumbers()));
    return new WorkerAssignment(
        desired.getTiming(),
        epochNumbers.last(),
        overlap.epochs().stream().filter(epoch -> epochNumbers.contains(epoch.number())).toList(),
        new EncodedList<>(
            parts.stream().map(RegionLayout.Part::encoding).toList(), RegionLayout.CODEC::decode),
        routes.createRoutes(parts.stream().flatMap(part -> part.streamIds().stream())),
        savedStates.listStates(worker));
  }

  private void addGatewayAssignments(List<String> gateways) {
    RouteTable routes = new RouteTable();
    for (RegionLayout layout : regionLayouts.values()) {
      layout.routesByStream.forEach(
          (streamId, route) ->
              routes.addStream(
                  streamId,
                  findDispute(streamId) instanceof Dispute.Fenced
                      ? route.withoutPublishers()
                      : route));
    }
    List<GroupLocation> directory =
        overlap.groups().values().stream().map(Layout::locateGroup).toList();
    Map<Integer, List<CommandGap>> gapsByGroup =
        overlap.components().values().stream()
            .flatMap(component -> component.trust().disputes().gaps().stream())
            .collect(Collectors.groupingBy(CommandGap::groupId));
    for (String gateway : gateways) {
      List<GroupPlan> groups =
          overlap.groups().values().stream()
              .filter(group -> group.gateways().contains(gateway))
              .toList();
      List<GatewayAssignment.EndedGroup> endedGroups =
          desired.endedGroups().stream()
              .filter(group -> group.gateways().contains(gateway))
              .toList();
      List<CommandGap> gaps =
          groups.stream()
              .flatMap(group -> gapsByGroup.getOrDefault(group.groupId(), List.of()).stream())
              .toList();
      assignments.put(
          gateway,
          GATEWAY_CODEC.encode(
              new GatewayAssignment(
                  desired.lastEpoch(),
                  groups,
                  endedGroups,
                  directory,
                  routes.createRoutes(listGatewayInputs(groups)),
                  gaps,
                  listGatewayInputs(groups)
                      .filter(id -> findDispute(id) instanceof Dispute.Stopped)
                      .distinct()
                      .toList())));
    }
  }

  private @Nullable Dispute findDispute(int streamId) {
    DeployedComponent component = overlap.components().get(streamId);
    return component == null ? null : component.trust().dispute();
  }

  /** Returns the commands and the producers of the delayed inputs of {@code groups}. */
  private static Stream<Integer> listGatewayInputs(Collection<GroupPlan> groups) {
    return groups.stream()
        .flatMap(group -> group.revisions().stream())
        .flatMap(revision -> revision.getSubscribedStreamIds().stream());
  }

  /** Lists the substations of the running revision and of the prepared one. */
  private static GroupLocation locateGroup(GroupPlan group) {
    Set<String> substations = new LinkedHashSet<>();
    for (GatewayAssignment.GroupRevision revision : group.revisions().reversed()) {
      revision.substations().forEach(substation -> substations.add(substation.name()));
      if (revision.epoch().activationTick() != Epoch.NOT_ACTIVATED) {
        break;
      }
    }
    return new GroupLocation(group.groupId(), group.gateways(), List.copyOf(substations));
  }
}

package io.bumpless.manager.cluster;

import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.model.plan.Fragments;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Each worker's part of one region. Successive layouts share it while its {@link Source} is
 * unchanged.
 */
final class RegionLayout {
  static final Codec<WorkerAssignment.RegionPlan> CODEC =
      Codec.of(WorkerAssignment.RegionPlan.class);

  /**
   * Everything that the layout of a region depends on.
   *
   * @param gatewayStreamIds the components that a gateway reads
   * @param origins the saved states from which components start
   * @param archiveSources the host of each component that has one, without those that a change adds
   */
  record Source(
      Region region,
      WorkerAssignment.CheckpointSchedule checkpoints,
      List<WorkerAssignment.Preparation> preparations,
      List<WorkerAssignment.DelayedCheck> delayedChecks,
      Set<Integer> gatewayStreamIds,
      Map<Integer, TransferMessage.Selector> origins,
      Map<Integer, String> archiveSources) {}

  /** One worker's encoded plan, the streams whose routes it needs, and the epochs of the region. */
  record Part(byte[] encoding, Set<Integer> streamIds, Set<Long> epochNumbers) {}

  final Source source;
  final Map<String, Part> partsByWorker = new HashMap<>();
  final Map<Integer, StreamRoute> routesByStream = new HashMap<>();

  private final Set<Long> epochNumbers = new HashSet<>();

  private final Map<List<Fragments.Step>, List<Fragments.Fragment>> partitions;

  RegionLayout(Source source, Deployment overlap, @Nullable RegionLayout previous) {
    this.source = source;
    Region region = source.region();
    region
        .groups()
        .forEach(
            group ->
                group.revisions().forEach(revision -> epochNumbers.add(revision.epoch().number())));
    region
        .components()
        .forEach(
            component ->
                component.revisions().forEach(revision -> epochNumbers.add(revision.epoch())));
    FragmentTimeline timeline =
        new FragmentTimeline(region, overlap, previous == null ? Map.of() : previous.partitions);
    partitions = timeline.partitions;
    Map<String, List<WorkerAssignment.FragmentPlan>> fragmentsByWorker = new HashMap<>();
    for (WorkerAssignment.FragmentPlan fragment : timeline.getPlans()) {
      for (String host : overlap.getComponent(fragment.streamIds().getFirst()).hosting().hosts()) {
        fragmentsByWorker.computeIfAbsent(host, _ -> new ArrayList<>()).add(fragment);
      }
    }
    Map<String, List<WorkerAssignment.ComponentPlan>> componentsByWorker = new HashMap<>();
    Set<Integer> disputedInputIds = findDisputedInputIds(region);
    for (DeployedComponent component : region.components()) {
      int streamId = component.streamId();
      Dispute dispute = component.trust().dispute();
      Hosting hosting = component.hosting();
      boolean isExported =
          timeline.isExported(streamId)
              || source.gatewayStreamIds().contains(streamId)
              || disputedInputIds.contains(streamId);
      var plan =
          new WorkerAssignment.ComponentPlan(
              streamId,
              hosting.hosts(),
              hosting.archives(),
              source.archiveSources().get(streamId),
              isExported,
              component.revisions(),
              component.cutTick(),
              overlap.findBaseImage(component, source.origins().get(streamId)),
              component.trust().failures(),
              component.trust().disputes().restartGeneration(),
              dispute == null ? null : dispute.createHalt(streamId));
      hosting
          .getHolders()
          .forEach(
              worker ->
                  componentsByWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(plan));
    }
    componentsByWorker.forEach(
        (worker, components) ->
            partsByWorker.put(
                worker, createPart(components, fragmentsByWorker.getOrDefault(worker, List.of()))));
    addRoutes(region);
  }

  /**
   * A disputed component falls behind its producers, also those in its own fragment, so they must
   * retain their outputs.
   */
  private static Set<Integer> findDisputedInputIds(Region region) {
    long cutTick = region.getCutTick();
    return region.components().stream()
        .filter(
            component ->
                component.trust().dispute() instanceof Dispute.Stopped
                    || component.trust().disputes().firstCutTick() > cutTick)
        .flatMap(component -> component.revisions().stream())
        .flatMap(revision -> revision.inputStreamIds().stream())
        .collect(Collectors.toSet());
  }

  private void addRoutes(Region region) {
    boolean isPipelined = region.isPipelined();
    for (DeployedComponent component : region.components()) {
      // Until a cut has compared the states, a faulty worker may have spoiled its former pipeline.
      StreamRoute route =
          component
              .hosting()
              .createRoute(isPipelined, component.trust().generation())
              .withLocalCopyVoted(
                  !isPipelined
                      && component.trust().wasPipelined()
                      && component.hosting().getHostQuorum() > 1);
      routesByStream.put(
          component.streamId(),
          component.trust().dispute() instanceof Dispute.Fenced fenced
              ? fenced.adaptRoute(route)
              : route);
    }
    for (GatewayAssignment.GroupPlan group : region.groups()) {
      StreamRoute route = StreamRoute.createUnvoted(group.gateways(), List.of());
      routesByStream.put(group.groupId(), route);
      group
          .revisions()
          .forEach(
              revision ->
                  revision
                      .getSealedStreamIds()
                      .forEach(streamId -> routesByStream.put(streamId, route)));
    }
  }

  private Part createPart(
      List<WorkerAssignment.ComponentPlan> components,
      List<WorkerAssignment.FragmentPlan> fragments) {
    Set<Integer> streamIds = new HashSet<>();
    for (WorkerAssignment.ComponentPlan component : components) {
      streamIds.add(component.streamId());
      component.revisions().forEach(revision -> streamIds.addAll(revision.inputStreamIds()));
    }
    List<WorkerAssignment.Preparation> preparations = new ArrayList<>();
    for (WorkerAssignment.Preparation preparation : source.preparations()) {
      streamIds.addAll(preparation.groupIds());
      preparations.add(
          new WorkerAssignment.Preparation(
              preparation.epoch(),
              preparation.groupIds(),
              preparation.rehearsedStreamIds().stream().filter(streamIds::contains).toList(),
              preparation.downstreamIds().stream().filter(streamIds::contains).toList()));
    }
    Set<Integer> heldIds =
        components.stream()
            .map(WorkerAssignment.ComponentPlan::streamId)
            .collect(Collectors.toSet());
    List<WorkerAssignment.DelayedCheck> delayedChecks =
        source.delayedChecks().stream()
            .filter(check -> heldIds.contains(check.streamId()))
            .toList();
    delayedChecks.forEach(check -> streamIds.addAll(check.producerIdsByInput().values()));
    Region region = source.region();
    long comparedTick =
        region.components().stream()
            .map(component -> component.trust().dispute())
            .filter(Dispute.Comparing.class::isInstance)
            .mapToLong(Dispute::tick)
            .findFirst()
            .orElse(0);
    return new Part(
        CODEC.encode(
            new WorkerAssignment.RegionPlan(
                region.getId(),
                source.checkpoints(),
                comparedTick,
                components,
                fragments,
                preparations,
                delayedChecks)),
        streamIds,
        epochNumbers);
  }
}

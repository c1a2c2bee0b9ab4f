package io.bumpless.manager.assignment;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.IdMap;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.RegionMap;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.StreamRoute;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Follows the layouts of one leader, and derives how each changes the nodes' assignments. It visits
 * what differs from the previous layout, and the neighbors of that. The assignments are a pure
 * function of the last layout, so those of a deposed leader are merely old, never wrong. One thread
 * at a time may use it.
 */
public final class AssignmentBuilder {
  private final Topology topology;
  private final WorkerEntries workers;
  private final GatewayEntries gateways;
  private final FragmentEntries fragments;
  private Map<Integer, RegionSummary> summariesByRegion = Map.of();
  private Layout previous;

  public AssignmentBuilder(Topology topology) {
    this.topology = topology;
    workers = new WorkerEntries(topology.getNames(NodeRole.WORKER));
    gateways = new GatewayEntries(topology.getNames(NodeRole.GATEWAY));
    fragments = new FragmentEntries(workers.getTable());
    previous = Layout.createEmpty(topology);
  }

  /** Takes the next layout, and returns the difference for each node that has one. */
  public Map<String, AssignmentDelta> applyLayout(Layout layout) {
    Set<Integer> streamIds = updateCuts(layout);
    updateRegions(layout, streamIds);
    streamIds.forEach(streamId -> fragments.updateComponent(streamId, layout.getRegionMap()));
    for (int streamId : List.copyOf(streamIds)) {
      addInputsIfDisputed(streamId, layout, streamIds);
    }
    streamIds.addAll(fragments.updateFragments(layout.getRegionMap()));
    for (int groupId :
        IdMap.findChangedIds(previous.getOverlap().groups(), layout.getOverlap().groups())) {
      updateGroup(groupId, layout.getOverlap().groups().get(groupId), streamIds);
    }
    streamIds.forEach(streamId -> updateComponent(streamId, layout));
    workers.updateEpochs(layout);
    workers.updateSavedStates(layout);
    workers.updatePrivateEntries(layout, summariesByRegion.values(), fragments.getSteps());
    gateways.updatePrivateEntries(layout.getDesired());
    previous = layout;
    Map<String, AssignmentDelta> deltasByNode = new LinkedHashMap<>();
    workers.getTable().takeDeltas(deltasByNode);
    gateways.getTable().takeDeltas(deltasByNode);
    return deltasByNode;
  }

  /** Returns the whole assignment of a gateway or worker, as encoded edits. */
  public byte[] encodeAssignment(Topology.Node node) {
    EntryTable table = node.role() == NodeRole.WORKER ? workers.getTable() : gateways.getTable();
    return table.encodeAssignment(node.name());
  }

  /** Returns the nodes for which a builder without history derives another assignment. */
  public List<String> findDivergentNodes() {
    AssignmentBuilder fresh = new AssignmentBuilder(topology);
    var _ = fresh.applyLayout(previous.deriveAgain());
    return topology.nodes().stream()
        .filter(node -> node.role() != NodeRole.MANAGER)
        .filter(node -> !Arrays.equals(encodeAssignment(node), fresh.encodeAssignment(node)))
        .map(Topology.Node::name)
        .toList();
  }

  /** Takes the new cuts, and returns the components of which more than that has changed. */
  private Set<Integer> updateCuts(Layout layout) {
    Set<Integer> streamIds =
        new TreeSet<>(layout.getSavedStates().findChangedOrigins(previous.getSavedStates()));
    Deployment before = previous.getOverlap();
    for (int streamId :
        IdMap.findChangedIds(before.components(), layout.getOverlap().components())) {
      DeployedComponent component = layout.getOverlap().components().get(streamId);
      if (component != null && hasOnlyNewCut(component, before.components().get(streamId))) {
        workers.updateCut(layout, component);
      } else {
        streamIds.add(streamId);
      }
    }
    Deployment appliedBefore = previous.getDesired().deployment();
    Deployment applied = layout.getDesired().deployment();
    for (int streamId : IdMap.findChangedIds(appliedBefore.components(), applied.components())) {
      if (!Objects.equals(
          WorkerEntries.findSnapshotSource(appliedBefore, streamId),
          WorkerEntries.findSnapshotSource(applied, streamId))) {
        streamIds.add(streamId);
      }
    }
    return streamIds;
  }

  /** That holds for all components in steady state, so it saves most of the work. */
  private boolean hasOnlyNewCut(DeployedComponent component, @Nullable DeployedComponent old) {
    return old != null
        && old.revisions().size() == 1
        && previous.getOverlap().getActivationTick(old.revisions().getFirst().epoch())
            <= old.cutTick()
        && old.cutTick() <= component.cutTick()
        && Objects.equals(old.revisions(), component.revisions())
        && Objects.equals(old.hosting(), component.hosting())
        && old.trust().differsOnlyInCut(component.trust())
        && !old.hasSelectedCut()
        && !component.hasSelectedCut();
  }

  /** Adds to {@code streamIds} the components whose entries change with their region. */
  @SuppressWarnings("ReferenceEquality") // A region without an edit is shared.
  private void updateRegions(Layout layout, Set<Integer> streamIds) {
    RegionMap regions = layout.getRegionMap();
    boolean isRegrouped = !regions.hasSameEdges(previous.getRegionMap());
    Set<Integer> movedRegionIds = findMovedRegionIds(layout, streamIds);
    boolean keepsSchedules =
        layout.getCheckpointSchedules().hasSameSchedules(previous.getCheckpointSchedules());
    Map<Integer, RegionSummary> removed = new HashMap<>(summariesByRegion);
    summariesByRegion = new LinkedHashMap<>();
    for (Region region : regions.getRegions()) {
      RegionSummary old = removed.remove(region.getId());
      if (old != null && old.region() == region && keepsSchedules) {
        summariesByRegion.put(region.getId(), old);
        continue;
      }
      boolean keepsPipelines = !isRegrouped && !movedRegionIds.contains(region.getId());
      RegionSummary summary =
          RegionSummary.create(
              region, (old != null && keepsPipelines) ? old.isPipelined() : region.isPipelined());
      summariesByRegion.put(region.getId(), summary);
      workers.updateRegion(layout, summary);
      if (old == null || summary.isPipelined() != old.isPipelined()) {
        region.components().forEach(component -> streamIds.add(component.streamId()));
      } else if (isRegrouped || summary.cutTick() != old.cutTick()) {
        addJoinedAndResolvedComponents(region, isRegrouped, streamIds);
      }
    }
    removed.keySet().forEach(workers::removeRegion);
  }

  /** Returns the regions in which one of {@code streamIds} has other hosts or replica indexes. */
  private Set<Integer> findMovedRegionIds(Layout layout, Set<Integer> streamIds) {
    Set<Integer> regionIds = new HashSet<>();
    for (int streamId : streamIds) {
      DeployedComponent before = previous.getOverlap().components().get(streamId);
      DeployedComponent after = layout.getOverlap().components().get(streamId);
      if (before != null && after != null && !before.hosting().equals(after.hosting())) {
        regionIds.add(layout.getRegionMap().getRegion(streamId).getId());
      }
    }
    return regionIds;
  }

  /** Whether the inputs of a resolved component are exported depends on its region's cut. */
  private void addJoinedAndResolvedComponents(
      Region region, boolean isRegrouped, Set<Integer> streamIds) {
    for (DeployedComponent component : region.components()) {
      Region before = isRegrouped ? previous.findRegion(component.streamId()) : region;
      if (before == null
          || before.getId() != region.getId()
          || component.trust().disputes().firstCutTick() != 0) {
        streamIds.add(component.streamId());
      }
    }
  }

  private void addInputsIfDisputed(int streamId, Layout layout, Set<Integer> streamIds) {
    for (Layout each : List.of(previous, layout)) {
      DeployedComponent component = each.getOverlap().components().get(streamId);
      if (component != null
          && (component.trust().dispute() != null
              || component.trust().disputes().firstCutTick() != 0)) {
        component.revisions().forEach(revision -> streamIds.addAll(revision.inputStreamIds()));
      }
    }
  }

  /** Adds to {@code streamIds} the components that the group starts or ceases to read. */
  private void updateGroup(int groupId, @Nullable GroupPlan group, Set<Integer> streamIds) {
    GroupPlan old = previous.getOverlap().groups().get(groupId);
    gateways.updatePlan(groupId, old, group);
    if (old != null
        && group != null
        && old.gateways().equals(group.gateways())
        && old.hasSameStreams(group)) {
      return;
    }
    workers.updateGroup(groupId, group);
    Set<Integer> subscribedIds = collectSubscribedIds(group);
    gateways.updateSubscriptions(
        groupId, group == null ? List.of() : group.gateways(), subscribedIds);
    streamIds.addAll(subscribedIds);
    streamIds.addAll(collectSubscribedIds(old));
  }

  private static Set<Integer> collectSubscribedIds(@Nullable GroupPlan group) {
    return group == null
        ? Set.of()
        : group.listDifferingRevisions().stream()
            .flatMap(revision -> revision.getSubscribedStreamIds().stream())
            .collect(Collectors.toCollection(TreeSet::new));
  }

  private void updateComponent(int streamId, Layout layout) {
    DeployedComponent component = layout.getOverlap().components().get(streamId);
    if (component == null) {
      workers.removeComponent(streamId);
      gateways.removeComponent(streamId);
      return;
    }
    int regionId = layout.getRegionMap().getRegion(streamId).getId();
    RegionSummary summary = requireNonNull(summariesByRegion.get(regionId));
    boolean isExported =
        gateways.isSubscribed(streamId)
            || fragments.getSteps().isReadByOtherFragment(streamId)
            || hasDisputedConsumer(streamId, layout.getOverlap(), summary.cutTick());
    StreamRoute route = createRoute(component, summary.isPipelined());
    workers.updateComponent(layout, component, regionId, isExported, route);
    gateways.updateComponent(component, route);
  }

  /**
   * A disputed component falls behind its producers, also those in its own fragment, so they must
   * retain their outputs.
   */
  private boolean hasDisputedConsumer(int streamId, Deployment overlap, long regionCutTick) {
    for (int consumerId : fragments.getSteps().getConsumerIds(streamId)) {
      var trust = overlap.getComponent(consumerId).trust();
      if (trust.dispute() instanceof Dispute.Stopped
          || trust.disputes().firstCutTick() > regionCutTick) {
        return true;
      }
    }
    return false;
  }

  private static StreamRoute createRoute(DeployedComponent component, boolean isPipelined) {
    // Until a cut has compared the states, a faulty worker may have corrupted its former pipeline.
    StreamRoute route =
        component
            .hosting()
            .createRoute(isPipelined, component.trust().generation())
            .withLocalCopyVoted(
                !isPipelined
                    && component.trust().wasPipelined()
                    && component.hosting().getHostQuorum() > 1);
    return component.trust().dispute() instanceof Dispute.Fenced fenced
        ? fenced.adaptRoute(route)
        : route;
  }
}

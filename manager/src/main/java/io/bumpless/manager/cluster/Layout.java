package io.bumpless.manager.cluster;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.IdMap;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.RegionMap;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One version of the desired state, with the indexes that the leader needs: the overlap of its
 * transitions, their regions and the saved states. It is immutable.
 */
public final class Layout {
  /** The count of disks that hold each stored state. */
  static final int COPY_COUNT = 2;

  private final DesiredState desired;
  private final Topology topology;
  private final Deployment overlap;
  private final Duration checkpointInterval;
  private final CheckpointSchedules checkpointSchedules;
  private final RegionMap regions;
  private final RegionMap appliedRegions;
  private final SavedStateLayout savedStates;
  private final Map<Long, RehearsalScope> rehearsalsByEpoch = new LinkedHashMap<>();
  private final int requiredCopyCount;

  /** By node, the count of the components that it holds or the groups that it hosts. */
  private final Map<String, Integer> useCountsByNode;

  /** By hosting, the count of the components that have it. Most share one with many others. */
  private final Map<Hosting, Integer> useCountsByHosting;

  private final int disputedCount;
  private final boolean hasUnknownNodes;

  /**
   * Runs off the event loop.
   *
   * @param previous a layout whose unchanged parts are reused; it does not affect the result
   */
  public Layout(
      DesiredState desired,
      Topology topology,
      Duration checkpointInterval,
      @Nullable Layout previous) {
    this.desired = desired;
    this.topology = topology;
    this.checkpointInterval = checkpointInterval;
    RegionMap previousRegions = previous == null ? RegionMap.EMPTY : previous.regions;
    overlap = desired.createOverlap(previousRegions);
    savedStates = new SavedStateLayout(desired, overlap);
    for (Transition transition : desired.transitions()) {
      rehearsalsByEpoch.put(transition.epoch(), new RehearsalScope(transition, desired, overlap));
    }
    requiredCopyCount = Math.min(COPY_COUNT, topology.getNames(NodeRole.WORKER).size());

    regions = previousRegions.updateTo(overlap);
    appliedRegions =
        desired.transitions().isEmpty()
            ? regions
            : (previous == null ? regions : previous.appliedRegions).updateTo(desired.deployment());
    useCountsByNode = new HashMap<>(previous == null ? Map.of() : previous.useCountsByNode);
    Deployment before = previousRegions.getDeployment();
    useCountsByHosting = new HashMap<>(previous == null ? Map.of() : previous.useCountsByHosting);
    countUses(
        useCountsByHosting,
        before.components(),
        overlap.components(),
        component -> List.of(component.hosting()));
    countUses(
        useCountsByNode,
        before.components(),
        overlap.components(),
        component -> component.hosting().getHolders());
    countUses(useCountsByNode, before.groups(), overlap.groups(), GroupPlan::gateways);
    int[] changedIds = IdMap.findChangedIds(before.components(), overlap.components());
    checkpointSchedules =
        (previous == null
                ? CheckpointSchedules.createEmpty(checkpointInterval)
                : previous.checkpointSchedules)
            .updateTo(desired.getTiming(), before, overlap, changedIds);
    disputedCount =
        (previous == null ? 0 : previous.disputedCount)
            + countDisputed(overlap, changedIds)
            - countDisputed(before, changedIds);
    hasUnknownNodes =
        topology.listKnownNodes().stream()
                .map(Topology.Node::name)
                .filter(useCountsByNode::containsKey)
                .count()
            < useCountsByNode.size();
  }

  public static Layout createEmpty(Topology topology) {
    return new Layout(DesiredState.EMPTY, topology, Duration.ZERO, null);
  }

  /** Returns this layout, derived without an earlier one. */
  public Layout deriveAgain() {
    return new Layout(desired, topology, checkpointInterval, null);
  }

  public DesiredState getDesired() {
    return desired;
  }

  /** Returns the deployment with the revisions and hosts of every transition. */
  public Deployment getOverlap() {
    return overlap;
  }

  /** Returns one for each transition, by ascending epoch. */
  public Collection<RehearsalScope> getRehearsalScopes() {
    return rehearsalsByEpoch.values();
  }

  /** Returns null if {@code transition} has got its number after this version. */
  public @Nullable RehearsalScope findRehearsalScope(Transition transition) {
    return rehearsalsByEpoch.get(transition.epoch());
  }

  /** Returns the regions of the overlap. */
  public RegionMap getRegionMap() {
    return regions;
  }

  /** Returns the regions without the transitions. */
  public RegionMap getAppliedRegionMap() {
    return appliedRegions;
  }

  public List<Region> getRegions() {
    return regions.getRegions();
  }

  /** Returns the region of a component or group, or null if there is none with {@code id}. */
  public @Nullable Region findRegion(int id) {
    return regions.findRegion(id);
  }

  @Nullable Region findRegionById(int regionId) {
    Region region = regions.findRegion(regionId);
    return region != null && region.getId() == regionId ? region : null;
  }

  /** Returns true if the log has a dispute for some component. */
  public boolean hasDispute() {
    return disputedCount > 0;
  }

  /** Returns true if the cluster uses a node that this manager's cluster file does not list yet. */
  public boolean hasUnknownNodes() {
    return hasUnknownNodes;
  }

  /** Returns the workers that hold a component and the gateways that host a group. */
  public Set<String> getUsedNodes() {
    return useCountsByNode.keySet();
  }

  /** Returns each hosting of the overlap once. */
  public Set<Hosting> getHostings() {
    return useCountsByHosting.keySet();
  }

  /** Returns true if {@code node} is drained and holds no component, so it may stay down. */
  public boolean isRetired(String node) {
    return desired.drainedNodes().contains(node) && !useCountsByNode.containsKey(node);
  }

  public SavedStateLayout getSavedStates() {
    return savedStates;
  }

  /**
   * Returns the snapshot from which {@code component} replays, or null if that is its initial
   * state.
   */
  public TransferMessage.@Nullable Selector findBaseSnapshot(DeployedComponent component) {
    return overlap.findBaseSnapshot(component, savedStates.findOrigin(component.streamId()));
  }

  /** Returns on how many workers' disks a state must be before anything depends on it. */
  public int getRequiredCopyCount() {
    return requiredCopyCount;
  }

  public CheckpointSchedules getCheckpointSchedules() {
    return checkpointSchedules;
  }

  public WorkerAssignment.CheckpointSchedule getCheckpointSchedule(Region region) {
    return checkpointSchedules.getSchedule(region);
  }

  private static int countDisputed(Deployment deployment, int[] streamIds) {
    return (int)
        Arrays.stream(streamIds)
            .mapToObj(streamId -> deployment.components().get(streamId))
            .filter(component -> component != null && component.trust().dispute() != null)
            .count();
  }

  private static <T, K> void countUses(
      Map<K, Integer> counts,
      SortedMap<Integer, T> before,
      SortedMap<Integer, T> after,
      Function<T, List<K>> getKeys) {
    for (int id : IdMap.findChangedIds(before, after)) {
      List<K> oldKeys = Optional.ofNullable(before.get(id)).map(getKeys).orElse(List.of());
      List<K> newKeys = Optional.ofNullable(after.get(id)).map(getKeys).orElse(List.of());
      if (!oldKeys.equals(newKeys)) {
        newKeys.forEach(key -> counts.merge(key, 1, Integer::sum));
        oldKeys.forEach(
            key -> counts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1));
      }
    }
  }
}

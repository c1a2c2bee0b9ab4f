package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.planning.Modes;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement;
import io.bumpless.model.placement.Repair;
import io.bumpless.model.plan.Replication;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Moves replicas off lost and drained workers, back to their pinned nodes and onto underused
 * workers, and finishes the moves of applied changes. Components with the same hosts move together,
 * and no replica stops before its successors have recovered.
 */
final class RepairPlanner {
  private final Topology topology;
  private final Observation observation;
  private final Set<String> eligibleWorkers;
  private final int eligibleZoneCount;
  private final Map<String, String> zonesByNode = new HashMap<>();

  RepairPlanner(Topology topology, Observation observation, DesiredState desired) {
    this.topology = topology;
    this.observation = observation;
    eligibleWorkers = new LinkedHashSet<>(topology.getNames(NodeRole.WORKER));
    // A worker that is down keeps its replicas until it is lost. One without any stays unused.
    Set<String> usableWorkers = new HashSet<>(observation.workers().keySet());
    desired
        .deployment()
        .components()
        .values()
        .forEach(component -> usableWorkers.addAll(component.hosting().targets()));
    eligibleWorkers.retainAll(usableWorkers);
    eligibleWorkers.removeAll(observation.lostNodes());
    desired.drainedNodes().forEach(eligibleWorkers::remove);
    topology.listKnownNodes().forEach(node -> zonesByNode.put(node.name(), node.zone()));
    eligibleZoneCount = countZones(eligibleWorkers);
  }

  /** Returns the hostings that should change, by stream. */
  Map<Integer, Hosting> planHostings(Layout layout, Set<String> slowNodes, RepairCache repairs) {
    Deployment deployment = layout.getDesired().deployment();
    Map<String, Mode.Task> moves = repairs.planMoves(createRequest(layout, slowNodes));
    Map<Integer, Hosting> hostings = new TreeMap<>();
    for (Region region : layout.getRegions()) {
      Map<List<List<String>>, List<DeployedComponent>> componentsByHosts = new LinkedHashMap<>();
      for (DeployedComponent overlapped : region.components()) {
        DeployedComponent component = deployment.components().get(overlapped.streamId());
        if (component == null) {
          continue;
        }
        Hosting hosting = component.hosting();
        Mode.Task moved = component.isRemoved() ? null : moves.get(component.spec().name());
        List<String> targets =
            component.isRemoved() ? replaceLostHosts(hosting.targets()) : hosting.targets();
        if (moved != null) {
          hostings.put(
              component.streamId(),
              hosting.addTargets(moved.hosts()).withPlannedFinish(moved.plannedFinishUs()));
        } else if (!targets.equals(hosting.targets())) {
          hostings.put(component.streamId(), hosting.addTargets(targets));
        } else if (isMoving(hosting)) {
          componentsByHosts
              .computeIfAbsent(List.of(hosting.hosts(), targets), _ -> new ArrayList<>())
              .add(component);
        } else if (needsSnapshotReplica(hosting)) {
          hostings.put(component.streamId(), addSnapshotReplica(hosting));
        }
      }
      for (List<DeployedComponent> components : componentsByHosts.values()) {
        if (components.stream().allMatch(this::hasRecoveredTargets)
            && !needsFormerVotes(region, components.getFirst())) {
          components.forEach(
              component ->
                  hostings.put(component.streamId(), component.hosting().removeNonTargetHosts()));
        }
      }
    }
    return hostings;
  }

  private Repair.Request createRequest(Layout layout, Set<String> slowNodes) {
    Deployment deployment = layout.getDesired().deployment();
    boolean hasChange = !layout.getOverlap().epochs().equals(deployment.epochs());
    boolean allowsRebalancing =
        !hasChange && observation.workers().keySet().containsAll(eligibleWorkers);
    Set<String> misplacedNames = new HashSet<>();
    for (DeployedComponent component : deployment.listRunningComponents()) {
      allowsRebalancing &=
          !isMoving(component.hosting())
              && component.hosting().targets().stream()
                  .filter(eligibleWorkers::contains)
                  .allMatch(host -> observation.isCaughtUp(host, component.streamId()));
      if (!isPlacementSatisfied(component) && !isRepairedByChange(component, layout)) {
        misplacedNames.add(component.spec().name());
      }
    }
    return new Repair.Request(
        new Placement(topology, eligibleWorkers, slowNodes),
        Modes.createMode(deployment, observation),
        hasChange ? Modes.createMode(layout.getOverlap(), observation) : null,
        misplacedNames,
        allowsRebalancing);
  }

  private boolean isPlacementSatisfied(DeployedComponent component) {
    List<String> targets = component.hosting().targets();
    return targets.size() == component.spec().replicas()
        && eligibleWorkers.containsAll(targets)
        && component.spec().nodes().stream()
            .filter(eligibleWorkers::contains)
            .allMatch(targets::contains)
        && isSpreadOverZones(component);
  }

  /** A removed component needs hosts for replays until the next cut, but adds no steady load. */
  private List<String> replaceLostHosts(List<String> targets) {
    List<String> hosts = new ArrayList<>(targets);
    hosts.replaceAll(
        host ->
            eligibleWorkers.contains(host)
                ? host
                : eligibleWorkers.stream()
                    .filter(worker -> !hosts.contains(worker))
                    .findFirst()
                    .orElse(host));
    return hosts;
  }

  private static boolean isMoving(Hosting hosting) {
    return !hosting.targets().containsAll(hosting.hosts());
  }

  /** A move already replaces a lost host, and a repair would compete for the same sources. */
  private boolean isRepairedByChange(DeployedComponent component, Layout layout) {
    List<String> hosts = component.hosting().hosts();
    List<String> overlapHosts =
        layout
            .getOverlap()
            .components()
            .getOrDefault(component.streamId(), component)
            .hosting()
            .hosts();
    return !hosts.containsAll(overlapHosts)
        && !Collections.disjoint(hosts, observation.lostNodes())
        && overlapHosts.stream().filter(eligibleWorkers::contains).count()
            >= component.spec().replicas();
  }

  private boolean isSpreadOverZones(DeployedComponent component) {
    List<String> hosts = component.hosting().targets();
    return component.spec().nodes().containsAll(hosts)
        || countZones(hosts) >= Math.min(hosts.size(), eligibleZoneCount);
  }

  private int countZones(Collection<String> workers) {
    Set<String> zones = new HashSet<>();
    workers.forEach(worker -> zones.add(zonesByNode.get(worker)));
    return zones.size();
  }

  private boolean hasRecoveredTargets(DeployedComponent component) {
    List<String> targets =
        component.hosting().targets().stream().filter(eligibleWorkers::contains).toList();
    return !targets.isEmpty()
        && !component.hosting().hasUnconfirmedHosts()
        && observation.currentNodes().containsAll(targets)
        && targets.stream().allMatch(target -> observation.canReplaceFormerHost(target, component));
  }

  /**
   * A worker that joins a second pipeline may have corrupted its first one. The former hosts then
   * outvote both, until a cut has compared the states.
   */
  private boolean needsFormerVotes(Region region, DeployedComponent component) {
    Hosting hosting = component.hosting();
    return component.trust().wasPipelined()
        && hosting.targets().size() >= Replication.MIN_VOTING_REPLICA_COUNT
        && eligibleWorkers.containsAll(hosting.hosts())
        && !region.isPipelined();
  }

  private boolean needsSnapshotReplica(Hosting hosting) {
    if (hosting.hosts().size() != 1
        || hosting.snapshotReplicas().stream().anyMatch(eligibleWorkers::contains)) {
      return false;
    }
    List<String> candidates = listSnapshotReplicaCandidates(hosting.hosts().getFirst());
    return !candidates.isEmpty() && Collections.disjoint(hosting.snapshotReplicas(), candidates);
  }

  /**
   * Returns the workers after {@code host}. No cut completes without a snapshot replica, so drained
   * workers count if there are no others.
   */
  private List<String> listSnapshotReplicaCandidates(String host) {
    boolean hasEligiblePeer = eligibleWorkers.stream().anyMatch(worker -> !worker.equals(host));
    List<String> candidates =
        new ArrayList<>(hasEligiblePeer ? eligibleWorkers : observation.workers().keySet());
    Collections.rotate(candidates, -candidates.indexOf(host) - 1);
    candidates.remove(host);
    return candidates;
  }

  /** Takes the next worker after the host, in another zone if there is one. */
  private Hosting addSnapshotReplica(Hosting hosting) {
    String host = hosting.hosts().getFirst();
    List<String> candidates = listSnapshotReplicaCandidates(host);
    List<String> snapshotReplicas = new ArrayList<>(hosting.snapshotReplicas());
    snapshotReplicas.add(
        candidates.stream()
            .filter(worker -> !Objects.equals(zonesByNode.get(worker), zonesByNode.get(host)))
            .findFirst()
            .orElse(candidates.getFirst()));
    return hosting.withSnapshotReplicas(snapshotReplicas);
  }
}

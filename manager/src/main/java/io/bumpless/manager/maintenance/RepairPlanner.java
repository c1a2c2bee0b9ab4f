package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.cluster.Region;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Hosting;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.plan.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Moves replicas off lost and drained workers, back to the workers that the operator named, and
 * finishes the moves of applied changes. It never stops a replica before its successors have caught
 * up.
 */
final class RepairPlanner {
  /** Starting hundreds of replicas at once would make the cycles of a worker late. */
  private static final int MAX_STARTS_PER_WORKER_AND_ROUND = 16;

  private final Map<String, Integer> startCountsByWorker = new HashMap<>();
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
    topology.nodes().forEach(node -> zonesByNode.put(node.name(), node.zone()));
    eligibleZoneCount = countZones(eligibleWorkers);
  }

  /** Returns the hostings that should change, by stream. */
  Map<Integer, Hosting> planHostings(Layout layout) {
    Deployment deployment = layout.getDesired().deployment();
    List<DeployedComponent> components = new ArrayList<>();
    List<Placement.Request> requests = new ArrayList<>();
    if (deployment.components().values().stream().allMatch(this::isSettled)) {
      return Map.of();
    }
    for (Region region : layout.getRegions()) {
      for (DeployedComponent overlapped : region.components()) {
        DeployedComponent component = deployment.components().get(overlapped.streamId());
        if (component != null) {
          components.add(component);
          requests.add(
              new Placement.Request(
                  component.spec(),
                  observation.getStateBytes(component),
                  component.hosting().targets(),
                  region.getName()));
        }
      }
    }
    List<List<String>> targets =
        Placement.chooseHosts(topology, eligibleWorkers, deployment.network().timing(), requests);
    Map<Integer, Hosting> hostings = new TreeMap<>();
    for (int index = 0; index < components.size(); index++) {
      DeployedComponent component = components.get(index);
      Hosting hosting =
          isSettled(component) || isRepairedByChange(component, layout)
              ? component.hosting()
              : planHosting(component, targets.get(index));
      if (!hosting.equals(component.hosting()) && reserveStarts(component.hosting(), hosting)) {
        hostings.put(component.streamId(), hosting);
      }
    }
    return hostings;
  }

  /** Returns false if the new replicas of {@code planned} must wait for a later round. */
  private boolean reserveStarts(Hosting current, Hosting planned) {
    boolean isWithinLimit = true;
    for (String host : planned.hosts()) {
      if (!current.hosts().contains(host)) {
        isWithinLimit &=
            startCountsByWorker.merge(host, 1, Integer::sum) <= MAX_STARTS_PER_WORKER_AND_ROUND;
      }
    }
    return isWithinLimit;
  }

  private boolean isSettled(DeployedComponent component) {
    List<String> hosts = component.hosting().hosts();
    return hosts.size() == component.spec().replicas()
        && eligibleWorkers.containsAll(hosts)
        && (hosts.containsAll(component.spec().nodes())
            || component.spec().nodes().stream()
                .filter(eligibleWorkers::contains)
                .allMatch(hosts::contains))
        && isSpreadOverZones(component)
        && !needsArchive(component.hosting());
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
    List<String> hosts = component.hosting().hosts();
    return component.spec().nodes().containsAll(hosts)
        || countZones(hosts) >= Math.min(hosts.size(), eligibleZoneCount);
  }

  private int countZones(Collection<String> workers) {
    Set<String> zones = new HashSet<>();
    workers.forEach(worker -> zones.add(zonesByNode.get(worker)));
    return zones.size();
  }

  private Hosting planHosting(DeployedComponent component, List<String> targets) {
    Hosting hosting = component.hosting().addTargets(targets);
    List<String> usableTargets = targets.stream().filter(eligibleWorkers::contains).toList();
    if (!usableTargets.isEmpty()
        && usableTargets.stream().allMatch(target -> isRunning(component, target))) {
      hosting = hosting.dropSurplusHosts();
    }
    return needsArchive(hosting) ? addArchive(hosting) : hosting;
  }

  private boolean isRunning(DeployedComponent component, String worker) {
    return component.hosting().hosts().contains(worker)
        && observation.currentNodes().contains(worker)
        && observation.isCaughtUp(worker, component.streamId());
  }

  private boolean needsArchive(Hosting hosting) {
    return hosting.hosts().size() == 1
        && eligibleWorkers.size() > 1
        && hosting.archives().stream().noneMatch(eligibleWorkers::contains);
  }

  /** Takes the next worker after the host, in another zone if there is one. */
  private Hosting addArchive(Hosting hosting) {
    String host = hosting.hosts().getFirst();
    List<String> candidates = new ArrayList<>(eligibleWorkers);
    Collections.rotate(candidates, -candidates.indexOf(host) - 1);
    List<String> archives = new ArrayList<>(hosting.archives());
    archives.add(
        candidates.stream()
            .filter(worker -> !Objects.equals(zonesByNode.get(worker), zonesByNode.get(host)))
            .findFirst()
            .orElse(candidates.getFirst()));
    return hosting.withArchives(archives);
  }
}

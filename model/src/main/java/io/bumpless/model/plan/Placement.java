package io.bumpless.model.plan;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.CostModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the workers of each component's replicas, for a change or a repair.
 *
 * <p>In order of preference: the workers that the operator named; the current ones, so that little
 * moves; those of the region's previous component, so that its stages need no network hop; and the
 * least loaded ones. Each new replica goes to a zone that the component does not use yet, if there
 * is one, and so does a current replica that shares its zone.
 */
public final class Placement {

  /** A region stays together until its workers have this multiple of the mean load. */
  private static final double MAX_IMBALANCE = 1.25;

  /** A load below this fraction of the period is never a reason to split a region. */
  private static final double NEGLIGIBLE_UTILIZATION = 0.1;

  /** A component to place. {@code currentHosts} is empty for a new one. */
  public record Request(
      ComponentSpec spec, long stateBytes, List<String> currentHosts, String regionKey) {}

  private static final class WorkerLoad {
    final Topology.Node node;
    long stepUs;
    long stateBytes;

    WorkerLoad(Topology.Node node) {
      this.node = node;
    }

    boolean hasMemoryFor(Request request) {
      return CostModel.getPeakBytes(stateBytes + request.stateBytes()) <= node.memoryBytes();
    }
  }

  private final Map<String, WorkerLoad> eligibleWorkers = new LinkedHashMap<>();
  private final double maxAffinityLoadUs;
  private final long zoneCount;

  private Placement(
      Topology topology, Set<String> eligibleNames, Timing timing, List<Request> requests) {
    for (Topology.Node node : topology.nodes()) {
      if (node.role() == NodeRole.WORKER && eligibleNames.contains(node.name())) {
        eligibleWorkers.put(node.name(), new WorkerLoad(node));
      }
    }
    zoneCount =
        eligibleWorkers.values().stream().map(worker -> worker.node.zone()).distinct().count();
    double totalUs =
        requests.stream()
            .mapToLong(request -> getStepUs(request) * request.spec().replicas())
            .sum();
    maxAffinityLoadUs =
        Math.max(
            MAX_IMBALANCE * totalUs / eligibleWorkers.size(),
            NEGLIGIBLE_UTILIZATION * 1e6 / timing.rateHz());
  }

  /**
   * Returns the hosts of each request. Where too few workers are eligible, a component keeps
   * ineligible ones, or else has fewer replicas.
   */
  public static List<List<String>> chooseHosts(
      Topology topology, Set<String> eligibleNames, Timing timing, List<Request> requests) {
    Placement placement = new Placement(topology, eligibleNames, timing, requests);
    List<List<String>> hostLists = requests.stream().map(placement::retainHosts).toList();
    Map<String, List<String>> hostsByRegion = new HashMap<>();
    for (int index = 0; index < requests.size(); index++) {
      if (!hostLists.get(index).isEmpty()) {
        hostsByRegion.putIfAbsent(requests.get(index).regionKey(), hostLists.get(index));
      }
    }
    for (int index = 0; index < requests.size(); index++) {
      Request request = requests.get(index);
      List<String> regionHosts = hostsByRegion.getOrDefault(request.regionKey(), List.of());
      placement.addHosts(request, hostLists.get(index), regionHosts);
      hostsByRegion.put(request.regionKey(), hostLists.get(index));
    }
    return hostLists;
  }

  private List<String> retainHosts(Request request) {
    List<String> hosts = new ArrayList<>();
    for (String name : getPreferredHosts(request)) {
      WorkerLoad worker = eligibleWorkers.get(name);
      if (worker != null && hosts.size() < request.spec().replicas()) {
        assign(request, hosts, worker);
      }
    }
    return hosts;
  }

  private void addHosts(Request request, List<String> hosts, List<String> regionHosts) {
    while (hosts.size() < Math.min(request.spec().replicas(), eligibleWorkers.size())) {
      assign(request, hosts, findBestWorker(request, hosts, regionHosts));
    }
    spreadOverZones(request, hosts, regionHosts);
    if (hosts.size() < request.spec().replicas()) {
      getPreferredHosts(request).stream()
          .filter(name -> !eligibleWorkers.containsKey(name))
          .limit(request.spec().replicas() - hosts.size())
          .forEach(hosts::add);
    }
  }

  /** Moves replicas that share a zone, as after the outage of another zone, to unused zones. */
  private void spreadOverZones(Request request, List<String> hosts, List<String> regionHosts) {
    for (int index = hosts.size() - 1; index > 0; index--) {
      List<String> usedZones = getZones(hosts);
      if (usedZones.indexOf(usedZones.get(index)) == index
          || Set.copyOf(usedZones).size() >= zoneCount
          || request.spec().nodes().contains(hosts.get(index))) {
        continue;
      }
      WorkerLoad best = findBestWorker(request, hosts, regionHosts);
      if (best.hasMemoryFor(request) && !usedZones.contains(best.node.zone())) {
        WorkerLoad previous = requireNonNull(eligibleWorkers.get(hosts.remove(index)));
        previous.stepUs -= getStepUs(request);
        previous.stateBytes -= request.stateBytes();
        assign(request, hosts, best);
      }
    }
  }

  private WorkerLoad findBestWorker(Request request, List<String> hosts, List<String> regionHosts) {
    List<String> usedZones = getZones(hosts);
    WorkerLoad best = null;
    int bestPenalty = Integer.MAX_VALUE;
    for (WorkerLoad worker : eligibleWorkers.values()) {
      boolean hasAffinity =
          regionHosts.contains(worker.node.name())
              && worker.stepUs + getStepUs(request) <= maxAffinityLoadUs;
      int penalty =
          (hosts.contains(worker.node.name()) ? 8 : 0)
              + (worker.hasMemoryFor(request) ? 0 : 4)
              + (usedZones.contains(worker.node.zone()) ? 2 : 0)
              + (hasAffinity ? 0 : 1);
      if (best == null
          || penalty < bestPenalty
          || (penalty == bestPenalty && worker.stepUs < best.stepUs)) {
        best = worker;
        bestPenalty = penalty;
      }
    }
    return requireNonNull(best);
  }

  private List<String> getZones(List<String> hosts) {
    List<String> zones = new ArrayList<>(hosts.size());
    for (String host : hosts) {
      zones.add(requireNonNull(eligibleWorkers.get(host)).node.zone());
    }
    return zones;
  }

  private static void assign(Request request, List<String> hosts, WorkerLoad worker) {
    hosts.add(worker.node.name());
    worker.stepUs += getStepUs(request);
    worker.stateBytes += request.stateBytes();
  }

  private static Set<String> getPreferredHosts(Request request) {
    Set<String> preferred = new LinkedHashSet<>(request.spec().nodes());
    preferred.addAll(request.currentHosts());
    return preferred;
  }

  private static long getStepUs(Request request) {
    return CostModel.getStepUs(request.spec());
  }
}

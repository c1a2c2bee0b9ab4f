package io.bumpless.model.placement;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.WorkerPool.Demand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Revises the hosts of components that have the same hosts, {@code nodes} and replica count, so
 * that they stay together. A host that remains keeps its replica index.
 */
final class HostRevision {

  /** What decides the hosts of a component. */
  record Request(List<String> currentHosts, List<String> pinnedNodes, int replicaCount) {
    static Request of(Mode.Task task) {
      return new Request(task.hosts(), task.spec().nodes(), task.spec().replicas());
    }
  }

  private record Candidate(String worker, int index) {}

  private final WorkerPool pool;
  private final Pipelines pipelines;
  private final Request request;
  private final Demand demand;
  private final SortedMap<Integer, String> hostsByIndex = new TreeMap<>();

  private HostRevision(WorkerPool pool, Pipelines pipelines, Request request, Demand demand) {
    this.pool = pool;
    this.pipelines = pipelines;
    this.request = request;
    this.demand = demand;
  }

  /**
   * Prefers pinned nodes, then current hosts, then other workers. Where too few are eligible, the
   * result keeps ineligible ones, or else has fewer hosts than replicas.
   */
  static List<String> reviseHosts(
      WorkerPool pool, Pipelines pipelines, Request request, Demand demand) {
    HostRevision revision = new HostRevision(pool, pipelines, request, demand);
    Set<String> eligible = pool.getEligibleWorkers();
    revision.addWorkers(request.pinnedNodes().stream().filter(eligible::contains).toList());
    revision.retainHosts(eligible);
    revision.assignRemainingIndexes();
    revision.spreadOverZones();
    revision.addWorkers(request.pinnedNodes());
    revision.addWorkers(request.currentHosts());
    List<String> hosts = List.copyOf(revision.hostsByIndex.values());
    pipelines.addHosts(hosts);
    return hosts;
  }

  /** Gives unassigned indexes to {@code workers}: their current ones, or else the best matches. */
  private void addWorkers(List<String> workers) {
    retainHosts(workers);
    List<Candidate> candidates = new ArrayList<>();
    for (int index : listUnassignedIndexes()) {
      workers.forEach(worker -> candidates.add(new Candidate(worker, index)));
    }
    candidates.sort(
        Comparator.<Candidate>comparingInt(
                candidate -> pipelines.rateMismatch(candidate.worker(), candidate.index()))
            .thenComparing(candidate -> !pipelines.containsWorker(candidate.worker())));
    candidates.forEach(candidate -> addHost(candidate.worker(), candidate.index()));
  }

  private void retainHosts(Collection<String> workers) {
    List<String> current = request.currentHosts();
    for (int index : listUnassignedIndexes()) {
      if (index < current.size() && workers.contains(current.get(index))) {
        addHost(current.get(index), index);
      }
    }
  }

  private void assignRemainingIndexes() {
    for (int index : listUnassignedIndexes()) {
      chooseHost(index).ifPresent(worker -> addHost(worker, index));
    }
  }

  /** Moves replicas that share a zone, as after the outage of another zone, to unused zones. */
  private void spreadOverZones() {
    for (int index : List.copyOf(hostsByIndex.keySet()).reversed()) {
      String host = requireNonNull(hostsByIndex.get(index));
      List<String> zones = hostsByIndex.values().stream().map(pool::getZone).toList();
      if (Collections.frequency(zones, pool.getZone(host)) > 1
          && !request.pinnedNodes().contains(host)) {
        chooseHost(index)
            .filter(
                worker ->
                    !zones.contains(pool.getZone(worker)) && pool.hasMemoryFor(worker, demand))
            .ifPresent(worker -> hostsByIndex.put(index, worker));
      }
    }
  }

  private Optional<String> chooseHost(int index) {
    return pipelines.chooseHost(index, hostsByIndex.values(), demand, Set.of());
  }

  private void addHost(String worker, int index) {
    if (!hostsByIndex.containsValue(worker)) {
      hostsByIndex.putIfAbsent(index, worker);
    }
  }

  private int[] listUnassignedIndexes() {
    return IntStream.range(0, request.replicaCount())
        .filter(index -> !hostsByIndex.containsKey(index))
        .toArray();
  }
}

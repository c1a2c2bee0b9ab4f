package io.bumpless.model.placement;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** The workers that may take replicas, and what is placed on them. */
final class WorkerPool {

  /** The stepping time per tick and the state of some replicas. */
  record Demand(long loadUs, long stateBytes) {
    static final Demand NONE = new Demand(0, 0);

    static Demand of(Mode.Task task) {
      return new Demand(CostModel.getStepUs(task.wcetUs()), task.stateBytes());
    }

    static Demand sumTasks(Collection<Mode.Task> tasks) {
      return tasks.stream().map(Demand::of).reduce(NONE, Demand::plus);
    }

    Demand plus(Demand other) {
      return new Demand(loadUs + other.loadUs, stateBytes + other.stateBytes);
    }

    Demand negate() {
      return new Demand(-loadUs, -stateBytes);
    }
  }

  private record WorkerKind(String zone, long memoryBytes) {}

  private final Map<String, Topology.Node> nodes = new HashMap<>();
  private final Set<String> eligibleWorkers = new LinkedHashSet<>();
  private final Set<String> eligibleZones = new HashSet<>();
  private final Map<String, Demand> demands = new HashMap<>();
  private final long maxLoadUs;
  private final boolean hasLinks;

  WorkerPool(Placement placement, Mode mode) {
    Topology topology = placement.topology();
    topology.listKnownNodes().forEach(node -> nodes.put(node.name(), node));
    hasLinks = !topology.links().isEmpty();
    maxLoadUs = CostModel.getMaxLoadUs(mode.timing());
    mode.tasks().forEach(task -> moveDemand(Demand.of(task), List.of(), task.hosts()));
    List<String> workers = new ArrayList<>(topology.getNames(NodeRole.WORKER));
    workers.removeIf(worker -> !placement.eligibleWorkers().contains(worker));
    if (!placement.slowWorkers().isEmpty()) {
      postponeSlowWorkers(workers, placement.slowWorkers(), mode);
    }
    eligibleWorkers.addAll(workers);
    eligibleWorkers.forEach(worker -> eligibleZones.add(getZone(worker)));
  }

  /**
   * Exchanges the positions of workers that placement cannot tell apart: those without load or pins
   * that have the same zone and memory. Its result thus differs only in their names.
   */
  private void postponeSlowWorkers(List<String> workers, Set<String> slowWorkers, Mode mode) {
    Set<String> fixedWorkers = new HashSet<>(demands.keySet());
    mode.tasks().forEach(task -> fixedWorkers.addAll(task.spec().nodes()));
    Map<WorkerKind, Queue<String>> queuesByKind = new HashMap<>();
    workers.stream()
        .filter(worker -> !fixedWorkers.contains(worker))
        .sorted(Comparator.comparing(slowWorkers::contains))
        .forEach(
            worker ->
                queuesByKind.computeIfAbsent(getKind(worker), _ -> new ArrayDeque<>()).add(worker));
    workers.replaceAll(
        worker ->
            fixedWorkers.contains(worker)
                ? worker
                : requireNonNull(queuesByKind.get(getKind(worker))).remove());
  }

  private WorkerKind getKind(String worker) {
    Topology.Node node = requireNonNull(nodes.get(worker), worker);
    return new WorkerKind(node.zone(), node.memoryBytes());
  }

  /** Returns the eligible workers in the order that breaks all ties. */
  Set<String> getEligibleWorkers() {
    return eligibleWorkers;
  }

  Set<String> getEligibleZones() {
    return eligibleZones;
  }

  boolean hasLinks() {
    return hasLinks;
  }

  String getZone(String worker) {
    return requireNonNull(nodes.get(worker), worker).zone();
  }

  long getLoadUs(String worker) {
    return demands.getOrDefault(worker, Demand.NONE).loadUs();
  }

  /** Returns how much more state {@code worker} has memory for. */
  long getFreeBytes(String worker) {
    return CostModel.getMaxStateBytes(requireNonNull(nodes.get(worker), worker).memoryBytes())
        - demands.getOrDefault(worker, Demand.NONE).stateBytes();
  }

  boolean hasMemoryFor(String worker, Demand demand) {
    return demand.stateBytes() <= getFreeBytes(worker);
  }

  boolean hasTimeFor(String worker, Demand demand) {
    return getLoadUs(worker) + demand.loadUs() <= maxLoadUs;
  }

  void moveDemand(Demand demand, List<String> oldHosts, List<String> newHosts) {
    oldHosts.forEach(host -> demands.merge(host, demand.negate(), Demand::plus));
    newHosts.forEach(host -> demands.merge(host, demand, Demand::plus));
  }
}

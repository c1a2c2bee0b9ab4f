package io.bumpless.model.placement;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  private final Map<String, Topology.Node> nodes = new HashMap<>();
  private final Set<String> eligibleWorkers = new LinkedHashSet<>();
  private final Set<String> eligibleZones = new HashSet<>();
  private final Map<String, Demand> demands = new HashMap<>();
  private final long maxLoadUs;

  WorkerPool(Topology topology, Set<String> eligibleNames, Mode mode) {
    topology.nodes().forEach(node -> nodes.put(node.name(), node));
    topology.getNames(NodeRole.WORKER).stream()
        .filter(eligibleNames::contains)
        .forEach(eligibleWorkers::add);
    eligibleWorkers.forEach(worker -> eligibleZones.add(getZone(worker)));
    maxLoadUs = CostModel.getMaxLoadUs(mode.timing());
    mode.tasks().forEach(task -> moveDemand(Demand.of(task), List.of(), task.hosts()));
  }

  /** Returns the eligible workers in the order of the topology, which breaks all ties. */
  Set<String> getEligibleWorkers() {
    return eligibleWorkers;
  }

  Set<String> getEligibleZones() {
    return eligibleZones;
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

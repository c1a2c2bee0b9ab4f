package io.bumpless.simulator;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.runtime.simulation.StallGenerator;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What delays a cluster all the time, without any node failing.
 *
 * @param stallScale 0 if nodes never stall; at 1, the median node is stopped for 12% of the time
 * @param packetLossProbability the share of packets that TCP must retransmit
 * @param hasSlowWorkers whether the cluster has spare workers, and {@link SlowWorkers}
 */
record Disturbance(
    double stallScale,
    double packetLossProbability,
    Set<NodeRole> stalledRoles,
    boolean hasSlowWorkers) {
  static final Disturbance NONE = new Disturbance(0, 0);
  static final Disturbance SLOW_WORKERS = new Disturbance(0, 0, Set.of(), true);

  /** A component may have one replica, on a worker that is stopped for most of the time. */
  private static final double MAX_MISSED_PERCENT = 5;

  Disturbance(double stallScale, double packetLossProbability, Set<NodeRole> stalledRoles) {
    this(stallScale, packetLossProbability, stalledRoles, false);
  }

  Disturbance(double stallScale, double packetLossProbability) {
    this(stallScale, packetLossProbability, EnumSet.of(NodeRole.GATEWAY, NodeRole.WORKER));
  }

  /** Returns true if it can delay a cycle beyond its deadline. */
  boolean mayCostCycles() {
    return stallScale > 0 || packetLossProbability > 0;
  }

  /** Returns the share of cycles that it may cost while no fault costs any. */
  double getMaxMissedPercent() {
    return mayCostCycles() ? MAX_MISSED_PERCENT : 0;
  }

  /** Returns the action that ends the disturbance. */
  Runnable startOn(Simulation simulation, Topology topology) {
    List<Runnable> stopActions = new ArrayList<>();
    for (Topology.Node node : topology.nodes()) {
      if (stallScale > 0 && stalledRoles.contains(node.role())) {
        stopActions.add(
            StallGenerator.startStalls(simulation, simulation.getNode(node.name()), stallScale));
      }
    }
    if (hasSlowWorkers) {
      stopActions.add(SlowWorkers.startStalls(simulation, topology.getNames(NodeRole.WORKER)));
    }
    simulation.getNetwork().setPacketLossProbability(packetLossProbability);
    stopActions.add(() -> simulation.getNetwork().setPacketLossProbability(0));
    return () -> stopActions.forEach(Runnable::run);
  }
}

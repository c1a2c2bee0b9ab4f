package io.bumpless.simulator;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.runtime.simulation.StallGenerator;
import java.util.ArrayList;
import java.util.List;

/**
 * What delays a cluster all the time, without any node failing.
 *
 * @param stallScale 0 if nodes never stall; at 1, the median gateway or worker is stopped for 12%
 *     of the time
 * @param packetLossProbability the share of packets that TCP must retransmit
 */
record Disturbance(double stallScale, double packetLossProbability) {
  static final Disturbance NONE = new Disturbance(0, 0);

  /** Returns the action that ends the disturbance. */
  Runnable startOn(Simulation simulation, Topology topology) {
    List<Runnable> stopActions = new ArrayList<>();
    for (Topology.Node node : topology.nodes()) {
      if (stallScale > 0 && node.role() != NodeRole.MANAGER) {
        stopActions.add(
            StallGenerator.startStalls(simulation, simulation.getNode(node.name()), stallScale));
      }
    }
    simulation.getNetwork().setPacketLossProbability(packetLossProbability);
    stopActions.add(() -> simulation.getNetwork().setPacketLossProbability(0));
    return () -> stopActions.forEach(Runnable::run);
  }
}

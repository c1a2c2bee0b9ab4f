package io.bumpless.runtime.trace;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Looks up the role and zone of a node, and the declared delays, which count against no node. */
public final class TopologyIndex {
  private final Set<String> gateways;
  private final Map<String, String> zonesByNode = new HashMap<>();
  private final Map<List<String>, Long> delaysUs = new HashMap<>();

  public TopologyIndex(Topology topology) {
    gateways = Set.copyOf(topology.getNames(NodeRole.GATEWAY));
    topology.nodes().forEach(node -> zonesByNode.put(node.name(), node.zone()));
    for (Topology.Link link : topology.links()) {
      delaysUs.put(List.of(link.firstZone(), link.secondZone()), link.delayUs());
      delaysUs.put(List.of(link.secondZone(), link.firstZone()), link.delayUs());
    }
  }

  /** Returns an empty string for a name that is no node's. */
  public String getZone(String node) {
    return zonesByNode.getOrDefault(node, "");
  }

  public boolean isGateway(String node) {
    return gateways.contains(node);
  }

  public long getDelayUs(String sender, String receiver) {
    return delaysUs.getOrDefault(List.of(getZone(sender), getZone(receiver)), 0L);
  }
}

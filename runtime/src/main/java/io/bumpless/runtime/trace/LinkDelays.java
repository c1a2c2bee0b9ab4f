package io.bumpless.runtime.trace;

import io.bumpless.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The declared one-way delays between nodes, for which no node is to blame. */
public final class LinkDelays {
  private final Map<String, String> zonesByNode = new HashMap<>();
  private final Map<List<String>, Long> delaysUs = new HashMap<>();

  public LinkDelays(Topology topology) {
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

  public long getDelayUs(String sender, String receiver) {
    return delaysUs.getOrDefault(List.of(getZone(sender), getZone(receiver)), 0L);
  }
}

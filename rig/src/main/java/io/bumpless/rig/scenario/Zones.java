package io.bumpless.rig.scenario;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * The zones of a scenario's cluster, and the delays between them.
 *
 * @param names empty if each node is its own zone
 */
public record Zones(List<String> names, List<Topology.Link> links) {
  public static final Zones NONE = new Zones(List.of(), List.of());

  /**
   * Returns {@code cluster} with these links, and node i of each role in zone i modulo the zone
   * count.
   */
  public Cluster applyTo(Cluster cluster) {
    if (names.isEmpty()) {
      return cluster;
    }
    List<Member> members = new ArrayList<>();
    for (Member node : cluster.members()) {
      String zone = getZone(node.name(), cluster.getMembers(node.role()).indexOf(node));
      members.add(
          new Member(
              node.name(),
              node.role(),
              zone,
              node.memoryBytes(),
              node.host(),
              node.port(),
              node.raftPort(),
              node.httpPort()));
    }
    return new Cluster(members, links);
  }

  /** Returns the nodes of {@code size} in the zones that {@link #applyTo} gives them. */
  public Topology createTopology(ClusterSize size) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (NodeRole role : NodeRole.values()) {
      List<String> nodeNames = size.getNames(role);
      for (int index = 0; index < nodeNames.size(); index++) {
        nodes.add(
            new Topology.Node(nodeNames.get(index), role, getZone(nodeNames.get(index), index), 0));
      }
    }
    return new Topology(nodes, links);
  }

  private String getZone(String node, int indexInRole) {
    return names.isEmpty() ? node : names.get(indexInRole % names.size());
  }

  /** Returns the one-way delay between two nodes of a cluster from {@link #applyTo}. */
  public long getDelayUs(Member first, Member second) {
    List<String> zones = List.of(first.zone(), second.zone());
    return links.stream()
        .filter(
            link ->
                zones.equals(List.of(link.firstZone(), link.secondZone()))
                    || zones.equals(List.of(link.secondZone(), link.firstZone())))
        .mapToLong(Topology.Link::delayUs)
        .findFirst()
        .orElse(0);
  }
}

package io.bumpless.model;

import java.util.List;

/** The machines of a cluster, and the declared one-way delays between their zones. */
public record Topology(List<Node> nodes, List<Link> links) {

  /**
   * One process of the cluster.
   *
   * @param zone the failure domain; replicas are spread over zones
   * @param memoryBytes memory available for component state
   */
  public record Node(String name, NodeRole role, String zone, long memoryBytes) {}

  /** The one-way delay between two zones, in both directions. An undeclared link has no delay. */
  public record Link(String firstZone, String secondZone, long delayUs) {}

  /** Returns the names of the nodes that have {@code role}, in declaration order. */
  public List<String> getNames(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).map(Node::name).toList();
  }
}

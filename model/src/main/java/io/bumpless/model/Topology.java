package io.bumpless.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * The machines of a cluster, and the declared one-way delays between their zones.
 *
 * @param removedNodes former nodes, which never return, but may still be listed as hosts
 */
public record Topology(List<Node> nodes, List<Link> links, List<Node> removedNodes) {
  public Topology(List<Node> nodes, List<Link> links) {
    this(nodes, links, List.of());
  }

  /**
   * One process of the cluster.
   *
   * @param zone the failure domain; replicas are spread over zones
   * @param memoryBytes memory available for component state
   * @param revision the revision of the cluster file that added or last replaced the node
   */
  public record Node(String name, NodeRole role, String zone, long memoryBytes, long revision) {
    /** Creates a node of the initial cluster file. */
    public Node(String name, NodeRole role, String zone, long memoryBytes) {
      this(name, role, zone, memoryBytes, 0);
    }
  }

  /** The one-way delay between two zones, in both directions. An undeclared link has no delay. */
  public record Link(String firstZone, String secondZone, long delayUs) {}

  /** Returns every node that a deployment can name. */
  public List<Node> listKnownNodes() {
    return Stream.concat(nodes.stream(), removedNodes.stream()).toList();
  }

  /** Returns the names of the nodes that have {@code role}, in declaration order. */
  public List<String> getNames(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).map(Node::name).toList();
  }
}

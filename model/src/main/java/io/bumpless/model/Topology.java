package io.bumpless.model;

import java.util.List;

/** The machines of a cluster, and the declared one-way delays between their zones. */
public record Topology(List<Node> nodes, List<Link> links) {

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

  /** Returns the names of the nodes that have {@code role}, in declaration order. */
  public List<String> getNames(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).map(Node::name).toList();
  }

  /** Returns the revision of the cluster file. */
  public long getRevision() {
    return nodes.stream().mapToLong(Node::revision).max().orElse(0);
  }
}

package io.bumpless.runtime.cluster;

import io.bumpless.model.NodeRole;

/**
 * One node of a {@link Cluster}.
 *
 * @param memoryBytes memory available for component state
 * @param host the name or address that peers connect to, and on which the node listens
 * @param port for other nodes and substation clients
 * @param raftPort like {@code httpPort}, 0 unless the node is a manager
 */
public record Member(
    String name,
    NodeRole role,
    String zone,
    long memoryBytes,
    String host,
    int port,
    int raftPort,
    int httpPort) {

  public Member {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
      throw new IllegalArgumentException(
          "node name '" + name + "' is not 1 to 63 letters, digits, '.', '_' or '-'");
    }
  }
}

package io.bumpless.runtime.cluster;

import io.bumpless.model.NodeRole;
import java.math.BigInteger;
import java.util.List;

/**
 * One node of a {@link Cluster}.
 *
 * @param memoryBytes memory available for component state
 * @param host the name or address that peers connect to, and on which the node listens
 * @param port for other nodes and substation clients
 * @param raftPort like {@code httpPort}, 0 unless the node is a manager
 * @param revision the revision of the cluster file that added, last replaced or removed the node
 * @param revokedSerials the certificates of the machines that this one replaces. They are in the
 *     cluster file, so that no process accepts both the old machine and the new one.
 */
public record Member(
    String name,
    NodeRole role,
    String zone,
    long memoryBytes,
    String host,
    int port,
    int raftPort,
    int httpPort,
    long revision,
    List<BigInteger> revokedSerials) {

  public static final String NAME_PATTERN = "[A-Za-z0-9][A-Za-z0-9._-]{0,62}";

  public static final String ZONE_PATTERN = "[\\p{L}\\p{M}\\p{N}._-]{1,63}";

  public Member {
    revokedSerials = List.copyOf(revokedSerials);
    if (!name.matches(NAME_PATTERN)) {
      throw new IllegalArgumentException(
          "node name '" + name + "' is not 1 to 63 letters, digits, '.', '_' or '-'");
    }
  }

  /** Creates a node of the initial cluster file. */
  public Member(
      String name,
      NodeRole role,
      String zone,
      long memoryBytes,
      String host,
      int port,
      int raftPort,
      int httpPort) {
    this(name, role, zone, memoryBytes, host, port, raftPort, httpPort, 0, List.of());
  }

  Member withRevision(long newRevision) {
    return new Member(
        name, role, zone, memoryBytes, host, port, raftPort, httpPort, newRevision, revokedSerials);
  }

  /** Returns the ports on which the node listens. */
  public List<Integer> getPorts() {
    return role == NodeRole.MANAGER ? List.of(port, raftPort, httpPort) : List.of(port);
  }

  /** Returns the URL of a manager's status page and HTTP API. */
  public String formatHttpUrl() {
    return "https://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + httpPort;
  }
}

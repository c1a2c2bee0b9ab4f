package io.bumpless.node.raft;

import io.bumpless.protocol.ManagerPeerMessage.BrokenLinks;
import io.bumpless.runtime.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the leader which managers each follower cannot reach on their node port or Raft port. Raft
 * uses those links only in an election.
 */
final class ManagerLinks {
  private final Transport transport;
  private final PeerProber prober;
  private final List<String> peers;
  private final Map<String, List<String>> unreachableByFollower = new ConcurrentHashMap<>();

  ManagerLinks(Transport transport, PeerProber prober, List<String> peers) {
    this.prober = prober;
    this.transport = transport;
    this.peers = peers;
  }

  /** Call it periodically. It also probes without a leader, to have its connections open. */
  void sendReport(@Nullable String leader) {
    List<String> unreachable =
        peers.stream()
            .filter(peer -> !transport.probeNode(peer) || prober.isUnreachable(peer))
            .toList();
    if (leader != null && peers.contains(leader)) {
      unreachableByFollower.clear();
      transport.send(leader, new BrokenLinks(unreachable));
    }
  }

  void handleReport(String follower, BrokenLinks report) {
    unreachableByFollower.put(follower, report.managers());
  }

  Map<String, List<String>> getUnreachableByFollower() {
    return Map.copyOf(unreachableByFollower);
  }
}

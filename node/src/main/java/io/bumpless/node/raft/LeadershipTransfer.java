package io.bumpless.node.raft;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.ManagerPeerMessage.QueryReachability;
import io.bumpless.protocol.ManagerPeerMessage.Reachability;
import io.bumpless.runtime.Transport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Moves the leadership from a manager whose disk hangs, or that cannot reach several gateways or
 * most workers, to one without that fault. Raft alone considers only the heartbeats between
 * managers.
 */
final class LeadershipTransfer {
  static final long ROUND_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Longer than managers take to notice that a node has stopped or started. */
  private static final int REQUIRED_ROUND_COUNT = 5;

  /** A leader polls every node in each round, and the node answers on a connection of its own. */
  private static final int MAX_SILENT_ROUND_COUNT = 3;

  /**
   * A former leader polls no node, so it assumes after this many rounds that they reach it again.
   */
  private static final int SILENCE_EXPIRY_ROUND_COUNT = 60;

  private static final List<NodeRole> ROLES = List.of(NodeRole.GATEWAY, NodeRole.WORKER);

  private final Transport transport;
  private final List<String> peers;
  private final Consumer<String> onTransfer;

  /** The peers that have been better connected than this leader in the current round. */
  private final Set<String> candidates = new TreeSet<>();

  private final Map<String, Integer> consecutiveRoundCounts = new TreeMap<>();

  /** By node, the rounds as leader since its last message in which it accepted a connection. */
  private final Map<String, Integer> silentRoundCounts = new TreeMap<>();

  private long round;
  private long lastLeaderRound;
  private boolean isLogStalled;

  LeadershipTransfer(Transport transport, List<String> peers, Consumer<String> onTransfer) {
    this.transport = transport;
    this.peers = peers;
    this.onTransfer = onTransfer;
  }

  /**
   * Call it every {@link #ROUND_INTERVAL_NS}. {@code isLogStalled} is true if a write has been
   * pending since the last call.
   */
  void startRound(boolean isLeader, boolean isLogStalled) {
    this.isLogStalled = isLogStalled;
    round++;
    consecutiveRoundCounts.keySet().retainAll(candidates);
    candidates.clear();
    if (isLeader) {
      lastLeaderRound = round;
      countSilentRound();
    } else if (round - lastLeaderRound > SILENCE_EXPIRY_ROUND_COUNT) {
      silentRoundCounts.clear();
    }
    if (isLeader && (countReachableRoles() < ROLES.size() || isGroupMajorityAtRisk())) {
      peers.forEach(peer -> transport.send(peer, new QueryReachability(round)));
    }
  }

  void recordMessage(String sender) {
    silentRoundCounts.remove(sender);
  }

  void handleQuery(String leader, QueryReachability query) {
    transport.send(
        leader,
        new Reachability(
            query.round(),
            countReachableRoles(),
            countUnreachableGateways(),
            transport.getClusterRevision()));
  }

  void handleReply(String peer, Reachability reply) {
    if (reply.round() == round
        && isBetterConnected(reply)
        && candidates.add(peer)
        && consecutiveRoundCounts.merge(peer, 1, Integer::sum) >= REQUIRED_ROUND_COUNT) {
      consecutiveRoundCounts.clear();
      onTransfer.accept(peer);
    }
  }

  private boolean isBetterConnected(Reachability peer) {
    // A peer with an older cluster file does not count the nodes that were added since.
    if (!isLogStalled && peer.clusterRevision() < transport.getClusterRevision()) {
      return false;
    }
    int roleCount = countReachableRoles();
    return peer.roleCount() > roleCount
        || (peer.roleCount() == roleCount
            && !isLogStalled
            && isGroupMajorityAtRisk()
            && peer.unreachableGatewayCount() < countUnreachableGateways());
  }

  /** Any two gateways can be the majority of a group. */
  private boolean isGroupMajorityAtRisk() {
    return countUnreachableGateways() > 1;
  }

  private int countUnreachableGateways() {
    return (int)
        transport.getNodeNames(NodeRole.GATEWAY).stream()
            .filter(node -> !isReachable(node))
            .count();
  }

  private void countSilentRound() {
    for (NodeRole role : ROLES) {
      for (String node : transport.getNodeNames(role)) {
        if (transport.probeNode(node)) {
          silentRoundCounts.merge(node, 1, Integer::sum);
        } else {
          silentRoundCounts.remove(node);
        }
      }
    }
  }

  private boolean isReachable(String node) {
    return transport.probeNode(node)
        && silentRoundCounts.getOrDefault(node, 0) <= MAX_SILENT_ROUND_COUNT;
  }

  private int countReachableRoles() {
    if (isLogStalled) {
      return Reachability.LOG_STALLED;
    }
    int roleCount = 0;
    for (NodeRole role : ROLES) {
      List<String> nodes = transport.getNodeNames(role);
      if (2 * nodes.stream().filter(this::isReachable).count() > nodes.size()) {
        roleCount++;
      }
    }
    return roleCount;
  }
}

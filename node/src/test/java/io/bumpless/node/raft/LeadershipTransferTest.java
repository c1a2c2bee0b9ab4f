package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.ManagerPeerMessage.QueryReachability;
import io.bumpless.protocol.ManagerPeerMessage.Reachability;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader reaches its gateway, but not its worker. */
class LeadershipTransferTest implements Transport {
  private final List<String> successors = new ArrayList<>();
  private final LeadershipTransfer transfer =
      new LeadershipTransfer(this, List.of("peer"), successors::add);
  private List<String> gateways = List.of(NodeRole.GATEWAY.name());
  private List<String> unreachableNodes = List.of(NodeRole.WORKER.name());
  private long round;
  private long clusterRevision;
  private boolean isLogStalled;
  private boolean isGatewaySilent;

  @Test
  void transfersToAPeerThatKeepsReachingMoreRoles() {
    runRounds(2, 2, 2, 2, 2);

    assertThat(successors).containsExactly("peer");
  }

  @Test
  void keepsTheLeaderDuringOutagesThatThePeerNoticesLater() {
    runRounds(2, 2, 2, 1, 1, 1, 1, 1, 1, 2, 2, 2, 1);

    assertThat(successors).isEmpty();
  }

  @Test
  void transfersFromAStalledLogOnlyToOneThatIsNot() {
    isLogStalled = true;
    runRounds(IntStream.generate(() -> Reachability.LOG_STALLED).limit(10).toArray());
    assertThat(successors).isEmpty();

    runRounds(1, 1, 1, 1, 1);

    assertThat(successors).containsExactly("peer");
  }

  @Test
  void transfersIfTheGatewayAcceptsConnectionsButItsMessagesNeverArrive() {
    isGatewaySilent = true;

    runRounds(1, 1, 1, 1, 1, 1, 1, 1);

    assertThat(successors).containsExactly("peer");
  }

  @Test
  void transfersIfTwoOfFiveGatewaysAreUnreachableButNotForOne() {
    gateways = List.of("a", "b", "c", "d", "e");
    unreachableNodes = List.of("a");
    runRounds(2, 2, 2, 2, 2, 2);
    assertThat(successors).isEmpty();

    unreachableNodes = List.of("a", "b");
    runRounds(2, 2, 2, 2, 2);
    assertThat(successors).containsExactly("peer");
  }

  @Test
  void keepsTheLeaderIfThePeerDoesNotKnowTheAddedGateways() {
    clusterRevision = 2;
    gateways = List.of("a", "b", "c", "added-1", "added-2");
    unreachableNodes = List.of("added-1", "added-2");

    runRounds(2, 2, 2, 2, 2, 2);

    assertThat(successors).isEmpty();
  }

  @Override
  public long getClusterRevision() {
    return clusterRevision;
  }

  private void runRounds(int... peerRoleCounts) {
    for (int roleCount : peerRoleCounts) {
      transfer.startRound(true, isLogStalled);
      if (!isGatewaySilent) {
        gateways.forEach(transfer::recordMessage);
      }
      transfer.recordMessage(NodeRole.WORKER.name());
      // The transport may duplicate a message.
      transfer.handleReply("peer", new Reachability(round, roleCount, 0, 0));
      transfer.handleReply("peer", new Reachability(round, roleCount, 0, 0));
    }
  }

  @Override
  public void send(String peer, TrafficClass trafficClass, Message message) {
    round = ((QueryReachability) message).round();
  }

  @Override
  public boolean isWritable(String peer, TrafficClass trafficClass) {
    return !unreachableNodes.contains(peer);
  }

  @Override
  public List<String> getNodeNames(NodeRole role) {
    return role == NodeRole.GATEWAY ? gateways : List.of(role.name());
  }
}

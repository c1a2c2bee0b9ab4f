package io.bumpless.simulator;

import io.bumpless.protocol.Ballot;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks the acceptor rules of Paxos on every message. Breaking one changes a command only after a
 * rare combination of faults, which the history alone would take thousands of seeds to show.
 */
final class SealingMonitor implements SimulatedNetwork.Filter {
  /** An acceptor as one peer hears it. The replies of a turn to different peers have no order. */
  private record Acceptor(long incarnation, int groupId, String peer) {}

  private record Vote(String gateway, int groupId, Ballot ballot, long tick) {}

  private record DiskVersion(MemoryStorage disk, long syncCount) {}

  /** A vote up to {@code endTick}, or a promise if that is 0. */
  private record Reply(Acceptor acceptor, Ballot ballot, long endTick) {}

  private final Simulation simulation;
  private final Set<Reply> sentReplies = new HashSet<>();
  private final Map<Acceptor, Ballot> promises = new HashMap<>();

  /** Each acceptor's disk when a proposal was first sent to it. */
  private final Map<Vote, DiskVersion> disksAtProposal = new HashMap<>();

  SealingMonitor(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public boolean acceptMessage(String sender, String receiver, Message message) {
    if (message instanceof GatewayPeerMessage.Batch batch) {
      for (GatewayPeerMessage.Addressed addressed : batch.messages()) {
        Acceptor acceptor = new Acceptor(batch.incarnation(), addressed.groupId(), receiver);
        checkMessage(sender, receiver, acceptor, addressed.message());
      }
    }
    return true;
  }

  private void checkMessage(String sender, String receiver, Acceptor acceptor, GroupMessage body) {
    int groupId = acceptor.groupId();
    switch (body) {
      case GroupMessage.Accept accept -> {
        for (SealRecord proposed : accept.records()) {
          addProposal(new Vote(receiver, groupId, accept.ballot(), proposed.tick()));
        }
      }
      case GroupMessage.AcceptorState state -> {
        for (GroupMessage.Proposal proposal : state.proposals()) {
          // Exempts the vote: the receiver may store this proposal before any Accept arrives.
          Vote vote = new Vote(receiver, groupId, proposal.ballot(), proposal.sealRecord().tick());
          disksAtProposal.putIfAbsent(vote, new DiskVersion(new MemoryStorage(), 0));
        }
      }
      case GroupMessage.Promise promise ->
          checkBallot(sender, new Reply(acceptor, promise.ballot(), 0));
      case GroupMessage.Accepted accepted -> {
        checkBallot(sender, new Reply(acceptor, accepted.ballot(), accepted.endTick()));
        Vote vote = new Vote(sender, groupId, accepted.ballot(), accepted.endTick() - 1);
        if (getDiskVersion(sender).equals(disksAtProposal.get(vote))) {
          throw new AssertionError("P6: a gateway voted before an fsync: " + vote);
        }
      }
      default -> {}
    }
  }

  private void addProposal(Vote vote) {
    disksAtProposal.putIfAbsent(vote, getDiskVersion(vote.gateway()));
  }

  /** Only the first transmission counts, because a gateway may repeat an old batch. */
  private void checkBallot(String sender, Reply reply) {
    Ballot ballot = reply.ballot();
    Ballot promised = sentReplies.add(reply) ? promises.put(reply.acceptor(), ballot) : null;
    if (promised != null && promised.isHigherThan(ballot)) {
      throw new AssertionError("P6: " + sender + " answered " + ballot + " after " + promised);
    }
  }

  private DiskVersion getDiskVersion(String gateway) {
    MemoryStorage disk = simulation.getNode(gateway).getStorage();
    return new DiskVersion(disk, disk.getSyncCount());
  }
}

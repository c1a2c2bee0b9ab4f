package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.ManagerPeerMessage.FetchRaftState;
import io.bumpless.protocol.ManagerPeerMessage.Position;
import io.bumpless.protocol.ManagerPeerMessage.RaftStateChunk;
import io.bumpless.protocol.ManagerPeerMessage.Recover;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Recovers one of five managers from an empty disk. */
class RaftVoterRecoveryTest implements Transport, Clock {
  private static final RaftState PEER_RAFT_STATE =
      new RaftState(7, null, List.of(new RaftState.Entry(6, 0, new byte[1])));

  private final Map<String, Message> lastMessages = new TreeMap<>();
  private final List<RaftVoterRecovery.Result> results = new ArrayList<>();
  private RaftVoterRecovery recovery;
  private long requestId;
  private long nowNs;

  @BeforeEach
  void startRecovery() {
    Environment environment = new Environment("self", this, null, this, null, new Random(1));
    RaftState emptyRaftState = new RaftState(0, null, List.of());
    recovery =
        new RaftVoterRecovery(
            environment, List.of("a", "b", "c", "d"), emptyRaftState, results::add);
    recovery.sendRequests();
    requestId = ((Recover) lastMessages.get("a")).requestId();
  }

  @Test
  void adoptsTheHighestTermIfEveryPeerGivesAFreshAnswer() {
    addEmptyPositions(3, "a", "b");
    addEmptyPositions(9, "c");
    recovery.handlePosition("d", new Position(requestId + 1, 3, 0, -1));
    assertThat(results).isEmpty();

    addEmptyPositions(3, "d");
    assertThat(results).containsExactly(new RaftVoterRecovery.Result(9, null));
  }

  /** The silent peer may be a candidate of term 4 that holds the previous process's vote. */
  @Test
  void abstainsInTheNextTermIfAPeerIsSilent() {
    startFenceAfterTerm(3);
    addEmptyPositions(4, "a", "b");
    addEmptyPositions(3, "c");
    assertThat(results).isEmpty();

    addEmptyPositions(4, "c");
    assertThat(results).containsExactly(new RaftVoterRecovery.Result(4, null));
  }

  @Test
  void startsInTheTermOfAPeersFence() {
    recovery.raiseTerm(5);
    addEmptyPositions(3, "a", "b", "c", "d");

    assertThat(results).containsExactly(new RaftVoterRecovery.Result(5, null));
  }

  /**
   * The silent peer leads term 6, and commits with c's and the previous process's acknowledgements.
   */
  @Test
  void adoptsAnEntryThatAPeerAcknowledgedAfterItsFirstAnswer() {
    startFenceAfterTerm(6);
    addEmptyPositions(7, "a", "b");
    recovery.handlePosition("c", new Position(requestId, 7, 6, 0));
    assertThat(results).isEmpty();

    byte[] raftState = RaftStateServer.CODEC.encode(PEER_RAFT_STATE);
    recovery.handleChunk("c", new RaftStateChunk(requestId, raftState.length, 0, raftState));
    assertThat(results.getFirst().term()).isEqualTo(7);
    assertThat(results.getFirst().peerRaftState().getLogEnd())
        .isEqualTo(PEER_RAFT_STATE.getLogEnd());
  }

  @Test
  void prefersANewerTermToALongerLogAndRestartsIfItsSourceIsSilent() {
    recovery.handlePosition("a", new Position(requestId, 6, 5, 100));
    recovery.handlePosition("b", new Position(requestId, 6, 6, 50));
    recovery.handlePosition("c", new Position(requestId, 6, 5, 40));
    addEmptyPositions(6, "d");
    assertThat(lastMessages.get("b")).isEqualTo(new FetchRaftState(requestId, 0));

    nowNs += TimeUnit.MINUTES.toNanos(1);
    recovery.sendRequests();
    assertThat(lastMessages.get("b"))
        .isInstanceOf(Recover.class)
        .isNotEqualTo(new Recover(requestId, 0));
    assertThat(results).isEmpty();
  }

  @Test
  void fetchesAnEqualLogFromAnotherPeerAfterAFailedAttempt() {
    for (String expectedSource : List.of("a", "b")) {
      for (String peer : List.of("a", "b", "c", "d")) {
        recovery.handlePosition(peer, new Position(requestId, 7, 6, 0));
      }
      assertThat(lastMessages.get(expectedSource)).isEqualTo(new FetchRaftState(requestId, 0));

      nowNs += TimeUnit.MINUTES.toNanos(1);
      recovery.sendRequests();
      requestId = ((Recover) lastMessages.get("a")).requestId();
    }
  }

  private void addEmptyPositions(long term, String... peers) {
    for (String peer : peers) {
      recovery.handlePosition(peer, new Position(requestId, term, 0, -1));
    }
  }

  private void startFenceAfterTerm(long term) {
    addEmptyPositions(term, "a", "b", "c");
    nowNs += TimeUnit.SECONDS.toNanos(3);
    recovery.sendRequests();
    assertThat(results).isEmpty();
    assertThat(lastMessages.get("a")).isEqualTo(new Recover(requestId, term + 1));
  }

  @Override
  public void send(String peer, TrafficClass trafficClass, Message message) {
    lastMessages.put(peer, message);
  }

  @Override
  public boolean isWritable(String peer, TrafficClass trafficClass) {
    return true;
  }

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }

  @Override
  public long getUnixUs() {
    return 0;
  }

  @Override
  public long getThreadCpuNs() {
    return 0;
  }
}

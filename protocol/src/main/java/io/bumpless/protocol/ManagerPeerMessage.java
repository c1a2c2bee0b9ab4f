package io.bumpless.protocol;

import java.util.List;

/**
 * Between managers, outside the Raft protocol: how a restarted one catches up before it votes, and
 * which one can reach the other nodes.
 */
public sealed interface ManagerPeerMessage extends Message {

  /** Asks the receiver to raise its term to {@code minimumTerm}, and for its {@link Position}. */
  record Recover(long requestId, long minimumTerm) implements ManagerPeerMessage {}

  /**
   * The sender's Raft term and the end of its log.
   *
   * @param lastIndex -1 for an empty log
   */
  record Position(long requestId, long term, long lastTerm, long lastIndex, LogMarkers markers)
      implements ManagerPeerMessage {
    public Position(long requestId, long term, long lastTerm, long lastIndex) {
      this(requestId, term, lastTerm, lastIndex, LogMarkers.EMPTY);
    }

    public Position withMarkers(LogMarkers newMarkers) {
      return new Position(requestId, term, lastTerm, lastIndex, newMarkers);
    }

    public Position withTerm(long newTerm) {
      return new Position(requestId, newTerm, lastTerm, lastIndex, markers);
    }
  }

  /** Asks for the {@link RaftStateChunk} at {@code offset}. */
  record FetchRaftState(long requestId, int offset) implements ManagerPeerMessage {}

  /** Part of the sender's snapshot and log, as captured once for {@code requestId}. */
  record RaftStateChunk(long requestId, int totalBytes, int offset, byte[] bytes)
      implements ManagerPeerMessage {}

  /** Tells the leader which managers the sender cannot reach. */
  record BrokenLinks(List<String> managers) implements ManagerPeerMessage {}

  /** Asks for the receiver's {@link Reachability}. */
  record QueryReachability(long round) implements ManagerPeerMessage {}

  /**
   * {@code roleCount} counts the roles, of gateway and worker, whose majority the sender reaches.
   */
  record Reachability(long round, int roleCount, int unreachableGatewayCount, long clusterRevision)
      implements ManagerPeerMessage {
    /** The {@code roleCount} of a sender that cannot write its log. */
    public static final int LOG_STALLED = -1;
  }
}

package io.bumpless.node.raft;

import io.bumpless.protocol.ManagerPeerMessage.Position;
import java.util.Optional;

/** This manager's Raft state, as a recovering peer reads it: from disk, or from running Ratis. */
interface RaftSource {

  /** Returns the current position, without blocking. */
  Position getPosition(long requestId);

  /** Returns a consistent copy, or nothing if the log changed meanwhile. It may block. */
  Optional<RaftState> captureRaftState();

  static RaftSource ofRaftState(RaftState raftState) {
    return new RaftSource() {
      @Override
      public Position getPosition(long requestId) {
        return new Position(
            requestId,
            raftState.term(),
            raftState.getLogEnd().getTerm(),
            raftState.getLogEnd().getIndex());
      }

      @Override
      public Optional<RaftState> captureRaftState() {
        return Optional.of(raftState);
      }
    };
  }
}

package io.bumpless.node.raft;

import io.bumpless.protocol.ManagerPeerMessage.Position;
import java.util.Optional;

/** This manager's Raft state, as a recovering peer reads it: from disk, or from running Ratis. */
interface RaftSource {

  /** Returns the current position, without blocking. */
  Position getPosition(long requestId);

  /** Returns a consistent copy, or nothing if the log changed meanwhile. It may block. */
  Optional<RaftImage> captureImage();

  static RaftSource ofImage(RaftImage image) {
    return new RaftSource() {
      @Override
      public Position getPosition(long requestId) {
        return new Position(
            requestId, image.term(), image.getLogEnd().getTerm(), image.getLogEnd().getIndex());
      }

      @Override
      public Optional<RaftImage> captureImage() {
        return Optional.of(image);
      }
    };
  }
}

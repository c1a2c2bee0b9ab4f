package io.bumpless.stream;

/** One node from which a {@link Subscription} receives copies of its frames. */
final class Publisher {
  final Peer peer;

  /** Its frames that are neither accepted nor outvoted yet. */
  final FrameLog copies = new FrameLog();

  long voteMask;

  /**
   * Whether it is this node or in this node's pipeline, so that trusting it adds no way to fail.
   */
  boolean isInOwnPipeline;

  boolean isSubscribed;

  /** Whether a quorum has outvoted the last of its frames that was compared. */
  boolean isSuspect;

  /** Whether it has said that it no longer has the next tick. */
  boolean isExpired;

  /** The end of its last frame since the previous timeout check, or 0. */
  long recentEndTick;

  /** Whether that frame could be trusted alone. */
  boolean wasTrustedAlone;

  /** No request is repeated before this time. */
  long nextRequestNs;

  Publisher(Peer peer) {
    this.peer = peer;
  }
}

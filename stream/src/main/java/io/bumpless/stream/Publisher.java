package io.bumpless.stream;

import io.bumpless.protocol.StreamRoute;

/** One node from which a {@link Subscription} receives copies of its frames. */
final class Publisher {
  final Peer peer;

  /** Its frames that are neither accepted nor outvoted yet. */
  final FrameLog copies = new FrameLog();

  /** Its copies that differ from accepted frames, while neither side has a quorum. */
  final FrameLog differingCopies = new FrameLog();

  long voteMask;

  /** The pipeline that its last frame named, or {@link StreamRoute#NO_PIPELINE}. */
  int declaredPipeline = StreamRoute.NO_PIPELINE;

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

  /** Whether its last frame could be trusted alone. */
  boolean wasTrustedAlone;

  /** No request is repeated before this time. */
  long nextRequestNs;

  /** The newest range of ticks in which its copies equal the accepted frames. */
  private long equalFirstTick;

  private long equalEndTick;

  Publisher(Peer peer) {
    this.peer = peer;
  }

  /**
   * A host whose assignment is older or newer than {@code route} trusts the pipeline that it
   * declares, so it shares the vote of that pipeline.
   */
  void updateVoteMask(StreamRoute route) {
    voteMask =
        declaredPipeline == StreamRoute.NO_PIPELINE
            ? route.getVoteMask(peer.name)
            : 1L << declaredPipeline;
  }

  void recordEqualCopy(long tick, long endTick) {
    isSuspect = false;
    if (tick > equalEndTick) {
      equalFirstTick = tick;
    }
    equalEndTick = Math.max(equalEndTick, endTick);
  }

  boolean hasEqualCopy(long tick) {
    return tick >= equalFirstTick && tick < equalEndTick;
  }

  /** Keeps {@code copy}, and frees those before {@code firstRetainedTick}. */
  void recordDifferingCopy(Frame copy, long firstRetainedTick) {
    differingCopies.discardBefore(firstRetainedTick);
    differingCopies.addFrame(copy);
  }

  /** Withdraws all its votes. */
  void forgetCopies() {
    copies.restartAt(0);
    differingCopies.restartAt(0);
    equalFirstTick = 0;
    equalEndTick = 0;
  }
}

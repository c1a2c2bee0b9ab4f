package io.bumpless.stream;

/** What a subscription knows of one of its stream's publishers. */
final class Upstream {
  private static final int ANSWER_TIMEOUT_SWEEPS = 8;

  final PeerOutbox peer;

  /** The tick after the newest copy that was stored or compared. */
  long endTick;

  /**
   * The first tick that the publisher retains, as it last reported, or 0 without a recent report.
   */
  long retainedTick;

  /** Sweeps since {@link #retainedTick} was reported. */
  int retainedTickAge;

  /** Whether a usable copy arrived since the last sweep. */
  boolean isDelivering;

  /** Sweeps since the last usable copy. */
  int silentSweepCount;

  /** Sweeps until the next renewal, after the publisher has answered that it has nothing newer. */
  int renewalDelaySweeps;

  long nextGapRepairNs;

  /** The first missing tick of the last gap, and how often it has been requested. */
  long gapTick;

  int gapRepairCount;

  Upstream(PeerOutbox peer) {
    this.peer = peer;
  }

  /** Returns false for a publisher that is down, or that runs without this stream. */
  boolean mayAnswer() {
    return peer.isWritable() && silentSweepCount < ANSWER_TIMEOUT_SWEEPS;
  }
}

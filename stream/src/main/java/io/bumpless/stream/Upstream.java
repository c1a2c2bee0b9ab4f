package io.bumpless.stream;

/** What a subscription knows of one of its stream's publishers. */
final class Upstream {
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

  /** Sweeps until the next renewal, after the publisher has answered that it has nothing newer. */
  int renewalDelaySweeps;

  long nextGapRepairNs;

  /** The first missing tick of the last gap, and how often it has been requested. */
  long gapTick;

  int gapRepairCount;

  Upstream(PeerOutbox peer) {
    this.peer = peer;
  }
}

package io.bumpless.gateway.delivery;

import io.bumpless.protocol.GatewayAssignment;

/** A sealed tick of a group that is not in the result log yet, because commands are missing. */
final class PendingTick {
  final long tick;
  final GatewayAssignment.GroupRevision revision;

  /** Per substation of the revision; see {@link CycleRecord#inputDigest}. */
  final long[] inputDigests;

  /** Per delayed link of the revision: 1 if it was sealed absent. */
  final byte[] absentLinks;

  int missingCommandCount;

  /** Whether the accepted inputs were answered ahead of their commands. */
  boolean isAcknowledged;

  PendingTick(long tick, GatewayAssignment.GroupRevision revision) {
    this.tick = tick;
    this.revision = revision;
    this.inputDigests = new long[revision.substations().size()];
    this.absentLinks = new byte[revision.delayedLinks().size()];
    this.missingCommandCount = inputDigests.length;
  }
}

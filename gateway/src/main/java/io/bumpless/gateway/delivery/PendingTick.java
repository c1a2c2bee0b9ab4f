package io.bumpless.gateway.delivery;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.substation.CycleRecord;
import org.jspecify.annotations.Nullable;

/**
 * A sealed tick of a group, or a range of ticks without inputs, that is not in the result log yet
 * because commands are missing.
 */
final class PendingTick {
  private static final int OVERHEAD_BYTES = 160;

  final long tick;
  final long endTick;
  final GroupRevision revision;

  /** Per substation of the revision; see {@link CycleRecord#inputDigest}. */
  final long[] inputDigests;

  /** Per substation of the revision; see {@link CycleRecord#inputHash}. */
  final long[] inputHashes;

  /** Per delayed link of the revision: 1 if it was sealed absent. */
  final byte[] absentLinks;

  /** The source of its commands; null until a window admits it. */
  @Nullable CommandFeeds feeds;

  int acceptedCount;

  /** Substations that lack the command of the last tick. */
  int missingCommandCount;

  /** Whether the accepted inputs were answered ahead of their commands. */
  boolean isAcknowledged;

  /**
   * Whether it has accepted inputs, a command for none of them, and no command of this or a later
   * tick was on time.
   */
  boolean isInBacklog;

  PendingTick(long tick, long endTick, GroupRevision revision) {
    this.tick = tick;
    this.endTick = endTick;
    this.revision = revision;
    this.inputDigests = new long[revision.substations().size()];
    this.inputHashes = new long[inputDigests.length];
    this.absentLinks = new byte[revision.delayedLinks().size()];
    this.missingCommandCount = inputDigests.length;
  }

  CommandFeeds getFeeds() {
    return requireNonNull(feeds);
  }

  boolean hasInput(int index) {
    return inputDigests[index] != CycleRecord.NO_INPUT;
  }

  /** Estimates the heap size, with the tick's entry in a map. */
  long estimateSizeBytes() {
    return OVERHEAD_BYTES + 2L * Long.BYTES * inputDigests.length + absentLinks.length;
  }

  boolean isRange() {
    return endTick > tick + 1;
  }
}

package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.runtime.storage.LogDamage;
import io.bumpless.runtime.storage.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds out whether the replay of the seal log has lost fsynced records. A member with peers
 * recovers those, but a group's only member would seal their ticks again.
 */
final class SealLogIntegrity {
  /** The newest tick of each group whose decision is logged, which follows the record's fsync. */
  private final Map<Integer, Long> decidedTicksByGroupId = new HashMap<>();

  private String cause = "a segment of the seal log is missing or truncated";
  private boolean hasBitFlip;

  void addEntry(SealLogEntry entry) {
    if (entry instanceof SealLogEntry.Chosen chosen) {
      decidedTicksByGroupId.merge(chosen.groupId(), chosen.tick(), Math::max);
    }
  }

  void addDamage(LogDamage damage) {
    cause = hasBitFlip ? cause : damage.describeLocation();
    hasBitFlip |= damage.isBitFlip();
    for (WriteAheadLog.Entry later : damage.laterEntries()) {
      try {
        addEntry(later.decode(SealLogEntry.class));
      } catch (RuntimeException _) {
        // The frame was part of an input's payload.
      }
    }
  }

  boolean hasBitFlip() {
    return hasBitFlip;
  }

  /** Throws if a group whose replay ended at {@code endTick} may have decided further ticks. */
  void checkComplete(GatewayAssignment.GroupPlan plan, long endTick) {
    if (hasBitFlip || decidedTicksByGroupId.getOrDefault(plan.groupId(), -1L) >= endTick) {
      throw new UncheckedIOException(
          new IOException(
              "%s, and group %s has no other gateway to recover its accepted inputs from tick=%d on. Restore the file, or restore a backup into a new cluster"
                  .formatted(cause, plan.name(), endTick)));
    }
  }
}

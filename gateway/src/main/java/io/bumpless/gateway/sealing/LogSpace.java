package io.bumpless.gateway.sealing;

import io.bumpless.gateway.GatewaySettings;
import io.bumpless.runtime.Scheduler;
import java.util.Collection;

/**
 * Shares the seal log between groups. A group without cuts neither keeps the other groups' old
 * records in the log nor uses up their space.
 */
final class LogSpace {
  /** Compaction waits for unneeded entries of at least the limit divided by this. */
  private static final int MIN_GARBAGE_DIVISOR = 16;

  private static final long COMPACTION_PAUSE_NS = 20_000_000;

  private final Scheduler scheduler;
  private final SealLog log;
  private final long limitBytes;
  private final long recordLimit;
  private final long minGarbageBytes;
  private long maxGroupBytes = Long.MAX_VALUE;
  private long maxGroupRecordCount = Long.MAX_VALUE;
  private boolean isCompacting;

  LogSpace(Scheduler scheduler, SealLog log, GatewaySettings settings) {
    this.scheduler = scheduler;
    this.log = log;
    this.limitBytes = settings.sealLogLimitBytes();
    this.recordLimit = settings.sealRecordLimit();
    this.minGarbageBytes =
        Math.max(limitBytes / MIN_GARBAGE_DIVISOR, 4L * settings.sealSegmentBytes());
  }

  /** Returns true if a group must refuse new inputs, because accepted ones are never discarded. */
  boolean isExhaustedBy(DecidedLog group) {
    return group.getSizeBytes() >= maxGroupBytes || group.getRecordCount() >= maxGroupRecordCount;
  }

  /** Releases the segments that none of {@code groups} needs, and renews their shares. */
  void reclaimSpace(Collection<GroupMember> groups) {
    if (groups.isEmpty()) {
      return;
    }
    long oldestPosition = Long.MAX_VALUE;
    long neededBytes = 0;
    long recordCount = 0;
    for (GroupMember group : groups) {
      oldestPosition = Math.min(oldestPosition, group.checkpoint());
      neededBytes += group.getDecidedLog().getSizeBytes();
      recordCount += group.getDecidedLog().getRecordCount();
    }
    log.truncateBefore(oldestPosition);
    maxGroupBytes = neededBytes < limitBytes ? Long.MAX_VALUE : limitBytes / groups.size();
    maxGroupRecordCount = recordCount < recordLimit ? Long.MAX_VALUE : recordLimit / groups.size();
    long maxLogBytes = neededBytes + Math.max(minGarbageBytes, neededBytes / 2);
    log.runWhenDurable(
        () -> {
          if (!isCompacting && log.getSizeBytes() > maxLogBytes) {
            compactBefore(log.getLastPosition(), groups);
          }
        });
  }

  /**
   * Copies the needed records before {@code position} to the end of the log, one batch at a time.
   */
  private void compactBefore(long position, Collection<GroupMember> groups) {
    Runnable continueLater =
        () -> scheduler.schedule(COMPACTION_PAUSE_NS, () -> compactBefore(position, groups));
    isCompacting = true;
    for (GroupMember group : groups) {
      if (group.getDecidedLog().relocateRecords(position, continueLater)) {
        return;
      }
    }
    isCompacting = false;
  }
}

package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import java.util.Arrays;

/**
 * Decides when a group refuses inputs because their commands could not be on time. It takes a
 * majority of members and counts ticks, so one isolated gateway or wrong clock refuses nothing.
 */
final class BacklogLimit {
  private static final long MAX_BACKLOG_US = 1_000_000;
  static final long REPORT_TIMEOUT_NS = 1_000_000_000;

  private final Members members;

  /** Until when each member counts as backlogged. */
  private final long[] expiryTimesNs;

  BacklogLimit(Members members) {
    this.members = members;
    this.expiryTimesNs = new long[members.getCount()];
    Arrays.fill(expiryTimesNs, Long.MIN_VALUE);
  }

  boolean isBackloggedLocally() {
    return expiryTimesNs[members.getOwnIndex()] == Long.MAX_VALUE;
  }

  /**
   * Takes this member's count of unanswered ticks. A backlog lasts until a new input can be on time
   * again, because accepting earlier would only prolong it.
   *
   * @return true if {@link #isBackloggedLocally} has changed
   */
  boolean setBacklog(long tickCount, Timing timing) {
    boolean wasBacklogged = isBackloggedLocally();
    long limitUs =
        wasBacklogged ? timing.deadlineUs() : Math.max(MAX_BACKLOG_US, 2 * timing.deadlineUs());
    expiryTimesNs[members.getOwnIndex()] =
        tickCount > timing.countTicks(limitUs) ? Long.MAX_VALUE : Long.MIN_VALUE;
    return wasBacklogged != isBackloggedLocally();
  }

  void addReport(int memberIndex, boolean isBacklogged, long nowNs) {
    expiryTimesNs[memberIndex] = isBacklogged ? nowNs + REPORT_TIMEOUT_NS : Long.MIN_VALUE;
  }

  boolean isExceeded(long nowNs) {
    return members.isMajorityAbove(expiryTimesNs, nowNs);
  }
}

package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a group refuses inputs because their commands could not be on time. It takes a
 * majority of members and counts ticks, so one isolated gateway or wrong clock refuses nothing.
 */
final class BacklogLimit {
  private static final long MAX_BACKLOG_US = 1_000_000;
  static final long REPORT_TIMEOUT_NS = 1_000_000_000;

  private final Members members;

  /** Until when each member counts as backlogged. */
  private final Map<String, Long> expiryTimesNsByGateway = new HashMap<>();

  private boolean isBackloggedLocally;

  BacklogLimit(Members members) {
    this.members = members;
  }

  boolean isBackloggedLocally() {
    return isBackloggedLocally;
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
    isBackloggedLocally = tickCount > timing.countTicks(limitUs);
    setExpiry(members.getOwnName(), isBackloggedLocally, Long.MAX_VALUE);
    return wasBacklogged != isBackloggedLocally();
  }

  void addReport(String gateway, boolean isBacklogged, long nowNs) {
    setExpiry(gateway, isBacklogged, nowNs + REPORT_TIMEOUT_NS);
  }

  boolean isExceeded(long nowNs) {
    return !expiryTimesNsByGateway.isEmpty()
        && members.isMajority(
            gateway -> expiryTimesNsByGateway.getOrDefault(gateway, Long.MIN_VALUE) > nowNs);
  }

  private void setExpiry(String gateway, boolean isBacklogged, long expiryNs) {
    if (isBacklogged) {
      expiryTimesNsByGateway.put(gateway, expiryNs);
    } else {
      expiryTimesNsByGateway.remove(gateway);
    }
  }
}

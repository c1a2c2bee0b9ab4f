package io.bumpless.manager.maintenance;

/**
 * The periods in which changes yield to maintenance. That needs one version of the desired state on
 * which all nodes have reported, and a stream of changes may leave no such version. Changes get
 * their turn too, because one of them may be what ends a dispute.
 */
final class ChangePause {
  private static final long MAX_DURATION_NS = 3_000_000_000L;
  private static final long MIN_INTERVAL_NS = 1_000_000_000;

  /** Cuts and repairs are not urgent, so they wait this long for current reports. */
  private static final long REPORT_TIMEOUT_NS = 10_000_000_000L;

  private long endNs = Long.MIN_VALUE;
  private long reportDeadlineNs = Long.MIN_VALUE;

  /**
   * {@code hasResolution} is true if the round had, or may have overlooked, something to resolve.
   */
  void recordRound(boolean hasResolution, boolean areAllNodesCurrent, long nowNs) {
    if (areAllNodesCurrent || nowNs >= reportDeadlineNs + MAX_DURATION_NS) {
      reportDeadlineNs = nowNs + REPORT_TIMEOUT_NS;
    }
    if (!hasResolution && nowNs < reportDeadlineNs) {
      endNs = Math.min(endNs, nowNs);
    } else if (nowNs >= endNs + MIN_INTERVAL_NS) {
      endNs = nowNs + MAX_DURATION_NS;
    }
  }

  boolean isActive(long nowNs) {
    return nowNs < endNs;
  }
}

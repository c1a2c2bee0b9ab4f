package io.bumpless.manager.maintenance;

/**
 * The periods in which changes yield to a resolution. That is planned for one version of the
 * desired state, on which all nodes have reported, and a stream of changes leaves no such version.
 * Changes get their turn too, because one of them may be what ends the dispute.
 */
final class ChangePause {
  private static final long MAX_DURATION_NS = 3_000_000_000L;
  private static final long MIN_INTERVAL_NS = 1_000_000_000;

  private long endNs = Long.MIN_VALUE;

  /** {@code isNeeded} is true if the round had, or may have overlooked, something to resolve. */
  void recordRound(boolean isNeeded, long nowNs) {
    if (!isNeeded) {
      endNs = Math.min(endNs, nowNs);
    } else if (nowNs >= endNs + MIN_INTERVAL_NS) {
      endNs = nowNs + MAX_DURATION_NS;
    }
  }

  boolean isActive(long nowNs) {
    return nowNs < endNs;
  }
}

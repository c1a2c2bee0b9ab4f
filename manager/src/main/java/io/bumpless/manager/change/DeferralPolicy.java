package io.bumpless.manager.change;

import java.util.function.BooleanSupplier;

/**
 * Decides when one uncommitted change lets those behind it go first. That repeats the rehearsals of
 * all of them, so a change that has loaded everything gets a timeout, which doubles each time.
 */
final class DeferralPolicy {
  /** Loading code takes less; copying or migrating a large state takes more. */
  private static final long LOADING_TIMEOUT_NS = 250_000_000;

  private static final long FIRST_TIMEOUT_NS = 500_000_000;
  private static final int MAX_DOUBLING_COUNT = 8;

  /** A successor that is not ready either may only be waiting for this change's edits. */
  private static final int UNREADY_TIMEOUT_FACTOR = 4;

  /** When the change got its present number. */
  private long numberedNs;

  /** When a predecessor was last uncommitted. */
  private long lastBehindNs;

  private long earliestResumptionNs;
  private int timeoutCount;

  DeferralPolicy(long nowNs) {
    recordNewNumber(nowNs);
    earliestResumptionNs = nowNs;
  }

  void recordNewNumber(long nowNs) {
    numberedNs = nowNs;
    lastBehindNs = nowNs;
  }

  void recordUncommittedPredecessor(long nowNs) {
    lastBehindNs = nowNs;
  }

  /**
   * Returns true if a change that has a successor, and cannot be committed yet, must be deferred.
   */
  boolean checkTimeouts(long nowNs, BooleanSupplier isLoading, boolean isSuccessorReady) {
    if (nowNs - numberedNs > LOADING_TIMEOUT_NS && isLoading.getAsBoolean()) {
      return true;
    }
    long timeoutNs = FIRST_TIMEOUT_NS << Math.min(timeoutCount, MAX_DOUBLING_COUNT);
    if (nowNs - lastBehindNs <= timeoutNs * (isSuccessorReady ? 1 : UNREADY_TIMEOUT_FACTOR)) {
      return false;
    }
    timeoutCount++;
    earliestResumptionNs = nowNs + timeoutNs;
    return true;
  }

  boolean allowsResumption(long nowNs) {
    return nowNs >= earliestResumptionNs;
  }
}

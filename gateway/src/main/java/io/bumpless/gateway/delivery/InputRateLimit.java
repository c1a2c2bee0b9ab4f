package io.bumpless.gateway.delivery;

/**
 * Finds the bytes per second of large inputs that a gateway can serve on time, from the latency of
 * their commands. That covers its cores, links and disk alike. There is no limit until a rate that
 * it has never served makes their own cycles late, so an outage causes no refusals. See
 * journal/load-shedding.md.
 */
final class InputRateLimit {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** Any gateway is assumed to serve this rate. */
  static final long MIN_BYTES_PER_SECOND = 8 << 20;

  /** A rate is proven once it has missed at most 1% of the cycles for this many checks. */
  private static final int PROOF_CHECK_COUNT = 5 * Delivery.CHECKS_PER_SECOND;

  /** A gateway is overloaded once over a quarter of the cycles missed in this many checks. */
  private static final int OVERLOAD_CHECK_COUNT = 2;

  /** A new limit needs this many checks to reach the peers and show its latency. */
  private static final int ADJUSTMENT_CHECK_COUNT = Delivery.CHECKS_PER_SECOND;

  /** If a raised limit has caused a miss, it is not raised for this many adjustments. */
  private static final int HOLD_ADJUSTMENT_COUNT = 60;

  private static final double ADJUSTMENT_FACTOR = 1.25;

  private long limitBytesPerSecond = UNLIMITED;
  private long provenBytesPerSecond = MIN_BYTES_PER_SECOND;
  private long onTimeCount;
  private long missCount;
  private int onTimeCheckCount;
  private int lateCheckCount;
  private int checksSinceAdjustment;
  private int remainingHoldCount;

  /** The lowest offered rate during the last {@link #onTimeCheckCount} checks. */
  private long onTimeBytesPerSecond;

  /** The highest latency since the last adjustment, as a share of the deadline. */
  private double maxLatency;

  /** The lowest {@link #maxLatency} under this limit or an earlier one: what bytes do not cause. */
  private double baseLatency;

  /** Records the command of an accepted input. */
  void recordCommand(long latencyUs, long deadlineUs) {
    if (latencyUs > deadlineUs) {
      missCount++;
    } else {
      onTimeCount++;
    }
    if (limitBytesPerSecond != UNLIMITED) {
      maxLatency = Math.max(maxLatency, (double) latencyUs / deadlineUs);
    }
  }

  /** Records that a client has reported a miss, which may be an input that was read too late. */
  void recordReportedMiss() {
    missCount++;
  }

  /** Returns the limit in bytes per second. Call it at each timeout check. */
  long updateLimit(long offeredBytesPerSecond) {
    if (limitBytesPerSecond == UNLIMITED) {
      checkOverload(offeredBytesPerSecond);
    } else if (++checksSinceAdjustment == ADJUSTMENT_CHECK_COUNT) {
      adjustLimit(offeredBytesPerSecond);
    }
    onTimeCount = 0;
    missCount = 0;
    return limitBytesPerSecond;
  }

  private void checkOverload(long offeredBytesPerSecond) {
    if (onTimeCount + missCount == 0) {
      return;
    }
    lateCheckCount = 3 * missCount > onTimeCount ? lateCheckCount + 1 : 0;
    onTimeCheckCount = 100 * missCount <= onTimeCount ? onTimeCheckCount + 1 : 0;
    onTimeBytesPerSecond =
        onTimeCheckCount <= 1
            ? offeredBytesPerSecond
            : Math.min(onTimeBytesPerSecond, offeredBytesPerSecond);
    if (onTimeCheckCount == PROOF_CHECK_COUNT) {
      provenBytesPerSecond = Math.max(provenBytesPerSecond, onTimeBytesPerSecond);
      onTimeCheckCount = 0;
    } else if (lateCheckCount >= OVERLOAD_CHECK_COUNT
        && offeredBytesPerSecond > ADJUSTMENT_FACTOR * provenBytesPerSecond) {
      limitBytesPerSecond = provenBytesPerSecond;
      lateCheckCount = 0;
      baseLatency = 1;
      remainingHoldCount = 0;
    }
  }

  /** Keeps the latency in the middle third between the base latency and the deadline. */
  private void adjustLimit(long offeredBytesPerSecond) {
    baseLatency = maxLatency > 0 ? Math.min(baseLatency, maxLatency) : baseLatency;
    double third = (1 - baseLatency) / 3;
    // Saturated cores give no warning, so the next raise would cause the same misses.
    boolean hasOvershot = maxLatency > 1 && limitBytesPerSecond > provenBytesPerSecond;
    remainingHoldCount = hasOvershot ? HOLD_ADJUSTMENT_COUNT : Math.max(0, remainingHoldCount - 1);
    if (maxLatency < baseLatency + third && remainingHoldCount == 0) {
      limitBytesPerSecond = (long) (limitBytesPerSecond * ADJUSTMENT_FACTOR);
    } else if (maxLatency > baseLatency + 2 * third) {
      limitBytesPerSecond =
          Math.max(provenBytesPerSecond, (long) (limitBytesPerSecond / ADJUSTMENT_FACTOR));
    }
    if (limitBytesPerSecond >= offeredBytesPerSecond) {
      limitBytesPerSecond = UNLIMITED;
    }
    maxLatency = 0;
    checksSinceAdjustment = 0;
  }
}

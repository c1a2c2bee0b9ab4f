package io.bumpless.gateway.sealing;

/**
 * The time by which a gateway stops waiting for inputs. It is never ahead of the wall clock, and
 * follows a forward step only once an input or a decided tick confirms the new time. Sealed ticks
 * are final, so a majority of fast clocks would otherwise refuse inputs for their whole offset.
 */
final class ExpiryClock {
  /** After this long without any input, nothing contradicts the wall clock. */
  private static final long INPUT_TIMEOUT_US = 1_000_000;

  /** The time in which running substations find a restarted gateway. */
  private static final long RECONNECTION_TIMEOUT_US = 2_000_000;

  /** A wall clock that is further ahead of the reference is not trusted after a start. */
  private static final long MAX_REFERENCE_LEAD_US = 500_000;

  /** The reference outlasts an election of the managers. */
  private static final long REFERENCE_EXPIRY_US = 10_000_000;

  /** An unconfirmed step is then followed at this fraction of the elapsed time. */
  private static final double SLEW_RATE = 0.1;

  /** The difference between the trusted time and the monotonic clock. */
  private long trustedOffsetUs = Long.MAX_VALUE;

  private long slewStartUs;

  /** Until the first reading is trusted: the newest time that a tick shows to have passed. */
  private long startLimitUs;

  private long startTimeoutUs = Long.MAX_VALUE;
  private boolean hasTimedOut;
  private boolean hasStarted;

  /** The difference between the time of the other nodes and the monotonic clock. */
  private long referenceOffsetUs;

  private long referenceExpiryUs = Long.MIN_VALUE;

  /** Takes the time of the other nodes, which applies if no input judges the first wall clock. */
  void setReference(long unixUs, long monotonicNs) {
    referenceOffsetUs = unixUs - monotonicNs / 1000;
    referenceExpiryUs = monotonicNs / 1000 + REFERENCE_EXPIRY_US;
  }

  /**
   * Decides whether to trust the wall clock after a start, when there is no earlier reading.
   *
   * @param tickStartUs the start of the newest tick that is decided or has an input
   * @param isTickRecent whether the wall clock agrees with that tick
   */
  void checkStart(long tickStartUs, boolean isTickRecent, long monotonicNs) {
    long monotonicUs = monotonicNs / 1000;
    if (tickStartUs > startLimitUs || startTimeoutUs == Long.MAX_VALUE) {
      startLimitUs = tickStartUs;
      startTimeoutUs = monotonicUs + RECONNECTION_TIMEOUT_US;
    }
    hasTimedOut |= monotonicUs > startTimeoutUs;
    hasStarted |= isTickRecent;
  }

  /** Returns the time to use when the clocks read {@code unixUs} and {@code monotonicNs}. */
  long getTimeUs(long unixUs, long monotonicNs) {
    long monotonicUs = monotonicNs / 1000;
    if (!hasStarted) {
      long referenceUs = monotonicUs + referenceOffsetUs;
      boolean hasReference = monotonicUs < referenceExpiryUs;
      if (hasTimedOut && hasReference && unixUs > referenceUs + MAX_REFERENCE_LEAD_US) {
        return Math.min(unixUs, Math.max(startLimitUs, referenceUs));
      }
      if (!hasTimedOut || monotonicUs <= startTimeoutUs) {
        return Math.min(unixUs, startLimitUs);
      }
      hasStarted = true;
    }
    long offsetUs = unixUs - monotonicUs;
    long slewUs = (long) (SLEW_RATE * Math.max(0, monotonicUs - slewStartUs));
    slewStartUs = Math.max(slewStartUs, monotonicUs);
    if (trustedOffsetUs == Long.MAX_VALUE) {
      trustedOffsetUs = offsetUs;
    } else if (offsetUs > trustedOffsetUs) {
      trustedOffsetUs = Math.min(offsetUs, trustedOffsetUs + slewUs);
    }
    return monotonicUs + Math.min(offsetUs, trustedOffsetUs);
  }

  /** Trusts the wall clock's reading {@code unixUs}, because another machine agrees with it. */
  void confirmTime(long unixUs, long monotonicNs) {
    trustedOffsetUs = unixUs - monotonicNs / 1000;
  }

  /** Notes that substations are sending, so they would confirm a correct wall clock. */
  void recordInput(long monotonicNs) {
    slewStartUs = monotonicNs / 1000 + INPUT_TIMEOUT_US;
  }
}

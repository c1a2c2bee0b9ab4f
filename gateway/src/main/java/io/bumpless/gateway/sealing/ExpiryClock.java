package io.bumpless.gateway.sealing;

/**
 * The time by which a gateway stops waiting for inputs. It is never ahead of the wall clock, and
 * follows a forward step only once an input or a decided tick confirms the new time. Sealed ticks
 * are final, so a majority of fast clocks would otherwise refuse inputs for their whole offset.
 */
final class ExpiryClock {
  /** After this long without any input, nothing contradicts the wall clock. */
  private static final long INPUT_TIMEOUT_US = 1_000_000;

  /** An unconfirmed step is then followed at this fraction of the elapsed time. */
  private static final double SLEW_RATE = 0.1;

  /** The difference between the trusted time and the monotonic clock. */
  private long trustedOffsetUs = Long.MAX_VALUE;

  private long slewStartUs;

  /** Returns the time to use when the clocks read {@code unixUs} and {@code monotonicNs}. */
  long getTimeUs(long unixUs, long monotonicNs) {
    long monotonicUs = monotonicNs / 1000;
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

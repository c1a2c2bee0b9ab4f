package io.bumpless.gateway.sealing;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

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

  /** The difference between another node's wall clock and the monotonic clock. */
  private record Reference(long offsetUs, long expiryUs) {}

  private final Map<String, Reference> referencesByNode = new HashMap<>();

  /** Takes the time of {@code node}, which applies if no input judges the first wall clock. */
  void addReference(String node, long unixUs, long monotonicNs) {
    if (!hasStarted) {
      long monotonicUs = monotonicNs / 1000;
      referencesByNode.put(
          node, new Reference(unixUs - monotonicUs, monotonicUs + REFERENCE_EXPIRY_US));
    }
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
      // Without a worker, no command waits for the ticks that are not sealed meanwhile.
      OptionalLong referenceUs = hasTimedOut ? findReferenceUs(monotonicUs) : OptionalLong.empty();
      if (referenceUs.isPresent() && unixUs > referenceUs.getAsLong() + MAX_REFERENCE_LEAD_US) {
        return Math.min(unixUs, Math.max(startLimitUs, referenceUs.getAsLong()));
      }
      if (referenceUs.isEmpty() || monotonicUs <= startTimeoutUs) {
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

  /** Returns the upper median of the other nodes' times, which one wrong clock of three keeps. */
  private OptionalLong findReferenceUs(long monotonicUs) {
    referencesByNode.values().removeIf(reference -> reference.expiryUs() <= monotonicUs);
    return referencesByNode.values().stream()
        .mapToLong(reference -> monotonicUs + reference.offsetUs())
        .sorted()
        .skip(referencesByNode.size() / 2)
        .findFirst();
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

package io.bumpless.gateway.delivery.session;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the work that one client causes per second. Work is counted in units of one small input,
 * and the budget grows with the client's count of substations.
 */
final class RateLimiter {
  static final int UNITS_PER_SUBSTATION = 2_000;

  /** The cost of locating, attaching, or reading the result log. */
  static final int QUERY_UNITS = 50;

  /** An input costs one more unit for each of this many payload bytes. */
  static final int BYTES_PER_UNIT = 8_192;

  /** A report of late cycles costs one more unit for each of this many cycles that it counts. */
  static final int LATE_CYCLES_PER_UNIT = 64;

  /** A subscription request costs one more unit for each of this many components. */
  static final int SUBSCRIPTIONS_PER_UNIT = 8;

  /** The base limits allow the largest input at each tick up to this rate. */
  private static final int BASE_RATE_HZ = 100;

  /** One client's work in the current second. */
  static final class Usage {
    long units;
    int attachCount;
    boolean isNotified;
  }

  private final Map<String, Usage> usagesByClient = new HashMap<>();

  /** Returns the multiple of the base limits that a client needs at {@code rateHz}. */
  static int getRateFactor(int rateHz) {
    return Math.max(1, Math.ceilDiv(rateHz, BASE_RATE_HZ));
  }

  static long getBudget(int substationCount, int rateHz) {
    return (long) UNITS_PER_SUBSTATION * getRateFactor(rateHz) * Math.max(1, substationCount);
  }

  Usage getUsage(String client) {
    return usagesByClient.computeIfAbsent(client, _ -> new Usage());
  }

  void startNextSecond() {
    usagesByClient.clear();
  }
}

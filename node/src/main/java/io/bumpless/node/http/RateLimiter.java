package io.bumpless.node.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A token bucket per certificate name, so that one client's flood costs no other client. */
final class RateLimiter {
  static final int REQUESTS_PER_SECOND = 200;
  static final int BURST_REQUESTS = 400;

  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1) / REQUESTS_PER_SECOND;

  /** When each client's bucket is full again. Only issued certificates have an entry. */
  private final Map<String, Long> fullAtNs = new HashMap<>();

  /** Counts a request, and returns false if it exceeds the limit. */
  synchronized boolean tryAcquire(String clientName, long nowNs) {
    long debtNs = Math.max(0, fullAtNs.getOrDefault(clientName, nowNs) - nowNs) + INTERVAL_NS;
    if (debtNs > BURST_REQUESTS * INTERVAL_NS) {
      return false;
    }
    fullAtNs.put(clientName, nowNs + debtNs);
    return true;
  }
}

package io.bumpless.runtime.transport;

import java.util.HashMap;
import java.util.Map;

/**
 * A token bucket per client, so that one client's flood costs no other. A cost is the time that its
 * tokens take to refill. No bucket is removed, so the keys must be authenticated. It is
 * thread-safe.
 */
public final class TokenBuckets<K> {
  private final long burstNs;
  private final Map<K, Long> fullAtNs = new HashMap<>();

  /** {@code burstNs} is the cost that a full bucket admits at once. */
  public TokenBuckets(long burstNs) {
    this.burstNs = burstNs;
  }

  /** Returns false, and charges nothing, if {@code costNs} exceeds the tokens of {@code client}. */
  public synchronized boolean tryCharge(K client, long costNs, long nowNs) {
    long debtNs = Math.max(0, fullAtNs.getOrDefault(client, nowNs) - nowNs) + costNs;
    if (debtNs > burstNs) {
      return false;
    }
    fullAtNs.put(client, nowNs + debtNs);
    return true;
  }
}

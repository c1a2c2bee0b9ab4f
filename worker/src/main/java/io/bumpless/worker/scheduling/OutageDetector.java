package io.bumpless.worker.scheduling;

import io.bumpless.runtime.Clock;

/**
 * Detects that this worker was paused or cut off, so that other replicas are ahead of it. Ticks
 * cannot show that: the first ones after a pause are old and pass for live, and they also stop when
 * the whole cluster stalls, after which cycles do wait for this worker.
 */
public final class OutageDetector {
  /** Even the subscribers of a stalled stream send a message each second. */
  private static final long SILENCE_TIMEOUT_NS = 1_300_000_000;

  /** Covers reconnecting, after which the backlog arrives. */
  private static final long RECONNECTION_NS = 1_000_000_000;

  private final Clock clock;
  private long silenceDeadlineNs = Long.MAX_VALUE;
  private long reconnectionEndNs = Long.MIN_VALUE;

  public OutageDetector(Clock clock) {
    this.clock = clock;
  }

  public void recordMessage() {
    long nowNs = clock.getMonotonicNs();
    if (nowNs > silenceDeadlineNs) {
      reconnectionEndNs = nowNs + RECONNECTION_NS;
    }
    silenceDeadlineNs = nowNs + SILENCE_TIMEOUT_NS;
  }

  /** Returns true during an outage, and for {@link #RECONNECTION_NS} after it. */
  public boolean hasRecentOutage() {
    long nowNs = clock.getMonotonicNs();
    return nowNs > silenceDeadlineNs || nowNs < reconnectionEndNs;
  }
}

package io.bumpless.runtime.trace;

import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Environment;

/**
 * Samples how long an event would wait for an idle event loop, which is how long the process or its
 * machine stalls. A probe that is due while the role computes is skipped, so load does not count.
 */
final class WakeupProbe {
  /** No divisor of a usual period, so that the probes meet every point of a cycle. */
  static final long INTERVAL_NS = 47_000_000;

  /** A longer stall adds no more samples. */
  private static final int MAX_SAMPLES_PER_STALL = 32;

  private final Environment environment;
  private final Clock clock;
  private final Runnable timer = this::scheduleTimer;
  private long dueNs;

  WakeupProbe(Environment environment) {
    this.environment = environment;
    clock = environment.clock();
  }

  void start() {
    dueNs = clock.getMonotonicNs() + INTERVAL_NS;
    environment.scheduler().schedule(INTERVAL_NS, timer);
  }

  /** Call it before the role's work in a turn. Returns true if a probe was due. */
  boolean recordDueProbes() {
    long nowNs = clock.getMonotonicNs();
    if (nowNs < dueNs) {
      return false;
    }
    dueNs = Math.max(dueNs, nowNs - MAX_SAMPLES_PER_STALL * INTERVAL_NS);
    for (; dueNs <= nowNs; dueNs += INTERVAL_NS) {
      environment.tracer().recordEvent(EventKind.LOOP_WOKEN, (int) ((nowNs - dueNs) / 1000), 0);
    }
    return true;
  }

  /** Call it after the role's work in a turn. Returns true if a probe was due. */
  boolean skipDueProbes() {
    long overdueNs = clock.getMonotonicNs() - dueNs;
    if (overdueNs >= 0) {
      dueNs += (overdueNs / INTERVAL_NS + 1) * INTERVAL_NS;
    }
    return overdueNs >= 0;
  }

  /** The timer only opens a turn at each due time. */
  private void scheduleTimer() {
    environment
        .scheduler()
        .schedule(INTERVAL_NS - Math.floorMod(clock.getMonotonicNs() - dueNs, INTERVAL_NS), timer);
  }
}

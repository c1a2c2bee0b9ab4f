package io.bumpless.runtime.trace;

import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Environment;

/**
 * Samples how long an event would wait for an idle event loop, which is how long the process or its
 * machine stalls. A probe that is due while the role computes is skipped, so load does not count.
 */
final class WakeupProbe {
  /** A longer stall adds no more samples. */
  private static final int MAX_SAMPLES_PER_STALL = 32;

  private final Environment environment;
  private final Clock clock;
  private final long intervalNs;
  private final Runnable timer = this::scheduleTimer;
  private long dueNs;

  WakeupProbe(Environment environment, long intervalNs) {
    this.intervalNs = intervalNs;
    this.environment = environment;
    clock = environment.clock();
  }

  void start() {
    dueNs = clock.getMonotonicNs() + intervalNs;
    environment.scheduler().schedule(intervalNs, timer);
  }

  /** Call it before the role's work in a turn. Returns true if a probe was due. */
  boolean recordDueProbes() {
    long nowNs = clock.getMonotonicNs();
    if (nowNs < dueNs) {
      return false;
    }
    dueNs = Math.max(dueNs, nowNs - MAX_SAMPLES_PER_STALL * intervalNs);
    for (; dueNs <= nowNs; dueNs += intervalNs) {
      environment.tracer().recordEvent(EventKind.LOOP_WOKEN, (int) ((nowNs - dueNs) / 1000), 0);
    }
    return true;
  }

  /** Call it after the role's work in a turn. Returns true if a probe was due. */
  boolean skipDueProbes() {
    long overdueNs = clock.getMonotonicNs() - dueNs;
    if (overdueNs >= 0) {
      dueNs += (overdueNs / intervalNs + 1) * intervalNs;
    }
    return overdueNs >= 0;
  }

  /** The timer only opens a turn at each due time. */
  private void scheduleTimer() {
    environment
        .scheduler()
        .schedule(intervalNs - Math.floorMod(clock.getMonotonicNs() - dueNs, intervalNs), timer);
  }
}

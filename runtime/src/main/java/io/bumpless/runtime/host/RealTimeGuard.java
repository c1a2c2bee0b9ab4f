package io.bumpless.runtime.host;

import java.util.function.Consumer;

/**
 * Keeps a real-time event loop from starving other threads. A loop that never sleeps is cold,
 * overloaded or catching up. Its cycles are late already, and it depends on the compiler and on
 * background lanes, so it gives up its priority for a while. It is confined to that loop.
 */
final class RealTimeGuard {
  static final long CHECK_INTERVAL_NS = 250_000_000;
  private static final double MAX_RUNNABLE_FRACTION = 0.95;
  private static final int DEMOTED_CHECK_COUNT = 3;

  private final Consumer<ThreadPriority> prioritySetter;
  private long lastCheckNs;
  private long lastRunnableNs;
  private int remainingDemotedCheckCount = 1;

  /** The loop starts at the normal priority, and gets the real-time one at the first check. */
  RealTimeGuard(Consumer<ThreadPriority> prioritySetter) {
    this.prioritySetter = prioritySetter;
  }

  /** Sets the priority from the load since the last call. */
  void checkLoad(long nowNs, long runnableNs) {
    if (remainingDemotedCheckCount > 0) {
      if (--remainingDemotedCheckCount == 0) {
        prioritySetter.accept(ThreadPriority.CYCLE);
      }
    } else if (runnableNs - lastRunnableNs > MAX_RUNNABLE_FRACTION * (nowNs - lastCheckNs)) {
      remainingDemotedCheckCount = DEMOTED_CHECK_COUNT;
      prioritySetter.accept(ThreadPriority.NORMAL);
    }
    lastCheckNs = nowNs;
    lastRunnableNs = runnableNs;
  }
}

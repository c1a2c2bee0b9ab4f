package io.bumpless.components.probe;

/** Consumes CPU time, with no effect on any result. */
final class CpuBurner {
  /** A longer interval between two clock readings means that the thread was not running. */
  private static final long MAX_RUNNING_INTERVAL_NS = 10_000;

  private CpuBurner() {}

  /**
   * Spins for {@code durationNs} of running time. Reading the clock is so slow that the iteration
   * count stays far below the execution budget of a {@code wcet_us} that covers the duration.
   */
  static void burnTime(long durationNs) {
    long remainingNs = durationNs;
    long previousNs = System.nanoTime();
    while (remainingNs > 0) {
      long nowNs = System.nanoTime();
      remainingNs -= Math.min(nowNs - previousNs, MAX_RUNNING_INTERVAL_NS);
      previousNs = nowNs;
    }
  }
}

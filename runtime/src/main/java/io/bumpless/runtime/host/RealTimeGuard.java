package io.bumpless.runtime.host;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps a real-time event loop from starving other threads. A loop that never sleeps is cold,
 * overloaded or catching up. Its cycles are late already, and it depends on the compiler and on
 * background executors, so it has another priority until it keeps up: the normal one, unless the
 * machine has many cores or the loop is a client's. It is confined to that loop.
 */
final class RealTimeGuard {
  static final long CHECK_INTERVAL_NS = 100_000_000;
  private static final double SATURATED_RUNNABLE_FRACTION = 0.95;

  /** A saturated loop that runs less than this may only be delayed by another one. */
  private static final double DOMINANT_RUNNING_FRACTION = 0.5;

  private static final int MAX_SATURATED_CHECK_COUNT = 10;
  private static final int MIN_UNSATURATED_CHECK_COUNT = 5;

  /** Other programs can keep a loop saturated for as long as it has the normal priority. */
  private static final int MAX_DEMOTED_CHECK_COUNT = 50;

  private final BooleanSupplier isWarm;
  private final ThreadPriority saturatedPriority;
  private final Consumer<ThreadPriority> prioritySetter;
  private long lastCheckNs;
  private LinuxScheduler.Usage lastUsage = LinuxScheduler.Usage.NONE;
  private boolean hasCyclePriority;
  private int saturatedCheckCount;
  private int unsaturatedCheckCount;
  private int demotedCheckCount;

  /**
   * Until {@code isWarm}, the loop keeps its initial priority: interpreted loops would take every
   * core.
   */
  RealTimeGuard(
      BooleanSupplier isWarm,
      ThreadPriority saturatedPriority,
      Consumer<ThreadPriority> prioritySetter) {
    this.isWarm = isWarm;
    this.saturatedPriority = saturatedPriority;
    this.prioritySetter = prioritySetter;
  }

  /** Sets the priority from the load since the last call. */
  void checkLoad(long nowNs, LinuxScheduler.Usage usage) {
    double elapsedNs = (double) (nowNs - lastCheckNs);
    double runningFraction = (usage.runningNs() - lastUsage.runningNs()) / elapsedNs;
    double waitingFraction = (usage.waitingNs() - lastUsage.waitingNs()) / elapsedNs;
    lastCheckNs = nowNs;
    lastUsage = usage;

    boolean isSaturated = runningFraction + waitingFraction > SATURATED_RUNNABLE_FRACTION;
    saturatedCheckCount = isSaturated ? saturatedCheckCount + 1 : 0;
    unsaturatedCheckCount = isSaturated ? 0 : unsaturatedCheckCount + 1;
    demotedCheckCount = hasCyclePriority ? 0 : demotedCheckCount + 1;
    boolean isDominant = isSaturated && runningFraction > DOMINANT_RUNNING_FRACTION;
    boolean isChangeDue =
        hasCyclePriority
            ? isDominant || saturatedCheckCount >= MAX_SATURATED_CHECK_COUNT
            : unsaturatedCheckCount >= MIN_UNSATURATED_CHECK_COUNT
                || (demotedCheckCount >= MAX_DEMOTED_CHECK_COUNT && isSaturated && !isDominant);
    if (isChangeDue && isWarm.getAsBoolean()) {
      hasCyclePriority = !hasCyclePriority;
      saturatedCheckCount = 0;
      prioritySetter.accept(hasCyclePriority ? ThreadPriority.CYCLE : saturatedPriority);
    }
  }
}

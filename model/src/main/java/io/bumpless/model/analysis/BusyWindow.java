package io.bumpless.model.analysis;

import java.util.function.LongUnaryOperator;

/**
 * The latest time at which a processor that never idles with work pending finishes its work, if
 * each piece of work may arrive at any time up to its latest release.
 *
 * <p>The last busy period starts at some time b and holds only work whose latest release is at
 * least b. So it ends by the maximum, over b, of b plus that work.
 */
final class BusyWindow {
  private final LongUnaryOperator durationUs;
  private long unreleasedUs;
  private long endUs = Long.MIN_VALUE;

  /** {@code durationUs} gives the time that the processor takes for a cost. */
  BusyWindow(long totalCostUs, LongUnaryOperator durationUs) {
    this.durationUs = durationUs;
    unreleasedUs = totalCostUs;
  }

  /**
   * Adds work in ascending order of {@code releaseUs}, and returns the bound on its completion.
   *
   * @param blockingUs lower-priority work that may hold the processor at {@code releaseUs}
   */
  long addRelease(long releaseUs, long costUs, long blockingUs) {
    endUs = Math.max(endUs, releaseUs + durationUs.applyAsLong(blockingUs + unreleasedUs));
    unreleasedUs -= costUs;
    return endUs;
  }
}

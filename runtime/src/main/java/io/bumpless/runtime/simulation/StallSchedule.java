package io.bumpless.runtime.simulation;

import java.util.random.RandomGenerator;

/**
 * Draws the stalls of one contended virtual machine.
 *
 * <p>The machine is stopped for its own share of the time, which is redrawn every 100 s on average.
 * Shares and durations are log-normal, and were fitted to 432 busy virtual machines.
 */
public final class StallSchedule {
  private static final double MEDIAN_SHARE = 0.12;
  private static final double SHARE_SIGMA = 0.9;
  private static final double MAX_SHARE = 0.65;
  private static final double MEAN_SHARE_LIFETIME_NS = 100e9;
  private static final double MEDIAN_STALL_NS = 3.4e6;
  private static final double STALL_SIGMA = 1;
  private static final double MEAN_STALL_NS =
      MEDIAN_STALL_NS * Math.exp(STALL_SIGMA * STALL_SIGMA / 2);

  private final RandomGenerator random;
  private final double scale;
  private double share;
  private long shareExpiryNs;

  /** {@code scale} multiplies the stalled share of the time, and must be positive. */
  public StallSchedule(RandomGenerator random, double scale) {
    this.random = random;
    this.scale = scale;
  }

  /** Returns the time from {@code nowNs}, which is not negative, until the next stall. */
  public long drawGapNs(long nowNs) {
    if (nowNs >= shareExpiryNs) {
      share = Math.min(MAX_SHARE, scale * drawLogNormal(MEDIAN_SHARE, SHARE_SIGMA));
      shareExpiryNs = nowNs + drawExponential(MEAN_SHARE_LIFETIME_NS);
    }
    return drawExponential(MEAN_STALL_NS * (1 - share) / share);
  }

  public long drawStallNs() {
    return (long) drawLogNormal(MEDIAN_STALL_NS, STALL_SIGMA);
  }

  private double drawLogNormal(double median, double sigma) {
    return median * Math.exp(sigma * random.nextGaussian());
  }

  private long drawExponential(double mean) {
    return (long) (mean * random.nextExponential());
  }
}

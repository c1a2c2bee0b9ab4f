package io.bumpless.runtime.simulation;

import java.util.random.RandomGenerator;

/**
 * Stalls one node as a contended virtual machine is stalled, independently of all other nodes.
 *
 * <p>The node is stopped for its own share of the time, which is redrawn every 100 s on average.
 * Shares and durations are log-normal, and were fitted to 432 busy virtual machines.
 */
public final class StallGenerator {
  private static final double MEDIAN_SHARE = 0.12;
  private static final double SHARE_SIGMA = 0.9;
  private static final double MAX_SHARE = 0.65;
  private static final double MEAN_SHARE_LIFETIME_NS = 100e9;
  private static final double MEDIAN_STALL_NS = 3.4e6;
  private static final double STALL_SIGMA = 1;
  private static final double MEAN_STALL_NS =
      MEDIAN_STALL_NS * Math.exp(STALL_SIGMA * STALL_SIGMA / 2);

  private final Simulation simulation;
  private final SimulatedNode node;
  private final RandomGenerator random;
  private final double scale;
  private double share;
  private long shareExpiryNs;
  private boolean isStopped;

  private StallGenerator(Simulation simulation, SimulatedNode node, double scale) {
    this.simulation = simulation;
    this.node = node;
    this.scale = scale;
    random = simulation.splitRandom();
  }

  /**
   * Starts to stall {@code node}, and returns the action after which no further stall starts.
   *
   * @param scale multiplies the stalled share of the time; must be positive
   */
  public static Runnable startStalls(Simulation simulation, SimulatedNode node, double scale) {
    StallGenerator generator = new StallGenerator(simulation, node, scale);
    generator.scheduleStall();
    return () -> generator.isStopped = true;
  }

  private void scheduleStall() {
    if (simulation.getNowNs() >= shareExpiryNs) {
      share = Math.min(MAX_SHARE, scale * drawLogNormal(MEDIAN_SHARE, SHARE_SIGMA));
      shareExpiryNs = simulation.getNowNs() + drawExponential(MEAN_SHARE_LIFETIME_NS);
    }
    simulation.schedule(drawExponential(MEAN_STALL_NS * (1 - share) / share), this::startStall);
  }

  private void startStall() {
    if (!isStopped) {
      long durationNs = (long) drawLogNormal(MEDIAN_STALL_NS, STALL_SIGMA);
      node.stallProcess(durationNs);
      simulation.schedule(durationNs, this::scheduleStall);
    }
  }

  private double drawLogNormal(double median, double sigma) {
    return median * Math.exp(sigma * random.nextGaussian());
  }

  private long drawExponential(double mean) {
    return (long) (mean * random.nextExponential());
  }
}

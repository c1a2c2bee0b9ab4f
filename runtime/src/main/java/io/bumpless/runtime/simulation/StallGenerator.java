package io.bumpless.runtime.simulation;

/** Stalls one node on a {@link StallSchedule} of its own, independently of all other nodes. */
public final class StallGenerator {
  private final Simulation simulation;
  private final SimulatedNode node;
  private final StallSchedule schedule;
  private boolean isStopped;

  private StallGenerator(Simulation simulation, SimulatedNode node, double scale) {
    this.simulation = simulation;
    this.node = node;
    schedule = new StallSchedule(simulation.splitRandom(), scale);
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
    simulation.schedule(schedule.drawGapNs(simulation.getNowNs()), this::startStall);
  }

  private void startStall() {
    if (!isStopped) {
      long durationNs = schedule.drawStallNs();
      node.stallProcess(durationNs);
      simulation.schedule(durationNs, this::scheduleStall);
    }
  }
}

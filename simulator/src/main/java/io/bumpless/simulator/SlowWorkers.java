package io.bumpless.simulator;

import io.bumpless.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Stops a changing third of the workers for two thirds of the time. That makes the managers move
 * their replicas, but the stalls are too short to permit a missed cycle.
 */
final class SlowWorkers {
  private static final long STALL_NS = 6_000_000;
  private static final long MIN_SLOW_NS = 8_000_000_000L;
  private static final long MAX_SLOW_NS = 20_000_000_000L;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<String> workers;
  private long redrawNs;
  private boolean isStopped;

  private SlowWorkers(Simulation simulation, List<String> workers) {
    this.simulation = simulation;
    this.workers = new ArrayList<>(workers);
    random = simulation.splitRandom();
  }

  /** Returns the action after which no further stall starts. */
  static Runnable startStalls(Simulation simulation, List<String> workers) {
    SlowWorkers slowWorkers = new SlowWorkers(simulation, workers);
    slowWorkers.stallWorkers();
    return () -> slowWorkers.isStopped = true;
  }

  private void stallWorkers() {
    if (isStopped) {
      return;
    }
    if (simulation.getNowNs() >= redrawNs) {
      Collections.shuffle(workers, random);
      redrawNs = simulation.getNowNs() + random.nextLong(MIN_SLOW_NS, MAX_SLOW_NS);
    }
    workers
        .subList(0, workers.size() / 3)
        .forEach(worker -> simulation.getNode(worker).stallProcess(STALL_NS));
    simulation.schedule(STALL_NS + random.nextLong(STALL_NS), this::stallWorkers);
  }
}

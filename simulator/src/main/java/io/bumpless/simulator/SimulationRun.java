package io.bumpless.simulator;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.model.Topology;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.SortedMap;
import java.util.random.RandomGenerator;

/** One seed: a random cluster runs the {@link Scenario} that the seed selects. */
public final class SimulationRun {
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);

  private static final int MAX_LINK_DELAY_US = 2000;
  private static final int SPARE_WORKER_COUNT = 8;

  private SimulationRun() {}

  /**
   * What a run that passed did.
   *
   * @param trafficChecksum a checksum of every message
   */
  public record Result(long trafficChecksum, SortedMap<String, Long> counters) {}

  /**
   * Runs {@code seed}.
   *
   * @throws AssertionError if a promise is violated, or a node stops by itself
   */
  public static Result runSeed(long seed) {
    return runSeed(seed, new Simulation(seed));
  }

  /** Runs {@code seed}, with the virtual time in each line of the process's log. */
  static Result replaySeed(long seed) {
    Simulation simulation = new Simulation(seed);
    System.setErr(new PrefixedLog(simulation, RunConditions.selectBySeed(seed).timing()));
    return runSeed(seed, simulation);
  }

  private static Result runSeed(long seed, Simulation simulation) {
    RunConditions conditions = RunConditions.selectBySeed(seed);
    Testbed testbed =
        new Testbed(
            simulation,
            chooseTopology(simulation.splitRandom(), conditions.disturbance()),
            conditions.timing());
    Scenario scenario = Scenario.selectBySeed(seed);
    testbed.log.addEvent(
        scenario + " under " + conditions + " on " + testbed.cluster.getTopology());
    scenario.runOn(testbed, conditions.disturbance());
    String label = scenario + (conditions.disturbance().mayCostCycles() ? " and stalls" : "");
    for (CycleResult result : testbed.feed.getResults().values()) {
      if (result.input() != InputAnswer.UNSENT) {
        String outcome = SubstationFeed.isMissed(result) ? "missed" : "on time";
        testbed.log.incrementCounter("cycle " + outcome + " with " + label);
      }
    }
    testbed.cluster.reportCounters(testbed.log);
    return new Result(simulation.getNetwork().getTrafficChecksum(), testbed.log.getCounters());
  }

  private static Topology chooseTopology(RandomGenerator random, Disturbance disturbance) {
    return SimulatedCluster.createTopology(
        random.nextInt(3, 5),
        random.nextInt(3, 8) + (disturbance.hasSlowWorkers() ? SPARE_WORKER_COUNT : 0),
        random.nextBoolean() ? 3 : 5,
        random.nextBoolean() ? 0 : random.nextInt(MAX_LINK_DELAY_US));
  }
}

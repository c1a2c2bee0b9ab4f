package io.bumpless.simulator;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One seed: a random cluster runs random changes under random faults. Then the faults end, the
 * cluster must make progress again, and the whole history is checked.
 */
public final class SimulationRun {
  private static final Duration ROUND = Duration.ofMillis(230);
  private static final int ROUND_COUNT = 130;
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration FINAL_LOAD = Duration.ofSeconds(1);

  /** The seed selects how hard a run is. */
  private enum Severity {
    /** No cycle may be missed. */
    NO_FAULT,
    /** One fault at a time, with time to recover between them. */
    SINGLE_FAULTS,
    /** Overlapping faults, total outages, and components with one replica. */
    MULTIPLE_FAULTS
  }

  private final Severity severity;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RunLog log;
  private final SimulatedCluster cluster;
  private final SubstationFeed feed;
  private final NetworkGenerator generator;
  private final SimulatedOperator operator;
  private final FaultInjector faults;

  private SimulationRun(long seed) {
    severity =
        seed % 10 == 0
            ? Severity.NO_FAULT
            : seed % 10 <= 3 ? Severity.SINGLE_FAULTS : Severity.MULTIPLE_FAULTS;
    simulation = new Simulation(seed);
    random = simulation.splitRandom();
    log = new RunLog(simulation);
    simulation.getNetwork().addFilter(new SealingMonitor(simulation));
    cluster = new SimulatedCluster(simulation, random.nextInt(3, 5), random.nextInt(3, 6));
    Topology topology = cluster.getTopology();
    feed = new SubstationFeed(simulation, topology.getNames(NodeRole.GATEWAY));
    int minReplicas = severity == Severity.SINGLE_FAULTS ? 2 : 1;
    generator =
        new NetworkGenerator(
            simulation.splitRandom(), topology.getNames(NodeRole.WORKER), minReplicas);
    operator = new SimulatedOperator(simulation, cluster, feed, log);
    faults = new FaultInjector(simulation, cluster, log);
  }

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
    SimulationRun run = new SimulationRun(seed);
    run.applyValidChange();
    run.runRounds();
    long recoveredTick = run.checkProgress();
    new HistoryChecker(run.feed).checkHistory(run.operator.getActivations());
    run.checkDeadlines(recoveredTick);
    run.cluster.reportCounters(run.log);
    return new Result(run.simulation.getNetwork().getTrafficChecksum(), run.log.getCounters());
  }

  private void applyValidChange() {
    operator.submitChange(generator, false);
    operator.awaitActivation();
  }

  private void runRounds() {
    long healedNs = -RECOVERY_TIME.toNanos();
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (round == 0 || random.nextInt(50) == 0) {
        faults.copyDisks();
      }
      if (operator.isIdle() && random.nextInt(10) == 0) {
        operator.submitChange(generator, true);
      }
      simulation.runFor(ROUND);
      if (!faults.isHealed()) {
        healedNs = simulation.getNowNs();
      }
      boolean isFaultAllowed =
          switch (severity) {
            case NO_FAULT -> false;
            case SINGLE_FAULTS -> simulation.getNowNs() - healedNs > RECOVERY_TIME.toNanos();
            case MULTIPLE_FAULTS -> true;
          };
      if (isFaultAllowed && random.nextInt(6) == 0) {
        faults.injectRandomFault();
        healedNs = simulation.getNowNs();
      } else if (severity == Severity.MULTIPLE_FAULTS && random.nextInt(300) == 0) {
        faults.crashAllNodes();
      }
    }
  }

  /** Returns the tick from which cycles must be on time again. */
  private long checkProgress() {
    waitUntil(faults::isHealed, () -> "a fault has not ended");
    simulation.runFor(RECOVERY_TIME);
    long recoveredTick = NetworkGenerator.TIMING.getTickAt(simulation.getUnixUs());
    waitUntil(operator::isIdle, operator::describeChange);
    applyValidChange();
    simulation.runFor(FINAL_LOAD);
    return severity == Severity.NO_FAULT ? 0 : recoveredTick;
  }

  private void checkDeadlines(long recoveredTick) {
    for (CycleResult result : feed.getResults().values()) {
      if (result.input() == InputAnswer.UNSENT) {
        continue;
      }
      boolean isMissed = SubstationFeed.isMissed(result);
      log.incrementCounter("cycle " + (isMissed ? "missed" : "on time") + " with " + severity);
      if (isMissed && result.tick() >= recoveredTick) {
        throw new AssertionError("P2: a healthy cluster missed " + result);
      }
    }
  }

  private void waitUntil(BooleanSupplier condition, Supplier<String> obstacle) {
    if (!simulation.runUntil(condition, PROGRESS_TIMEOUT)) {
      throw new AssertionError("no progress: " + obstacle.get());
    }
  }
}

package io.bumpless.model.analysis;

import io.bumpless.model.SubstationSpec;
import java.util.random.RandomGenerator;

/**
 * Random seal times and durations, weighted toward their extremes, with at most one worker lost.
 */
final class RandomScenario implements Scenario {
  private final RandomGenerator random;
  private final double earlyProbability;
  private final double shortProbability;
  private final String lostWorker;

  RandomScenario(RandomGenerator random, int workerCount) {
    this.random = random;
    earlyProbability = random.nextInt(3) * 0.3;
    shortProbability = random.nextInt(3) * 0.15;
    lostWorker = "w" + random.nextInt(workerCount + 1);
  }

  @Override
  public long getSealedUs(SubstationSpec substation, int tick, long latestUs) {
    return chooseUpTo(latestUs, earlyProbability);
  }

  @Override
  public long getDurationUs(long worstCaseUs) {
    return chooseUpTo(worstCaseUs, shortProbability);
  }

  @Override
  public boolean isLost(String worker) {
    return worker.equals(lostWorker);
  }

  private long chooseUpTo(long maximum, double lowerProbability) {
    if (random.nextDouble() >= lowerProbability) {
      return maximum;
    }
    return random.nextInt(4) == 0 ? 0 : random.nextLong(maximum + 1);
  }
}

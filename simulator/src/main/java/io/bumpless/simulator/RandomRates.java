package io.bumpless.simulator;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.StepRate;
import io.bumpless.model.Timing;
import java.util.random.RandomGenerator;

/** Random rates of slow components, with step times that admission accepts. */
final class RandomRates {
  private static final int MAX_PERIOD_TICKS = 60;

  /** Covers sealing and the hops, at any link delay of a run. */
  private static final int MIN_LATENCY_US = 40_000;

  private RandomRates() {}

  static StepRate chooseRate(RandomGenerator random, Timing timing, double slowProbability) {
    if (random.nextDouble() >= slowProbability) {
      return StepRate.EVERY_TICK;
    }
    int minLatencyTicks = (int) timing.countTicks(MIN_LATENCY_US);
    int periodTicks =
        minLatencyTicks + 1 + random.nextInt(random.nextBoolean() ? 4 : MAX_PERIOD_TICKS);
    return new StepRate(
        periodTicks, random.nextInt(periodTicks), random.nextInt(minLatencyTicks, periodTicks + 1));
  }

  /** A slow step takes up to a tenth of its latency, which can be several ticks. */
  static ComponentDefinition applyRate(
      ComponentDefinition definition, StepRate rate, Timing timing) {
    long spareUs =
        rate.hasLongPeriod() ? timing.getStartUs(rate.latencyTicks()) - MIN_LATENCY_US : 0;
    return definition.withRate(rate).withWcet(NetworkGenerator.WCET_US + spareUs / 10);
  }
}

package io.bumpless.rig.run;

import io.bumpless.model.Timing;
import io.bumpless.rig.scenario.Scenario;

/** The ticks of a run's load. {@code lastTick} is inclusive. */
record LoadPeriod(long firstTick, long measuredFromTick, long lastTick) {
  static LoadPeriod startAt(long firstTick, Scenario scenario) {
    Timing timing = scenario.getTiming();
    long measuredFromTick = firstTick + timing.countTicks(scenario.warmupUs());
    return new LoadPeriod(
        firstTick,
        measuredFromTick,
        measuredFromTick + timing.countTicks(scenario.durationUs()) - 1);
  }
}

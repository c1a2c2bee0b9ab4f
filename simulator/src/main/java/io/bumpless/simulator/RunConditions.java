package io.bumpless.simulator;

import io.bumpless.model.Timing;

/** The tick rate and the disturbance under which a seed runs its {@link Scenario}. */
record RunConditions(Timing timing, Disturbance disturbance) {
  private static final RunConditions DEFAULT =
      new RunConditions(NetworkGenerator.TIMING, Disturbance.NONE);

  /** Selects by the second digit from the right, because the last one selects the scenario. */
  static RunConditions selectBySeed(long seed) {
    RunConditions selected = selectByDigit(Math.floorMod(seed / 10, 10));
    // These two scenarios have their own networks.
    return switch (Scenario.selectBySeed(seed)) {
      case OVERLOAD -> DEFAULT;
      case DEFECTIVE_VERSION -> new RunConditions(DEFAULT.timing, selected.disturbance);
      default -> selected;
    };
  }

  private static RunConditions selectByDigit(int digit) {
    return switch (digit) {
      case 4 -> new RunConditions(createTiming(10), Disturbance.NONE);
      case 5 -> new RunConditions(createTiming(60), Disturbance.NONE);
      case 6 -> new RunConditions(NetworkGenerator.TIMING, new Disturbance(1, 0));
      case 7 -> new RunConditions(NetworkGenerator.TIMING, new Disturbance(2, 0.001));
      case 8 -> new RunConditions(createTiming(50), new Disturbance(1, 0.01));
      case 9 -> new RunConditions(NetworkGenerator.TIMING, Disturbance.SLOW_WORKERS);
      default -> DEFAULT;
    };
  }

  private static Timing createTiming(int rateHz) {
    return new Timing(
        rateHz, NetworkGenerator.TIMING.deadlineUs(), NetworkGenerator.TIMING.inputWaitUs());
  }
}

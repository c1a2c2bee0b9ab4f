package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.simulation.InjectedNoise;

/**
 * Outputs 1 if its input is not 0. With {@code fault_tick}, it outputs 0, but a random value in its
 * first step of that tick.
 */
public final class ThresholdType implements ComponentType {
  @Override
  public String getName() {
    return "probe";
  }

  @Override
  public Component create(Setup setup) {
    long faultTick = setup.getParameters().getLong("fault_tick", 0, Long.MAX_VALUE, -1);
    boolean[] hasFaulted = {false};
    return step -> {
      long value = faultTick < 0 && step.getInput(0).getLong(0) != 0 ? 1 : 0;
      if (step.getTick() == faultTick && !hasFaulted[0]) {
        hasFaulted[0] = true;
        value = InjectedNoise.drawLong();
      }
      step.getOutput().allocate(Long.BYTES).setLong(0, value);
    };
  }
}

package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/** Outputs its tick. With {@code compares}, it throws if its two inputs differ. */
public final class StampType implements ComponentType {
  @Override
  public String getName() {
    return "probe";
  }

  @Override
  public Component create(Setup setup) {
    boolean compares = setup.getParameters().getBoolean("compares", false);
    return step -> {
      if (compares && step.getInput(0).getLong(0) != step.getInput(1).getLong(0)) {
        throw new IllegalArgumentException("the inputs are of different ticks");
      }
      step.getOutput().allocate(Long.BYTES).setLong(0, step.getTick());
    };
  }
}

package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import io.bumpless.sdk.simulation.InjectedNoise;

/**
 * Outputs the count of its steps, but random values in the two ticks from {@code defect_tick} on.
 * With a delayed input, it outputs the last value of that instead.
 */
public final class SporadicType implements ComponentType {
  @Override
  public String getName() {
    return "probe";
  }

  @Override
  public Component create(Setup setup) {
    long defectTick = setup.getParameters().getLong("defect_tick", 0, Long.MAX_VALUE, 1L << 60);
    Table count = setup.declareTable("count", Long.BYTES, 1);
    return step -> {
      if (step.getInputCount() == 1) {
        count.setLong(0, 0, count.getLong(0, 0) + 1);
      } else if (step.getInput(1).isPresent()) {
        count.setLong(0, 0, step.getInput(1).getLong(0));
      }
      long value = count.getLong(0, 0);
      if (step.getTick() == defectTick || step.getTick() == defectTick + 1) {
        value = InjectedNoise.drawLong();
      }
      step.getOutput().allocate(Long.BYTES).setLong(0, value);
    };
  }
}

package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;

/**
 * Counts its steps from {@code first_tick} on in a Java field, which the SDK forbids. Without that
 * parameter, it sums its inputs in a table. Its outputs before {@code first_output_tick} omit the
 * count.
 */
public final class FieldCounterType implements ComponentType {
  @Override
  public String getName() {
    return "probe";
  }

  @Override
  public Component create(Setup setup) {
    long firstTick = setup.getParameters().getLong("first_tick", 0, Long.MAX_VALUE, -1);
    long firstOutputTick = setup.getParameters().getLong("first_output_tick", 0, Long.MAX_VALUE, 0);
    Table sum = setup.declareTable("sum", Long.BYTES, 1);
    long[] stepCount = {0};
    return step -> {
      if (firstTick < 0) {
        sum.setLong(0, 0, sum.getLong(0, 0) + step.getInput(0).getLong(0));
      } else if (step.getTick() >= firstTick) {
        stepCount[0]++;
      }
      long outputCount = step.getTick() < firstOutputTick ? 0 : stepCount[0];
      step.getOutput().allocate(Long.BYTES).setLong(0, sum.getLong(0, 0) + outputCount);
    };
  }
}

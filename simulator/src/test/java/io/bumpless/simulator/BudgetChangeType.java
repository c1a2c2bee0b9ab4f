package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;

/**
 * Outputs its step count. Its step of {@code costly_tick} does {@code old_iterations} in the
 * process that has run the first step, and {@code new_iterations} in a later one. This simulates
 * two releases that charge the step differently.
 */
public final class BudgetChangeType implements ComponentType {
  static final String NAME = "budget-change";

  private boolean hasRunFirstStep;

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    long costlyTick = setup.getParameters().getLong("costly_tick", 0, Long.MAX_VALUE);
    long oldIterations = setup.getParameters().getLong("old_iterations", 0, Long.MAX_VALUE);
    long newIterations = setup.getParameters().getLong("new_iterations", 0, Long.MAX_VALUE);
    Table count = setup.declareTable("count", Long.BYTES, 1);
    return step -> {
      hasRunFirstStep |= count.getLong(0, 0) == 0;
      count.setLong(0, 0, count.getLong(0, 0) + 1);
      if (step.getTick() == costlyTick) {
        long remainingIterations = hasRunFirstStep ? oldIterations : newIterations;
        while (remainingIterations > 0) {
          remainingIterations--;
        }
      }
      step.getOutput().allocate(Long.BYTES).setLong(0, count.getLong(0, 0));
    };
  }
}

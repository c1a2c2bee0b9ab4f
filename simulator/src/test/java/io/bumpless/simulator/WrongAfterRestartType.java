package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;

/**
 * Outputs its step count. A process that has not run the first step counts twice, which stands for
 * a lasting fault of its machine.
 */
public final class WrongAfterRestartType implements ComponentType {
  static final String NAME = "wrong-after-restart";

  private boolean hasRunFirstStep;

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    Table count = setup.declareTable("count", Long.BYTES, 1);
    return step -> {
      hasRunFirstStep |= count.getLong(0, 0) == 0;
      count.setLong(0, 0, count.getLong(0, 0) + (hasRunFirstStep ? 1 : 2));
      step.getOutput().allocate(Long.BYTES).setLong(0, count.getLong(0, 0));
    };
  }
}

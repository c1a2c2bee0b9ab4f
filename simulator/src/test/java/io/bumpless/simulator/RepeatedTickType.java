package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/**
 * Outputs the last byte of its input. From {@code first_tick} on, it adds 1 if its instance has
 * stepped a later tick before. That is in a Java field, which the SDK forbids.
 */
public final class RepeatedTickType implements ComponentType {
  @Override
  public String getName() {
    return "probe";
  }

  @Override
  public Component create(Setup setup) {
    long firstTick = setup.getParameters().getLong("first_tick", 0, Long.MAX_VALUE);
    long[] newestTick = {0};
    return step -> {
      boolean isRepeated = step.getTick() >= firstTick && step.getTick() < newestTick[0];
      newestTick[0] = Math.max(newestTick[0], step.getTick());
      byte input = step.getInput(0).getByte(step.getInput(0).getSizeBytes() - 1);
      step.getOutput().allocate(Long.BYTES).setLong(0, input + (isRepeated ? 1 : 0));
    };
  }
}

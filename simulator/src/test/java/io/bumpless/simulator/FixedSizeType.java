package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Setup;

/**
 * Writes {@code output_bytes}, and throws if its last input is shorter than {@code input_bytes}.
 */
public final class FixedSizeType implements ComponentType {
  static final String NAME = "fixed-size";

  /** With this {@code output_bytes}, the output has the size of the input. */
  static final int INPUT_SIZE = 0;

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    int inputBytes = (int) setup.getParameters().getLong("input_bytes", 0, 64);
    int outputBytes = (int) setup.getParameters().getLong("output_bytes", 0, 64);
    boolean followsSize = setup.getParameters().getBoolean("follows_size", false);
    boolean comparesSizes = setup.getParameters().getBoolean("compares_sizes", false);
    long failingTickParity = setup.getParameters().getLong("failing_tick_parity", -1, 1, -1);
    return step -> {
      if (step.getTick() % 2 == failingTickParity) {
        throw new IllegalArgumentException("the tick has failing_tick_parity");
      }
      Input last = step.getInput(step.getInputCount() - 1);
      long value = inputBytes == 0 || !last.isPresent() ? 0 : last.getLong(inputBytes - Long.BYTES);
      int sizeBytes = outputBytes == INPUT_SIZE ? step.getInput(0).getSizeBytes() : outputBytes;
      if (followsSize && last.isPresent()) {
        sizeBytes = last.getSizeBytes();
      }
      if (comparesSizes
          && last.isPresent()
          && last.getSizeBytes() != step.getInput(0).getSizeBytes()) {
        throw new IllegalArgumentException("the first and the last input differ in size");
      }
      step.getOutput().allocate(sizeBytes).setLong(0, value);
    };
  }
}

package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/** Writes {@code output_bytes}, and throws if its input is shorter than {@code input_bytes}. */
public final class FixedSizeType implements ComponentType {
  static final String NAME = "fixed-size";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    int inputBytes = (int) setup.getParameters().getLong("input_bytes", 0, 64);
    int outputBytes = (int) setup.getParameters().getLong("output_bytes", 0, 64);
    return step -> {
      long value = inputBytes == 0 ? 0 : step.getInput(0).getLong(inputBytes - Long.BYTES);
      step.getOutput().allocate(outputBytes).setLong(0, value);
    };
  }
}

package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;

/**
 * Outputs its tick in {@code output_bytes}, or with {@code copies} the tick in its input. With
 * {@code input_bytes}, it throws unless its input has that size and holds the current tick.
 */
public final class TickCheckType implements ComponentType {
  @Override
  public String getName() {
    return "probe";
  }

  @Override
  public Component create(Setup setup) {
    int inputBytes = setup.getParameters().getInt("input_bytes", 0, 64, 0);
    int outputBytes = setup.getParameters().getInt("output_bytes", Long.BYTES, 64, 24);
    boolean copies = setup.getParameters().getBoolean("copies", false);
    return step -> {
      if (inputBytes > 0
          && (step.getInput(0).getSizeBytes() < inputBytes
              || step.getInput(0).getLong(0) != step.getTick())) {
        throw new IllegalArgumentException("the input is too short, or of another tick");
      }
      step.getOutput()
          .allocate(outputBytes)
          .setLong(0, copies ? step.getInput(0).getLong(0) : step.getTick());
    };
  }
}

package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import io.bumpless.sdk.simulation.InjectedNoise;

/**
 * Outputs its step count, and with {@code reads_noise} a second word of its state. From {@code
 * noise_tick} on, each step writes a random value to that word.
 */
public final class NoisyStateType implements ComponentType {
  static final String NAME = "noisy-state";
  private static final int COUNT_INDEX = 0;
  private static final int NOISE_INDEX = 1;

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    long noiseTick = setup.getParameters().getLong("noise_tick", 0, Long.MAX_VALUE);
    boolean readsNoise = setup.getParameters().getBoolean("reads_noise", false);
    Table words = setup.declareTable("words", Long.BYTES, 2);
    return step -> {
      words.setLong(COUNT_INDEX, 0, words.getLong(COUNT_INDEX, 0) + 1);
      if (step.getTick() >= noiseTick) {
        words.setLong(
            NOISE_INDEX, 0, 31 * words.getLong(NOISE_INDEX, 0) + InjectedNoise.drawLong());
      }
      var output = step.getOutput().allocate(2 * Long.BYTES);
      output.setLong(0, words.getLong(COUNT_INDEX, 0));
      output.setLong(Long.BYTES, readsNoise ? words.getLong(NOISE_INDEX, 0) : 0);
    };
  }
}

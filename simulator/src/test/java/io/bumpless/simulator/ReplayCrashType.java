package io.bumpless.simulator;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import io.bumpless.sdk.simulation.InjectedErrors;

/**
 * Outputs its step count. An instance that has not run the first step meets an error of the machine
 * in its first {@code crash_count} attempts of {@code crash_tick}.
 */
public final class ReplayCrashType implements ComponentType {
  static final String NAME = "replay-crash";

  // The component is created again after a crash, but not its type.
  private boolean hasRunFirstStep;
  private long attemptCount;

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public Component create(Setup setup) {
    long crashTick = setup.getParameters().getLong("crash_tick", 0, Long.MAX_VALUE);
    long crashCount = setup.getParameters().getLong("crash_count", 0, Long.MAX_VALUE);
    Table count = setup.declareTable("count", Long.BYTES, 1);
    return step -> {
      hasRunFirstStep |= count.getLong(0, 0) == 0;
      if (step.getTick() == crashTick && !hasRunFirstStep && attemptCount++ < crashCount) {
        throw InjectedErrors.createOutOfMemoryError();
      }
      count.setLong(0, 0, count.getLong(0, 0) + 1);
      step.getOutput().allocate(Long.BYTES).setLong(0, count.getLong(0, 0));
    };
  }
}

package io.bumpless.components.protection;

import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.Table;
import org.jspecify.annotations.Nullable;

/**
 * The signal that releases a dispatcher's latch. Only one that was sent after the trip counts, so
 * neither a held nor a delayed reset releases a later trip.
 */
final class ResetSignal {
  private final int inputIndex;
  private final Table tripTick;

  private ResetSignal(Setup setup) {
    inputIndex = setup.getInputNames().size() - 1;
    tripTick = setup.declareTable("trip_tick", Long.BYTES, 1);
  }

  /** Returns null without the parameter {@code reset_signal}, which must name the last input. */
  static @Nullable ResetSignal declareIfNamed(Setup setup) {
    String name = setup.getParameters().getString("reset_signal", "");
    if (name.isEmpty()) {
      return null;
    }
    if (setup.getDelayedInputCount() == 0 || !setup.getInputNames().getLast().equals(name)) {
      throw new IllegalArgumentException(
          "reset_signal=" + name + " must be the last entry of delayed_inputs");
    }
    return new ResetSignal(setup);
  }

  void recordTrip(Step step) {
    tripTick.setLong(0, 0, step.getTick());
  }

  boolean followsTrip(Step step) {
    return step.getInput(inputIndex).isPresent()
        && step.getTick() - step.getInputAgeTicks(inputIndex) > tripTick.getLong(0, 0);
  }
}

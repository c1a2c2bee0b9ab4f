package io.bumpless.components.protection;

import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Output;
import io.bumpless.sdk.ReadableBytes;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.Table;
import java.util.function.ToDoubleFunction;

/**
 * A definite-time protection stage: it trips once its condition has held for {@code delay_ticks}.
 * The timer is state, so it keeps running through a change of version, setting or machine.
 */
final class Relay implements Component {
  private static final int PICKUP_ID_OFFSET = 0;
  private static final int PICKUP_TICK_OFFSET = 8;
  private static final int LAST_TICK_OFFSET = 16;
  private static final int TIMER_BYTES = 24;

  private final Condition condition;
  private final int samplePhasorCount;
  private final long delayTicks;
  private final long maxGapTicks;
  private final Table timer;

  Relay(Setup setup, ToDoubleFunction<ReadableBytes> marginFunction) {
    this(setup, 0, new Condition.Margin(marginFunction));
  }

  Relay(Setup setup, int samplePhasorCount, Condition condition) {
    if (setup.getInputNames().size() != 1) {
      throw new IllegalArgumentException(
          "a protection stage has one input, not " + setup.getInputNames().size());
    }
    this.condition = condition;
    this.samplePhasorCount = samplePhasorCount;
    delayTicks = setup.getParameters().getLong("delay_ticks", 0, Integer.MAX_VALUE);
    maxGapTicks = setup.getParameters().getLong("max_gap_ticks", 0, Integer.MAX_VALUE, 2);
    timer = setup.declareTable("timer", TIMER_BYTES, 1);
    setup.setStateFormat("relay/1");
    setup.setInputType(0, PhasorFrame.TYPE);
    setup.setOutputType(RelayState.TYPE);
  }

  @Override
  public void step(Step step) {
    Input frame = step.getInput(0);
    RelayState state = frame.isPresent() ? advanceTimer(step.getTick(), frame) : RelayState.UNKNOWN;
    state.writeTo(step.getOutput());
  }

  @Override
  public void writeSampleInput(int inputIndex, long tick, Output sample) {
    PhasorFrame.allocateFrame(sample, samplePhasorCount, 50, 0);
  }

  private RelayState advanceTimer(long tick, ReadableBytes frame) {
    int previousId = (int) timer.getLong(0, PICKUP_ID_OFFSET);
    int pickupId = condition.findPickup(frame);
    if (pickupId == Condition.NONE) {
      // Only a normal value of the measurement that picked up resets the timer.
      if (!condition.isUnknown(frame, previousId)) {
        timer.setLong(0, PICKUP_ID_OFFSET, Condition.NONE);
      }
      return condition.isUnknown(frame, Condition.ANY) ? RelayState.UNKNOWN : RelayState.NORMAL;
    }
    long gapTicks = tick - timer.getLong(0, LAST_TICK_OFFSET) - 1;
    if (previousId == Condition.NONE || gapTicks > maxGapTicks) {
      timer.setLong(0, PICKUP_TICK_OFFSET, tick);
    }
    timer.setLong(0, PICKUP_ID_OFFSET, pickupId);
    timer.setLong(0, LAST_TICK_OFFSET, tick);
    return tick - timer.getLong(0, PICKUP_TICK_OFFSET) >= delayTicks
        ? RelayState.TRIPPED
        : RelayState.PICKED_UP;
  }
}

package io.bumpless.components.protection;

import io.bumpless.components.phasor.EarlierFrames;
import io.bumpless.components.phasor.FrameView;
import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Output;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * A definite-time protection stage: it trips once its condition has held for {@code delay_ticks}.
 * The timer is state, so it keeps running through a change of version, setting or machine.
 */
final class Relay implements Component {
  private final Condition condition;
  private final int samplePhasorCount;
  private final long delayTicks;
  private final long maxGapTicks;
  private final RelayTimer timer;

  Relay(Setup setup, ToDoubleFunction<FrameView> marginFunction) {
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
    timer = new RelayTimer(setup, samplePhasorCount > 0);
    setup.setStateFormat("relay/1");
    setup.setInputType(0, PhasorFrame.TYPE);
    setup.setOutputType(RelayState.TYPE);
  }

  @Override
  public void step(Step step) {
    Input input = step.getInput(0);
    RelayState state =
        input.isPresent() ? evaluateFrames(step.getTick(), input) : RelayState.UNKNOWN;
    state.writeTo(step.getOutput());
  }

  @Override
  public void writeSampleInput(int inputIndex, long tick, Output sample) {
    PhasorFrame.allocateFrame(sample, samplePhasorCount, 50, 0);
  }

  /**
   * A frame between two ticks can reset the timer, and trip a stage without delay. It cannot end a
   * delay, which counts whole ticks.
   */
  private RelayState evaluateFrames(long tick, Input input) {
    Collection<FrameView> earlierFrames = EarlierFrames.readFrames(input).values();
    boolean hasPickup = false;
    for (FrameView frame : earlierFrames) {
      hasPickup |= !condition.findPickups(frame).isEmpty();
    }
    // The checksum covers the whole payload, so it is verified only if those frames have an effect.
    boolean hasEffect = hasPickup || (!earlierFrames.isEmpty() && !timer.readPickups().isEmpty());
    if (!hasEffect || !EarlierFrames.isIntact(input)) {
      return advanceTimer(tick, FrameView.ofNewest(input));
    }
    for (FrameView frame : earlierFrames) {
      if (condition.findPickups(frame).isEmpty()) {
        endNormalPickups(frame);
      }
    }
    RelayState state = advanceTimer(tick, FrameView.ofNewest(input));
    if (!hasPickup || state == RelayState.TRIPPED) {
      return state;
    }
    return delayTicks == 0 ? RelayState.TRIPPED : RelayState.PICKED_UP;
  }

  /** Only normal values of the measurements that picked up reset the timer. */
  private void endNormalPickups(FrameView frame) {
    List<Pickup> pickups = timer.readPickups();
    if (pickups.removeIf(pickup -> !condition.isUnknown(frame, pickup.id()))) {
      timer.writeState(pickups, timer.getPickupTick(), timer.getLastTick());
    }
  }

  private RelayState advanceTimer(long tick, FrameView frame) {
    BitSet pickupIds = condition.findPickups(frame);
    if (pickupIds.isEmpty()) {
      endNormalPickups(frame);
      return condition.isUnknown(frame, Condition.ANY) ? RelayState.UNKNOWN : RelayState.NORMAL;
    }
    List<Pickup> previous = timer.readPickups();
    long gapTicks = tick - timer.getLastTick() - 1;
    // A state that was imported from a cluster with a higher rate_hz has ticks in the future.
    previous.removeIf(
        pickup -> gapTicks < 0 || countMissingTicks(pickup, gapTicks, frame) > maxGapTicks);
    long pickupTick = previous.isEmpty() ? tick : timer.getPickupTick();
    timer.writeState(mergePickups(previous, pickupIds, gapTicks + 1, frame), pickupTick, tick);
    return tick - pickupTick >= delayTicks ? RelayState.TRIPPED : RelayState.PICKED_UP;
  }

  /**
   * The gap of a pickup ends only if its own measurement returns. The latest pickup of an earlier
   * release names no measurement, so any pickup ends its gap.
   */
  private long countMissingTicks(Pickup pickup, long gapTicks, FrameView frame) {
    boolean isGapOpen =
        (pickup.id() != Condition.ANY || pickup.ageTicks() > 0)
            && condition.isUnknown(frame, pickup.id());
    return pickup.ageTicks() + gapTicks + (isGapOpen ? 1 : 0);
  }

  /** Orders the pickups for storage: one that is current, then the earlier ones, then the rest. */
  private Collection<Pickup> mergePickups(
      List<Pickup> previous, BitSet pickupIds, long elapsedTicks, FrameView frame) {
    Deque<Pickup> merged = new ArrayDeque<>();
    for (Pickup pickup : previous) {
      long ageTicks = pickup.ageTicks() + elapsedTicks;
      if (pickupIds.get(pickup.id())) {
        pickupIds.clear(pickup.id());
        merged.addFirst(new Pickup(pickup.id(), 0));
      } else if (ageTicks <= maxGapTicks && condition.isUnknown(frame, pickup.id())) {
        merged.add(new Pickup(pickup.id(), ageTicks));
      }
    }
    boolean hasCurrent = !merged.isEmpty() && merged.getFirst().ageTicks() == 0;
    for (int id = pickupIds.nextSetBit(0); id >= 0; id = pickupIds.nextSetBit(id + 1)) {
      if (hasCurrent) {
        merged.addLast(new Pickup(id, 0));
      } else {
        merged.addFirst(new Pickup(id, 0));
        hasCurrent = true;
      }
    }
    return merged;
  }
}

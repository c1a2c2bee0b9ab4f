package io.bumpless.components.protection;

import io.bumpless.components.phasor.FrameView;
import java.util.BitSet;
import java.util.function.ToDoubleFunction;

/** What a protection stage watches in a frame. Its measurements have ids above {@link #ANY}. */
interface Condition {
  int ANY = 1;

  /** Returns a new set of the measurements that are beyond the threshold. */
  BitSet findPickups(FrameView frame);

  /** Returns true if that measurement is missing or not good. */
  boolean isUnknown(FrameView frame, int measurementId);

  /** A single measurement. Its margin is negative beyond the threshold, and NaN if unknown. */
  record Margin(ToDoubleFunction<FrameView> function) implements Condition {
    @Override
    public BitSet findPickups(FrameView frame) {
      BitSet pickupIds = new BitSet();
      pickupIds.set(ANY, function.applyAsDouble(frame) < 0);
      return pickupIds;
    }

    @Override
    public boolean isUnknown(FrameView frame, int measurementId) {
      return Double.isNaN(function.applyAsDouble(frame));
    }
  }
}

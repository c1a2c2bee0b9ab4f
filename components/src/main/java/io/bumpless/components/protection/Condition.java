package io.bumpless.components.protection;

import io.bumpless.sdk.ReadableBytes;
import java.util.function.ToDoubleFunction;

/** What a protection stage watches in a frame. Its measurements have ids above {@link #ANY}. */
interface Condition {
  int NONE = 0;
  int ANY = 1;

  /** Returns the measurement that is furthest beyond the threshold, or {@link #NONE}. */
  int findPickup(ReadableBytes frame);

  /** Returns true if that measurement is missing or not good. */
  boolean isUnknown(ReadableBytes frame, int measurementId);

  /** A single measurement. Its margin is negative beyond the threshold, and NaN if unknown. */
  record Margin(ToDoubleFunction<ReadableBytes> function) implements Condition {
    @Override
    public int findPickup(ReadableBytes frame) {
      return function.applyAsDouble(frame) < 0 ? ANY : NONE;
    }

    @Override
    public boolean isUnknown(ReadableBytes frame, int measurementId) {
      return Double.isNaN(function.applyAsDouble(frame));
    }
  }
}

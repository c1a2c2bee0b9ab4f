package io.bumpless.components.protection;

import io.bumpless.sdk.ReadableBytes;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** What a protection stage watches in a frame. Its measurements have ids above {@link #ANY}. */
interface Condition {
  int ANY = 1;

  /** Returns the measurements that are beyond the threshold. */
  List<Integer> findPickups(ReadableBytes frame);

  /** Returns true if that measurement is missing or not good. */
  boolean isUnknown(ReadableBytes frame, int measurementId);

  /** A single measurement. Its margin is negative beyond the threshold, and NaN if unknown. */
  record Margin(ToDoubleFunction<ReadableBytes> function) implements Condition {
    @Override
    public List<Integer> findPickups(ReadableBytes frame) {
      return function.applyAsDouble(frame) < 0 ? List.of(ANY) : List.of();
    }

    @Override
    public boolean isUnknown(ReadableBytes frame, int measurementId) {
      return Double.isNaN(function.applyAsDouble(frame));
    }
  }
}

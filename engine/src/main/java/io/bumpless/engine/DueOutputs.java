package io.bumpless.engine;

import io.bumpless.model.HeldValue;
import io.bumpless.model.StepRate;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of a slow component that its consumers have yet to see. In a cluster, the gateways
 * keep them.
 */
public final class DueOutputs {
  private final NavigableMap<Long, byte[]> sealedByDueTick = new TreeMap<>();

  /** Takes the {@code output} of {@code tick}, and forgets what was due before that. */
  public void recordTick(long tick, StepRate rate, Value output) {
    if (rate.hasLongPeriod()) {
      sealedByDueTick.headMap(tick).clear();
      if (output.kind() == ValueKind.PRESENT) {
        sealedByDueTick.put(tick + rate.latencyTicks(), HeldValue.encode(tick, output));
      }
    }
  }

  /** Returns what gateways seal into {@code tick}, or null. */
  public byte @Nullable [] findOutput(long tick) {
    return sealedByDueTick.get(tick);
  }

  /**
   * Like {@link #findOutput}, in a run that has begun at {@code firstTick}. For a step before that
   * tick, it takes what the gateways have {@code recorded}.
   */
  public byte @Nullable [] findOutput(long tick, long firstTick, Value recorded) {
    byte[] computed = findOutput(tick);
    return computed == null
            && recorded.kind() == ValueKind.PRESENT
            && HeldValue.decode(recorded).originTick() < firstTick
        ? recorded.copyPayload()
        : computed;
  }

  void clear() {
    sealedByDueTick.clear();
  }
}

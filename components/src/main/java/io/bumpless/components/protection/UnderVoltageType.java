package io.bumpless.components.protection;

import io.bumpless.components.phasor.Indexes;
import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.components.phasor.Quality;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.ReadableBytes;
import io.bumpless.sdk.Setup;
import java.util.Arrays;

/** The {@code under-voltage} type: picks up when the lowest of some voltages is below a limit. */
public final class UnderVoltageType implements ComponentType {
  @Override
  public String getName() {
    return "under-voltage";
  }

  @Override
  public Component create(Setup setup) {
    double thresholdPu = setup.getParameters().getDouble("threshold_pu", 0, 2, 0.9);
    int[] phasorIndexes =
        Indexes.readList(setup.getParameters(), "phasors", PhasorFrame.MAX_PHASORS);
    int phasorCount = Arrays.stream(phasorIndexes).max().orElseThrow() + 1;
    return new Relay(
        setup, phasorCount, frame -> evaluatePhasors(frame, phasorIndexes, thresholdPu));
  }

  private static Condition evaluatePhasors(
      ReadableBytes frame, int[] phasorIndexes, double thresholdPu) {
    long pickupBits = 0;
    long unknownBits = 0;
    for (int index : phasorIndexes) {
      long bit = 2L << (index % (Long.SIZE - 1));
      double magnitudePu =
          Math.hypot(PhasorFrame.getReal(frame, index), PhasorFrame.getImaginary(frame, index));
      if (PhasorFrame.getQuality(frame, index) != Quality.GOOD || !Double.isFinite(magnitudePu)) {
        // Bit 0 is a stored pickup that names no phasor.
        unknownBits |= bit | 1;
      } else if (magnitudePu < thresholdPu) {
        pickupBits |= bit;
      }
    }
    return new Condition(pickupBits, unknownBits);
  }
}

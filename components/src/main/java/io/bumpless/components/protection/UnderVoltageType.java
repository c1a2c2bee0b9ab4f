package io.bumpless.components.protection;

import io.bumpless.components.phasor.FrameView;
import io.bumpless.components.phasor.Indexes;
import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.util.Arrays;
import java.util.BitSet;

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
    Arrays.sort(phasorIndexes);
    int phasorCount = Arrays.stream(phasorIndexes).max().orElseThrow() + 1;
    return new Relay(setup, phasorCount, new LowVoltage(phasorIndexes, thresholdPu));
  }

  /** {@code phasorIndexes} is sorted. */
  private record LowVoltage(int[] phasorIndexes, double thresholdPu) implements Condition {
    private static final int FIRST_PHASOR_ID = ANY + 1;

    @Override
    public BitSet findPickups(FrameView frame) {
      BitSet pickupIds = new BitSet();
      for (int index : phasorIndexes) {
        if (readMagnitude(frame, index) < thresholdPu) {
          pickupIds.set(FIRST_PHASOR_ID + index);
        }
      }
      return pickupIds;
    }

    @Override
    public boolean isUnknown(FrameView frame, int measurementId) {
      if (measurementId != ANY) {
        int index = measurementId - FIRST_PHASOR_ID;
        return Arrays.binarySearch(phasorIndexes, index) >= 0
            && !Double.isFinite(readMagnitude(frame, index));
      }
      for (int index : phasorIndexes) {
        if (!Double.isFinite(readMagnitude(frame, index))) {
          return true;
        }
      }
      return false;
    }

    /** Returns NaN if the phasor is not good. */
    private static double readMagnitude(FrameView frame, int index) {
      return frame.isGood(index)
          ? Math.hypot(frame.getReal(index), frame.getImaginary(index))
          : Double.NaN;
    }
  }
}

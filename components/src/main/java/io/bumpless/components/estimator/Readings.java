package io.bumpless.components.estimator;

import io.bumpless.components.phasor.FrameView;
import io.bumpless.components.phasor.Median;
import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Step;
import java.util.Arrays;

/** One instant's measured values. It is scratch space: each step overwrites all of it. */
final class Readings {
  private final MeasurementModel model;
  private final double[] weightedValues;
  private final long[] goodBits;
  private final Median frequency;
  private final Median rocof;

  Readings(MeasurementModel model) {
    this.model = model;
    weightedValues = new double[2 * model.measurements().size()];
    goodBits = new long[Math.ceilDiv(model.measurements().size(), Long.SIZE)];
    frequency = new Median(model.phasorCounts().size());
    rocof = new Median(model.phasorCounts().size());
  }

  void clear() {
    Arrays.fill(goodBits, 0);
    Arrays.fill(weightedValues, 0);
    frequency.clear();
    rocof.clear();
  }

  /** Reads the newest frame of each input. */
  void readInputs(Step step) {
    clear();
    int firstIndex = 0;
    for (int inputIndex = 0; inputIndex < model.phasorCounts().size(); inputIndex++) {
      Input frame = step.getInput(inputIndex);
      int phasorCount = model.phasorCounts().get(inputIndex);
      if (frame.isPresent()) {
        FrameView newest = FrameView.ofNewest(frame);
        if (newest.phasorCount() != phasorCount
            || !PhasorFrame.hasWholePhasors(frame.getSizeBytes())) {
          throw new IllegalArgumentException(
              "input "
                  + inputIndex
                  + " does not have the "
                  + phasorCount
                  + " phasors of its measurements");
        }
        readFrame(newest, firstIndex);
      }
      firstIndex += phasorCount;
    }
  }

  /** Returns each measurement's real and imaginary part, times its weight. */
  double[] getWeightedValues() {
    return weightedValues;
  }

  /** Returns a bit for each measurement, which is set if it may be used. */
  long[] getGoodBits() {
    return goodBits;
  }

  void excludeMeasurement(int index) {
    goodBits[index / Long.SIZE] &= ~(1L << index);
  }

  boolean isUsed(int index) {
    return (goodBits[index / Long.SIZE] & (1L << index)) != 0;
  }

  Median getFrequency() {
    return frequency;
  }

  Median getRocof() {
    return rocof;
  }

  /** Adds the values of one input, whose first measurement has {@code firstIndex}. */
  void readFrame(FrameView frame, int firstIndex) {
    frequency.add(frame.getFrequencyHz());
    rocof.add(frame.getRocof());
    for (int phasorIndex = 0; phasorIndex < frame.phasorCount(); phasorIndex++) {
      if (frame.isGood(phasorIndex)) {
        int index = firstIndex + phasorIndex;
        double weight = model.measurements().get(index).weight();
        goodBits[index / Long.SIZE] |= 1L << index;
        weightedValues[2 * index] = weight * frame.getReal(phasorIndex);
        weightedValues[2 * index + 1] = weight * frame.getImaginary(phasorIndex);
      }
    }
  }
}

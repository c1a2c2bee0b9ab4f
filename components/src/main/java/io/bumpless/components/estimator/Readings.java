package io.bumpless.components.estimator;

import io.bumpless.components.phasor.Median;
import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.components.phasor.Quality;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.WritableBytes;
import java.util.Arrays;

/** One tick's measured values. It is scratch space: each step overwrites all of it. */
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

  void readInputs(Step step) {
    Arrays.fill(goodBits, 0);
    Arrays.fill(weightedValues, 0);
    frequency.clear();
    rocof.clear();
    int firstIndex = 0;
    for (int inputIndex = 0; inputIndex < step.getInputCount(); inputIndex++) {
      Input frame = step.getInput(inputIndex);
      int phasorCount = model.phasorCounts().get(inputIndex);
      if (frame.isPresent()) {
        if (frame.getSizeBytes() != PhasorFrame.getSizeBytes(phasorCount)) {
          throw new IllegalArgumentException(
              "input "
                  + inputIndex
                  + " does not have the "
                  + phasorCount
                  + " phasors of its measurements");
        }
        readFrame(frame, firstIndex, phasorCount);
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

  WritableBytes allocateOutput(Step step) {
    return PhasorFrame.allocateFrame(
        step.getOutput(), model.busCount(), frequency.computeValue(), rocof.computeValue());
  }

  private void readFrame(Input frame, int firstIndex, int phasorCount) {
    frequency.add(PhasorFrame.getFrequencyHz(frame));
    rocof.add(PhasorFrame.getRocof(frame));
    for (int phasorIndex = 0; phasorIndex < phasorCount; phasorIndex++) {
      if (PhasorFrame.getQuality(frame, phasorIndex) == Quality.GOOD) {
        int index = firstIndex + phasorIndex;
        double weight = model.measurements().get(index).weight();
        goodBits[index / Long.SIZE] |= 1L << index;
        weightedValues[2 * index] = weight * PhasorFrame.getReal(frame, phasorIndex);
        weightedValues[2 * index + 1] = weight * PhasorFrame.getImaginary(frame, phasorIndex);
      }
    }
  }
}

package io.bumpless.components.estimator;

import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.components.phasor.Quality;
import io.bumpless.sdk.Output;
import io.bumpless.sdk.Parameters;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.WritableBytes;
import java.util.ArrayList;
import java.util.List;

/**
 * The grid and the measurements that an estimator's parameters declare.
 *
 * @param busNumbers in the row order of {@code mpc.bus}
 * @param measurements those of all inputs, in order
 * @param phasorCounts how many of them each input has
 */
record MeasurementModel(
    List<Integer> busNumbers, List<Measurement> measurements, List<Integer> phasorCounts) {

  /** Reads the parameters, and declares the payload types. */
  static MeasurementModel readSetup(Setup setup) {
    Parameters parameters = setup.getParameters();
    MatpowerCase grid = MatpowerReader.readCase(parameters.getString("case"));
    double voltageSigmaPu = parameters.getDouble("voltage_sigma_pu", 1e-6, 1, 0.002);
    double currentSigmaPu = parameters.getDouble("current_sigma_pu", 1e-6, 1, 0.01);
    String[] namesByInput =
        parameters.getString("measurements").replaceAll("[\\[\\]\"]", "").split(",", -1);
    if (namesByInput.length != setup.getInputNames().size()) {
      throw new IllegalArgumentException(
          "parameter measurements has %d entries; expected one for each of the %d inputs"
              .formatted(namesByInput.length, setup.getInputNames().size()));
    }
    List<Measurement> measurements = new ArrayList<>();
    List<Integer> phasorCounts = new ArrayList<>();
    for (String inputNames : namesByInput) {
      String[] names = inputNames.strip().split("\\s+", -1);
      for (String name : names) {
        measurements.add(Measurement.parseName(name, grid, voltageSigmaPu, currentSigmaPu));
      }
      setup.setInputType(phasorCounts.size(), PhasorFrame.TYPE);
      phasorCounts.add(names.length);
    }
    setup.setOutputType(PhasorFrame.TYPE);
    Integer[] busNumbers = new Integer[grid.busIndexes().size()];
    grid.busIndexes().forEach((number, index) -> busNumbers[index] = number);
    return new MeasurementModel(List.of(busNumbers), measurements, phasorCounts);
  }

  int busCount() {
    return busNumbers.size();
  }

  void writeSampleInput(int inputIndex, Output sample) {
    WritableBytes frame = PhasorFrame.allocateFrame(sample, phasorCounts.get(inputIndex), 50, 0);
    PhasorFrame.setPhasor(frame, 0, 1, 0, Quality.GOOD);
  }
}

package io.bumpless.components.estimator;

import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.components.phasor.Quality;
import io.bumpless.sdk.Output;
import io.bumpless.sdk.Parameters;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.WritableBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The grid and the measurements that an estimator's parameters declare.
 *
 * @param busNumbers in the row order of {@code mpc.bus}
 * @param measurements those of all inputs, in order
 * @param phasorCounts how many of them each input has, up to the inputs of {@code statuses}
 * @param statuses in the order of their inputs
 */
record MeasurementModel(
    List<Integer> busNumbers,
    List<Measurement> measurements,
    List<Integer> phasorCounts,
    List<MatpowerCase.Branch> branches,
    List<BranchStatus> statuses) {

  /** Reads the parameters, and declares the payload types. */
  static MeasurementModel readSetup(Setup setup) {
    Parameters parameters = setup.getParameters();
    MatpowerCase declared = MatpowerReader.readCase(parameters.getString("case"));
    double voltageSigmaPu = parameters.getDouble("voltage_sigma_pu", 1e-6, 1, 0.002);
    double currentSigmaPu = parameters.getDouble("current_sigma_pu", 1e-6, 1, 0.01);
    List<String[]> namesByInput = readNames(parameters, "measurements");
    List<String[]> statusNamesByInput =
        parameters.contains("branch_status") ? readNames(parameters, "branch_status") : List.of();
    if (namesByInput.size() + statusNamesByInput.size() != setup.getInputNames().size()) {
      throw new IllegalArgumentException(
          "parameter measurements has %d entries%s; expected one for each of the %d inputs"
              .formatted(
                  namesByInput.size(),
                  statusNamesByInput.isEmpty()
                      ? ""
                      : ", and branch_status " + statusNamesByInput.size(),
                  setup.getInputNames().size()));
    }
    List<BranchStatus> statuses = new ArrayList<>();
    for (int index = 0; index < statusNamesByInput.size(); index++) {
      for (String name : statusNamesByInput.get(index)) {
        statuses.add(BranchStatus.parseName(name, namesByInput.size() + index, declared));
      }
    }
    MatpowerCase grid = declared.enableBranches(statuses);
    List<Measurement> measurements = new ArrayList<>();
    List<Integer> phasorCounts = new ArrayList<>();
    for (String[] names : namesByInput) {
      for (String name : names) {
        measurements.add(Measurement.parseName(name, grid, voltageSigmaPu, currentSigmaPu));
      }
      setup.setInputType(phasorCounts.size(), PhasorFrame.TYPE);
      phasorCounts.add(names.length);
    }
    setup.setOutputType(PhasorFrame.TYPE);
    Integer[] busNumbers = new Integer[grid.busIndexes().size()];
    grid.busIndexes().forEach((number, index) -> busNumbers[index] = number);
    return new MeasurementModel(
        List.of(busNumbers), measurements, phasorCounts, grid.branches(), statuses);
  }

  int busCount() {
    return busNumbers.size();
  }

  void writeSampleInput(int inputIndex, Output sample) {
    if (inputIndex >= phasorCounts.size()) {
      writeSampleStatuses(inputIndex, sample);
      return;
    }
    WritableBytes frame = PhasorFrame.allocateFrame(sample, phasorCounts.get(inputIndex), 50, 0);
    PhasorFrame.setPhasor(frame, 0, 1, 0, Quality.GOOD);
  }

  private void writeSampleStatuses(int inputIndex, Output sample) {
    List<BranchStatus> own =
        statuses.stream().filter(status -> status.inputIndex() == inputIndex).toList();
    int columnCount = own.stream().mapToInt(BranchStatus::column).max().orElseThrow() + 1;
    WritableBytes row = sample.allocate(columnCount * Double.BYTES);
    own.forEach(status -> row.setDouble(status.column() * Double.BYTES, status.getClosedValue()));
  }

  /** Reads a list with an entry for each input, which holds names separated by spaces. */
  private static List<String[]> readNames(Parameters parameters, String parameterName) {
    return Stream.of(
            parameters.getString(parameterName).replaceAll("[\\[\\]\"]", "").split(",", -1))
        .map(entry -> entry.strip().split("\\s+", -1))
        .toList();
  }
}

package io.bumpless.components.estimator;

import io.bumpless.components.phasor.SensorRow;
import io.bumpless.sdk.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Follows the breakers of a grid. A branch enters the equations only through its measured currents,
 * so excluding those opens it. It is scratch space, and keeps no position between steps.
 */
final class Switching {
  /** The margins by which a current must exceed noise, and the charging of an open-ended line. */
  private static final double MIN_SIGMAS = 5;

  private static final double MIN_CHARGING_RATIO = 2;

  private final MeasurementModel model;
  private final int[] switchedMeasurementIndexes;
  private final BranchStatus.Position[] positionsByBranch;

  Switching(MeasurementModel model) {
    this.model = model;
    BitSet switchedBranches = new BitSet();
    model.statuses().forEach(status -> switchedBranches.set(status.branchIndex()));
    positionsByBranch = new BranchStatus.Position[switchedBranches.length()];
    switchedMeasurementIndexes =
        IntStream.range(0, switchedBranches.isEmpty() ? 0 : model.measurements().size())
            .filter(
                index -> {
                  int branchIndex = model.measurements().get(index).branchIndex();
                  return branchIndex != Measurement.NO_BRANCH && switchedBranches.get(branchIndex);
                })
            .toArray();
  }

  /**
   * Excludes the currents of open branches. If the position is unknown, a current counts only if it
   * is too large for an open branch.
   */
  void excludeOpenBranches(Step step, Readings readings) {
    readPositions(step);
    double[] values = readings.getWeightedValues();
    for (int index : switchedMeasurementIndexes) {
      Measurement current = model.measurements().get(index);
      double chargingPu =
          Math.abs(model.branches().get(current.branchIndex()).chargingSusceptance());
      boolean isClosed =
          switch (positionsByBranch[current.branchIndex()]) {
            case CLOSED -> true;
            case OPEN -> false;
            case UNKNOWN ->
                Math.hypot(values[2 * index], values[2 * index + 1])
                    > MIN_SIGMAS + MIN_CHARGING_RATIO * chargingPu * current.weight();
          };
      if (!isClosed) {
        readings.excludeMeasurement(index);
      }
    }
  }

  /** The earlier frames of a tick share its equations, so a branch must be closed in all. */
  private void readPositions(Step step) {
    Arrays.fill(positionsByBranch, BranchStatus.Position.CLOSED);
    List<SensorRow> rows = new ArrayList<>();
    int inputIndex = -1;
    BranchStatus unknown = null;
    for (BranchStatus status : model.statuses()) {
      if (status.inputIndex() != inputIndex) {
        inputIndex = status.inputIndex();
        rows.clear();
        rows.add(SensorRow.ofNewest(step.getInput(inputIndex)));
        rows.addAll(SensorRow.readEarlierFrames(step.getInput(inputIndex)).values());
      }
      for (SensorRow row : rows) {
        BranchStatus.Position position = status.readPosition(row);
        positionsByBranch[status.branchIndex()] =
            position.combineWith(positionsByBranch[status.branchIndex()]);
        // An absent input is already reported, as a silent substation.
        if (position == BranchStatus.Position.UNKNOWN && row.columnCount() > 0) {
          unknown = status;
        }
      }
    }
    if (unknown != null) {
      step.raiseAlarm("the status of branch " + (unknown.branchIndex() + 1) + " is invalid");
    }
  }
}

package io.bumpless.components.estimator;

import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Table;
import io.bumpless.sdk.WritableBytes;

/** The state of an estimator: the last estimate of each bus, which is the start of its record. */
record BusVoltages(Table table) {
  static final String TABLE_NAME = "buses";
  static final int VOLTAGE_BYTES = 2 * Double.BYTES;

  /** Converts between the formats of the two versions, in either direction. */
  static void planMigration(MigrationPlan plan) {
    String format = plan.getSourceFormat();
    if (!format.equals(Estimator.STATE_FORMAT) && !format.equals(RobustEstimator.STATE_FORMAT)) {
      throw new IllegalArgumentException("state of format \"" + format + "\" is not an estimate");
    }
    if (!format.equals(plan.getTargetFormat())) {
      plan.convertTable(
          TABLE_NAME,
          (_, source, target) -> {
            target.setDouble(0, source.getDouble(0));
            target.setDouble(Double.BYTES, source.getDouble(Double.BYTES));
          });
    }
  }

  void storeEstimate(int busIndex, LeastSquares solution) {
    table.setDouble(busIndex, 0, solution.getReal(busIndex));
    table.setDouble(busIndex, Double.BYTES, solution.getImaginary(busIndex));
  }

  void writePhasor(WritableBytes frame, int busIndex, int quality) {
    PhasorFrame.setPhasor(
        frame,
        busIndex,
        table.getDouble(busIndex, 0),
        table.getDouble(busIndex, Double.BYTES),
        quality);
  }
}

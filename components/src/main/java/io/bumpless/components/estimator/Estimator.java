package io.bumpless.components.estimator;

import io.bumpless.components.phasor.Quality;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.DerivedCache;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Output;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.WritableBytes;

/** A linear weighted-least-squares estimator of all bus voltages, from phasor measurements. */
final class Estimator implements Component {
  static final String STATE_FORMAT = "estimate/1";

  private final MeasurementModel model;
  private final Readings readings;
  private final Switching switching;
  private final EarlierEstimates earlierEstimates;
  private final DerivedCache<LeastSquares> equations;
  private final BusVoltages buses;

  Estimator(Setup setup) {
    model = MeasurementModel.readSetup(setup);
    readings = new Readings(model);
    switching = new Switching(model);
    earlierEstimates = new EarlierEstimates(model, readings);
    Jacobian jacobian = Jacobian.fromModel(model);
    equations = setup.declareCache(goodBits -> new LeastSquares(jacobian, goodBits));
    buses = new BusVoltages(setup, model, BusVoltages.VOLTAGE_BYTES);
    setup.setStateFormat(STATE_FORMAT);
  }

  @Override
  public void step(Step step) {
    buses.alignRecords();
    readings.readInputs(step);
    switching.excludeOpenBranches(step, readings);
    LeastSquares solution = equations.get(readings.getGoodBits());
    solution.solveVoltages(readings.getWeightedValues());
    WritableBytes frame = earlierEstimates.allocateOutput(step);
    for (int busIndex = 0; busIndex < model.busCount(); busIndex++) {
      int quality =
          (solution.isObservable(busIndex) ? Quality.GOOD : Quality.STALE)
              | (solution.isAccurate() ? Quality.GOOD : Quality.SUSPECT);
      if (quality == Quality.GOOD) {
        buses.storeEstimate(frame, busIndex, solution, quality);
      } else {
        buses.repeatEstimate(frame, busIndex, quality);
      }
    }
    earlierEstimates.writeEstimates(frame, solution, LeastSquares::isAccurate);
  }

  @Override
  public void writeSampleInput(int inputIndex, long tick, Output sample) {
    model.writeSampleInput(inputIndex, sample);
  }

  /** Accepts the second version's state, so that an upgrade can be reverted. */
  @Override
  public void planMigration(MigrationPlan plan) {
    BusVoltages.planMigration(plan);
  }
}

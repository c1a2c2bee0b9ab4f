package io.bumpless.components.estimator;

import io.bumpless.components.phasor.Quality;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.DerivedCache;
import io.bumpless.sdk.Metric;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Output;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.WritableBytes;

/**
 * The second version of the {@link Estimator}. If the residuals fail a chi-square test, it drops
 * the measurement with the largest normalized residual and solves again. Its state also holds the
 * age of each estimate, so that a stale one expires.
 */
final class RobustEstimator implements Component {
  static final String STATE_FORMAT = "estimate/2";

  private static final int AGE_OFFSET = BusVoltages.VOLTAGE_BYTES;
  private static final int RECORD_BYTES = AGE_OFFSET + Long.BYTES;

  /** The standard normal quantile for one false alarm in 10,000 ticks. */
  private static final double ALARM_QUANTILE = 3.719;

  private final MeasurementModel model;
  private final Readings readings;
  private final Switching switching;
  private final EarlierEstimates earlierEstimates;
  private final long holdTicks;
  private final DerivedCache<LeastSquares> equations;
  private final DerivedCache<LeastSquares> reducedEquations;

  private final BusVoltages buses;
  private final Metric rejectionCount;

  RobustEstimator(Setup setup) {
    model = MeasurementModel.readSetup(setup);
    readings = new Readings(model);
    switching = new Switching(model);
    earlierEstimates = new EarlierEstimates(model, readings);
    holdTicks = setup.getParameters().getLong("hold_ticks", 0, Integer.MAX_VALUE, 20);
    Jacobian jacobian = Jacobian.fromModel(model);
    equations = setup.declareCache(goodBits -> new LeastSquares(jacobian, goodBits));
    reducedEquations = setup.declareCache(goodBits -> new LeastSquares(jacobian, goodBits));
    buses = new BusVoltages(setup, model, RECORD_BYTES);
    rejectionCount = setup.declareMetric("rejected_measurements");
    setup.setStateFormat(STATE_FORMAT);
  }

  @Override
  public void step(Step step) {
    buses.alignRecords();
    readings.readInputs(step);
    switching.excludeOpenBranches(step, readings);
    LeastSquares solution = equations.get(readings.getGoodBits());
    solution.solveVoltages(readings.getWeightedValues());
    if (solution.isAccurate() && hasBadData(solution)) {
      int badIndex = findBadMeasurement(solution);
      if (badIndex >= 0) {
        step.log("rejected measurement " + model.measurements().get(badIndex).name());
        rejectionCount.add(1);
        readings.excludeMeasurement(badIndex);
        solution = reducedEquations.get(readings.getGoodBits());
        solution.solveVoltages(readings.getWeightedValues());
      }
    }
    int quality = isConsistent(solution) ? Quality.GOOD : Quality.SUSPECT;
    WritableBytes frame = earlierEstimates.allocateOutput(step);
    for (int busIndex = 0; busIndex < model.busCount(); busIndex++) {
      updateBus(frame, busIndex, solution, quality);
    }
    earlierEstimates.writeEstimates(frame, solution, RobustEstimator::isConsistent);
  }

  @Override
  public void writeSampleInput(int inputIndex, long tick, Output sample) {
    model.writeSampleInput(inputIndex, sample);
  }

  @Override
  public void planMigration(MigrationPlan plan) {
    BusVoltages.planMigration(plan);
  }

  /** Stores or ages the estimate of one bus, and outputs it. */
  private void updateBus(WritableBytes frame, int busIndex, LeastSquares solution, int quality) {
    long ageTicks =
        solution.isObservable(busIndex) ? 0 : buses.table().getLong(busIndex, AGE_OFFSET) + 1;
    buses.table().setLong(busIndex, AGE_OFFSET, ageTicks);
    if (ageTicks > 0) {
      buses.repeatEstimate(
          frame, busIndex, quality | (ageTicks > holdTicks ? Quality.MISSING : Quality.STALE));
    } else if (solution.isAccurate()) {
      buses.storeEstimate(frame, busIndex, solution, quality);
    } else {
      buses.repeatEstimate(frame, busIndex, quality);
    }
  }

  private static boolean isConsistent(LeastSquares solution) {
    return solution.isAccurate() && !hasBadData(solution);
  }

  /** Compares with the Wilson-Hilferty approximation of the chi-square quantile. */
  private static boolean hasBadData(LeastSquares solution) {
    int degreesOfFreedom = solution.getDegreesOfFreedom();
    double variance = 2.0 / (9 * degreesOfFreedom);
    double root = 1 - variance + ALARM_QUANTILE * Math.sqrt(variance);
    return degreesOfFreedom > 0
        && solution.sumSquaredResiduals() > degreesOfFreedom * root * root * root;
  }

  /**
   * Returns the index of the largest normalized residual, or -1 if noise or rounding could be why
   * it exceeds another one.
   */
  private int findBadMeasurement(LeastSquares solution) {
    LeastSquares.Sensitivities sensitivities = solution.computeSensitivities();
    double[] values = readings.getWeightedValues();
    int largestIndex = -1;
    double largestLowerBound = 0;
    double largestUpperBound = 0;
    double secondUpperBound = 0;
    for (int index = 0; index < sensitivities.fractions().length; index++) {
      double fraction = sensitivities.fractions()[index];
      double errorBound = sensitivities.errorBounds()[index];
      if (errorBound == 0) {
        continue;
      }
      double squaredResidual = solution.getSquaredResidual(index);
      boolean isFractionKnown = fraction > 2 * errorBound;
      // The statistic also equals the residual times the error. Where a measurement is critical or
      // almost so, only an error of about its own magnitude is physically possible.
      double upperBound =
          isFractionKnown
              ? squaredResidual / (fraction - errorBound)
              : 2
                  * Math.sqrt(squaredResidual)
                  * Math.hypot(values[2 * index], values[2 * index + 1]);
      secondUpperBound = Math.max(secondUpperBound, Math.min(largestUpperBound, upperBound));
      if (upperBound > largestUpperBound) {
        largestUpperBound = upperBound;
        largestLowerBound = isFractionKnown ? squaredResidual / (fraction + errorBound) : 0;
        largestIndex = index;
      }
    }
    // Noise gives a correct measurement such a lead as rarely as it causes a false alarm.
    return largestLowerBound - secondUpperBound > ALARM_QUANTILE * ALARM_QUANTILE
        ? largestIndex
        : -1;
  }
}

package io.bumpless.components.estimator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The factorized normal equations for one set of good measurements. If they are ill-conditioned, a
 * solution is refined iteratively.
 */
final class LeastSquares {
  /** The relative error that a few operations accumulate. */
  private static final double ROUNDING_ERROR = 1e-15;

  private static final double MAX_CONDITION = 1 / ROUNDING_ERROR;
  private static final double TOLERANCE = 1e-9;
  private static final int MAX_SOLUTIONS = 8;

  private final Jacobian jacobian;
  private final int[] columns;
  private final int[] columnsByBus;
  private final int[] entries;
  private final ComplexVector coefficients;
  private final boolean[] isObservableByColumn;

  /** The good measurements of observable buses. */
  private final int[] usedIndexes;

  private final int observableCount;
  private final Cholesky gain;
  private final double gainTrace;

  /** The trace over the smallest pivot. It is infinite or NaN if the factorization has failed. */
  private final double conditionEstimate;

  // Scratch space, which each solution overwrites.
  private final ComplexVector residuals;
  private final ComplexVector voltages;
  private final ComplexVector corrections;
  private boolean isAccurate;

  LeastSquares(Jacobian jacobian, long[] goodBits) {
    this.jacobian = jacobian;
    columns = jacobian.columns();
    columnsByBus = jacobian.pattern().columnsByBus();
    entries = jacobian.entries();
    coefficients = jacobian.coefficients();
    int[] goodIndexes =
        BitSet.valueOf(goodBits).stream()
            .filter(index -> entries[index] != Jacobian.OUT_OF_SERVICE)
            .toArray();
    isObservableByColumn = findObservableColumns(goodIndexes);
    usedIndexes =
        Arrays.stream(goodIndexes)
            .filter(index -> isObservableByColumn[columns[2 * index]])
            .toArray();
    int[] observableColumns =
        Arrays.stream(columnsByBus).filter(column -> isObservableByColumn[column]).toArray();
    observableCount = observableColumns.length;
    HermitianMatrix matrix = buildGainMatrix();
    double trace = 0;
    for (int column : observableColumns) {
      trace += matrix.diagonal()[column];
    }
    gainTrace = trace;
    gain = new Cholesky(jacobian.pattern(), matrix);
    double minPivot = Double.POSITIVE_INFINITY;
    for (int column : observableColumns) {
      minPivot = Math.min(minPivot, gain.getPivot(column));
    }
    conditionEstimate = gainTrace / Math.max(minPivot, 0);
    corrections = new ComplexVector(columnsByBus.length);
    residuals = new ComplexVector(entries.length);
    voltages = new ComplexVector(columnsByBus.length);
  }

  /** Takes the real and the imaginary part of each measurement, times its weight. */
  void solveVoltages(double[] weightedValues) {
    voltages.clear();
    loadResiduals(weightedValues);
    isAccurate = false;
    for (int count = 0;
        count < MAX_SOLUTIONS && !isAccurate && conditionEstimate < MAX_CONDITION;
        count++) {
      double relativeCorrection = correctVoltages();
      loadResiduals(weightedValues);
      for (int index : usedIndexes) {
        residuals.addProduct(index, -1, coefficients, 2 * index, voltages, columns[2 * index]);
        residuals.addProduct(
            index, -1, coefficients, 2 * index + 1, voltages, columns[2 * index + 1]);
      }
      // A solution leaves this fraction of its correction as an error.
      isAccurate = relativeCorrection * conditionEstimate * ROUNDING_ERROR < TOLERANCE;
    }
  }

  /** Returns false if rounding errors have made the last solution and its residuals invalid. */
  boolean isAccurate() {
    return isAccurate;
  }

  boolean isObservable(int busIndex) {
    return isObservableByColumn[columnsByBus[busIndex]];
  }

  double getReal(int busIndex) {
    return voltages.real()[columnsByBus[busIndex]];
  }

  double getImaginary(int busIndex) {
    return voltages.imaginary()[columnsByBus[busIndex]];
  }

  int getDegreesOfFreedom() {
    return 2 * (usedIndexes.length - observableCount);
  }

  /** Returns a measurement's squared weighted residual, or 0 if it is unused. */
  double getSquaredResidual(int index) {
    return residuals.getSquaredMagnitude(index);
  }

  double sumSquaredResiduals() {
    double sum = 0;
    for (int index : usedIndexes) {
      sum += residuals.getSquaredMagnitude(index);
    }
    return sum;
  }

  /**
   * For each used measurement, the fraction of its error that shows in its own residual, and a
   * bound of the rounding error in that fraction. Both are 0 for an unused one.
   */
  record Sensitivities(double[] fractions, double[] errorBounds) {}

  Sensitivities computeSensitivities() {
    double[] errorBounds = new double[entries.length];
    HermitianMatrix inverse = gain.computeSparseInverse();
    double[] sensitivities = new double[entries.length];
    for (int index : usedIndexes) {
      double diagonalTerms =
          coefficients.getSquaredMagnitude(2 * index) * inverse.diagonal()[columns[2 * index]]
              + coefficients.getSquaredMagnitude(2 * index + 1)
                  * inverse.diagonal()[columns[2 * index + 1]];
      double leverage = diagonalTerms;
      if (entries[index] != Jacobian.VOLTAGE) {
        leverage +=
            2 * jacobian.couplings().computeDotProduct(index, inverse.entries(), entries[index]);
      }
      sensitivities[index] = 1 - leverage;
      double squaredNorm =
          coefficients.getSquaredMagnitude(2 * index)
              + coefficients.getSquaredMagnitude(2 * index + 1);
      // The terms of the leverage cancel, and the factors are those of a perturbed matrix.
      errorBounds[index] = ROUNDING_ERROR * (diagonalTerms + gainTrace / squaredNorm);
    }
    return new Sensitivities(sensitivities, errorBounds);
  }

  /** Adds the solution for the residuals to the voltages, and returns its relative magnitude. */
  private double correctVoltages() {
    corrections.clear();
    for (int index : usedIndexes) {
      corrections.addConjugateProduct(
          columns[2 * index], 1, coefficients, 2 * index, residuals, index);
      corrections.addConjugateProduct(
          columns[2 * index + 1], 1, coefficients, 2 * index + 1, residuals, index);
    }
    gain.solveInPlace(corrections);
    double maxSquaredCorrection = 0;
    double maxSquaredVoltage = 1;
    for (int column = 0; column < columnsByBus.length; column++) {
      voltages.addMultiple(column, 1, corrections, column);
      maxSquaredCorrection =
          Math.max(maxSquaredCorrection, corrections.getSquaredMagnitude(column));
      maxSquaredVoltage = Math.max(maxSquaredVoltage, voltages.getSquaredMagnitude(column));
    }
    return Math.sqrt(maxSquaredCorrection / maxSquaredVoltage);
  }

  private void loadResiduals(double[] weightedValues) {
    for (int index : usedIndexes) {
      residuals.real()[index] = weightedValues[2 * index];
      residuals.imaginary()[index] = weightedValues[2 * index + 1];
    }
  }

  /** A bus is observable if measured currents connect it to a measured voltage. */
  private boolean[] findObservableColumns(int[] goodIndexes) {
    // A union-find structure, in which each voltage joins its bus to one extra element.
    int reference = columnsByBus.length;
    int[] parents = IntStream.rangeClosed(0, reference).toArray();
    for (int index : goodIndexes) {
      int root =
          findRoot(
              parents, entries[index] == Jacobian.VOLTAGE ? reference : columns[2 * index + 1]);
      parents[findRoot(parents, columns[2 * index])] = root;
    }
    boolean[] isObservable = new boolean[reference];
    int referenceRoot = findRoot(parents, reference);
    for (int column = 0; column < reference; column++) {
      isObservable[column] = findRoot(parents, column) == referenceRoot;
    }
    return isObservable;
  }

  private static int findRoot(int[] parents, int element) {
    int current = element;
    while (parents[current] != current) {
      parents[current] = parents[parents[current]];
      current = parents[current];
    }
    return current;
  }

  /** An unobservable bus gets a unit row, which keeps the matrix regular. */
  private HermitianMatrix buildGainMatrix() {
    HermitianMatrix matrix = new HermitianMatrix(jacobian.pattern());
    double[] diagonal = matrix.diagonal();
    Arrays.setAll(diagonal, column -> isObservableByColumn[column] ? 0 : 1);
    for (int index : usedIndexes) {
      diagonal[columns[2 * index]] += coefficients.getSquaredMagnitude(2 * index);
      diagonal[columns[2 * index + 1]] += coefficients.getSquaredMagnitude(2 * index + 1);
      if (entries[index] != Jacobian.VOLTAGE) {
        matrix.entries().addMultiple(entries[index], 1, jacobian.couplings(), index);
      }
    }
    return matrix;
  }
}

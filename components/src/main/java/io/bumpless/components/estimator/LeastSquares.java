package io.bumpless.components.estimator;

import io.bumpless.components.estimator.Measurement.Term;
import java.util.BitSet;
import java.util.List;
import org.ejml.data.DMatrixRMaj;
import org.ejml.data.DMatrixSparseCSC;
import org.ejml.data.DMatrixSparseTriplet;
import org.ejml.interfaces.linsol.LinearSolverSparse;
import org.ejml.ops.DConvertMatrixStruct;
import org.ejml.sparse.FillReducing;
import org.ejml.sparse.csc.CommonOps_DSCC;
import org.ejml.sparse.csc.factory.LinearSolverFactory_DSCC;

/**
 * The factorized normal equations for one set of good measurements. Vectors hold each complex
 * number as its real and imaginary part, and rows are multiplied by their weights.
 */
final class LeastSquares {
  private final MeasurementModel model;
  private final BitSet observableBuses = new BitSet();
  private final BitSet usedMeasurements = new BitSet();
  private final DMatrixSparseCSC jacobian;
  private final DMatrixSparseCSC transposedJacobian;
  private final LinearSolverSparse<DMatrixSparseCSC, DMatrixRMaj> gainSolver =
      LinearSolverFactory_DSCC.cholesky(FillReducing.NONE);

  // Scratch space, which each solution overwrites.
  private final DMatrixRMaj measured;
  private final DMatrixRMaj predicted;
  private final DMatrixRMaj rightSide;
  private final DMatrixRMaj voltages;

  LeastSquares(MeasurementModel model, long[] goodBits) {
    this.model = model;
    findObservableBuses(BitSet.valueOf(goodBits));
    jacobian = buildJacobian();
    transposedJacobian = CommonOps_DSCC.transpose(jacobian, null, null);
    DMatrixSparseCSC gain = CommonOps_DSCC.mult(transposedJacobian, jacobian, null);
    gain.sortIndices(null);
    for (int row = 0; row < gain.numRows; row++) {
      if (!isObservable(row / 2)) {
        gain.set(row, row, 1);
      }
    }
    if (!gainSolver.setA(gain)) {
      throw new IllegalStateException("the gain matrix is numerically singular");
    }
    measured = new DMatrixRMaj(jacobian.numRows, 1);
    predicted = measured.createLike();
    rightSide = new DMatrixRMaj(jacobian.numCols, 1);
    voltages = rightSide.createLike();
  }

  void solveVoltages(double[] weightedValues) {
    System.arraycopy(weightedValues, 0, measured.data, 0, weightedValues.length);
    CommonOps_DSCC.mult(transposedJacobian, measured, rightSide);
    gainSolver.solve(rightSide, voltages);
    CommonOps_DSCC.mult(jacobian, voltages, predicted);
  }

  boolean isObservable(int busIndex) {
    return observableBuses.get(busIndex);
  }

  double getReal(int busIndex) {
    return voltages.get(2 * busIndex);
  }

  double getImaginary(int busIndex) {
    return voltages.get(2 * busIndex + 1);
  }

  int getDegreesOfFreedom() {
    return 2 * (usedMeasurements.cardinality() - observableBuses.cardinality());
  }

  /** Returns a measurement's squared weighted residual, or 0 if it is unused. */
  double getSquaredResidual(int index) {
    double real = measured.get(2 * index) - predicted.get(2 * index);
    double imaginary = measured.get(2 * index + 1) - predicted.get(2 * index + 1);
    return usedMeasurements.get(index) ? real * real + imaginary * imaginary : 0;
  }

  double sumSquaredResiduals() {
    double sum = 0;
    for (int index = 0; index < model.measurements().size(); index++) {
      sum += getSquaredResidual(index);
    }
    return sum;
  }

  /** Returns, for each measurement, the fraction of its error that shows in its own residual. */
  double[] computeSensitivities() {
    double[] sensitivities = new double[model.measurements().size()];
    int[] starts = transposedJacobian.col_idx;
    for (int index = 0; index < sensitivities.length; index++) {
      rightSide.zero();
      for (int entry = starts[2 * index]; entry < starts[2 * index + 1]; entry++) {
        rightSide.set(transposedJacobian.nz_rows[entry], transposedJacobian.nz_values[entry]);
      }
      gainSolver.solve(rightSide, voltages);
      sensitivities[index] = 1;
      for (int entry = starts[2 * index]; entry < starts[2 * index + 1]; entry++) {
        sensitivities[index] -=
            transposedJacobian.nz_values[entry] * voltages.get(transposedJacobian.nz_rows[entry]);
      }
    }
    return sensitivities;
  }

  /** A bus is observable by its voltage, or by a current from an observable neighbour. */
  private void findObservableBuses(BitSet good) {
    int previousCount;
    do {
      previousCount = usedMeasurements.cardinality();
      for (int index = good.nextSetBit(0); index >= 0; index = good.nextSetBit(index + 1)) {
        List<Term> terms = model.measurements().get(index).terms();
        if (terms.size() == 1
            || (terms.size() == 2
                && (isObservable(terms.getFirst().busIndex())
                    || isObservable(terms.getLast().busIndex())))) {
          usedMeasurements.set(index);
          observableBuses.set(terms.getFirst().busIndex());
          observableBuses.set(terms.getLast().busIndex());
        }
      }
    } while (usedMeasurements.cardinality() > previousCount);
  }

  private DMatrixSparseCSC buildJacobian() {
    int measurementCount = model.measurements().size();
    DMatrixSparseTriplet entries =
        new DMatrixSparseTriplet(2 * measurementCount, 2 * model.busCount(), 8 * measurementCount);
    for (int index : usedMeasurements.stream().toArray()) {
      Measurement measurement = model.measurements().get(index);
      for (Term term : measurement.terms()) {
        double real = measurement.weight() * term.coefficient().real;
        double imaginary = measurement.weight() * term.coefficient().imaginary;
        int column = 2 * term.busIndex();
        entries.addItem(2 * index, column, real);
        entries.addItem(2 * index, column + 1, -imaginary);
        entries.addItem(2 * index + 1, column, imaginary);
        entries.addItem(2 * index + 1, column + 1, real);
      }
    }
    return DConvertMatrixStruct.convert(entries, (DMatrixSparseCSC) null);
  }
}

package io.bumpless.engine.loader;

import java.util.Random;
import java.util.function.DoubleSupplier;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.CommonOps_DDRM;
import org.ejml.dense.row.RandomMatrices_DDRM;

/** Numeric code for {@link BudgetBenchmark}. */
final class Kernels {
  private static final int VECTOR_LENGTH = 1000;

  private Kernels() {}

  public static final class ScaledSum implements DoubleSupplier {
    private final double[] source = new Random(1).doubles(VECTOR_LENGTH).toArray();
    private final double[] target = new double[VECTOR_LENGTH];

    @Override
    public double getAsDouble() {
      for (int index = 0; index < VECTOR_LENGTH; index++) {
        target[index] += 1.5 * source[index];
      }
      return target[0];
    }
  }

  public static final class MatrixProduct implements DoubleSupplier {
    private final DMatrixRMaj factor = RandomMatrices_DDRM.rectangle(64, 64, new Random(1));
    private final DMatrixRMaj product = factor.createLike();

    @Override
    public double getAsDouble() {
      return CommonOps_DDRM.mult(factor, factor, product).get(0);
    }
  }

  public static final class CholeskySolve implements DoubleSupplier {
    private final DMatrixRMaj matrix = RandomMatrices_DDRM.symmetricPosDef(236, new Random(1));
    private final DMatrixRMaj rightSide = RandomMatrices_DDRM.rectangle(236, 1, new Random(1));
    private final DMatrixRMaj solution = rightSide.createLike();

    @Override
    public double getAsDouble() {
      CommonOps_DDRM.solveSPD(matrix, rightSide, solution);
      return solution.get(0);
    }
  }
}

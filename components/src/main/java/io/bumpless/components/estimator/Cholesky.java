package io.bumpless.components.estimator;

/** The factorization L D L* of a sparse positive definite matrix. */
final class Cholesky {
  private final SparsityPattern pattern;
  private final int[] starts;
  private final int[] rows;
  private final double[] pivots;
  private final ComplexVector lower;

  /** Overwrites {@code matrix} with its factors. */
  Cholesky(SparsityPattern pattern, HermitianMatrix matrix) {
    this.pattern = pattern;
    starts = pattern.columnStarts();
    rows = pattern.rows();
    pivots = matrix.diagonal();
    lower = matrix.entries();
    for (int column = 0; column < pivots.length; column++) {
      eliminateColumn(column);
    }
  }

  /** The factors are valid only if every pivot is positive. */
  double getPivot(int column) {
    return pivots[column];
  }

  /** Overwrites the right side {@code vector} with the solution. */
  void solveInPlace(ComplexVector vector) {
    for (int column = 0; column < pivots.length; column++) {
      for (int entry = starts[column]; entry < starts[column + 1]; entry++) {
        vector.addProduct(rows[entry], -1, lower, entry, vector, column);
      }
      vector.scale(column, 1 / pivots[column]);
    }
    for (int column = pivots.length - 1; column >= 0; column--) {
      for (int entry = starts[column]; entry < starts[column + 1]; entry++) {
        vector.addConjugateProduct(column, -1, lower, entry, vector, rows[entry]);
      }
    }
  }

  /** Returns the entries of the inverse that are in the pattern, by Takahashi's recurrence. */
  HermitianMatrix computeSparseInverse() {
    HermitianMatrix inverse = new HermitianMatrix(pattern);
    for (int column = pivots.length - 1; column >= 0; column--) {
      invertColumn(column, inverse.diagonal(), inverse.entries());
    }
    return inverse;
  }

  private void eliminateColumn(int column) {
    double pivot = pivots[column];
    int end = starts[column + 1];
    for (int entry = starts[column]; entry < end; entry++) {
      pivots[rows[entry]] -= lower.getSquaredMagnitude(entry) / pivot;
      int target = starts[rows[entry]];
      for (int other = entry + 1; other < end; other++) {
        while (rows[target] != rows[other]) {
          target++;
        }
        lower.addConjugateProduct(target, -1 / pivot, lower, entry, lower, other);
      }
      lower.scale(entry, 1 / pivot);
    }
  }

  private void invertColumn(int column, double[] diagonal, ComplexVector inverse) {
    diagonal[column] = 1 / pivots[column];
    int end = starts[column + 1];
    for (int entry = starts[column]; entry < end; entry++) {
      inverse.addMultiple(entry, -diagonal[rows[entry]], lower, entry);
      int source = starts[rows[entry]];
      for (int other = entry + 1; other < end; other++) {
        while (rows[source] != rows[other]) {
          source++;
        }
        inverse.addProduct(other, -1, inverse, source, lower, entry);
        inverse.addConjugateProduct(entry, -1, inverse, source, lower, other);
      }
      diagonal[column] -= inverse.computeDotProduct(entry, lower, entry);
    }
  }
}

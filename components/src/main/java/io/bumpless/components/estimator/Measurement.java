package io.bumpless.components.estimator;

import io.bumpless.components.estimator.MatpowerCase.Branch;
import java.util.List;
import java.util.regex.Pattern;
import org.ejml.data.Complex_F64;

/**
 * A measured phasor as a linear function of bus voltages: the sum of its terms.
 *
 * @param branchIndex the row of a current's branch, from 0, or {@link #NO_BRANCH}
 * @param weight the reciprocal of the standard deviation of the real and the imaginary part
 */
record Measurement(String name, int branchIndex, double weight, List<Term> terms) {
  static final int NO_BRANCH = -1;

  private static final Pattern NAME = Pattern.compile("(?i)[VFT][0-9]{1,9}");

  /**
   * A current measures the voltage across its branch. That counts as at most this many times more
   * precise than a measured voltage, because the gain matrix holds the square of the ratio.
   */
  private static final double MAX_PRECISION_RATIO = 1e5;

  private static final double MIN_VOLTAGE_DROP_SIGMA_PU = 1e-8;

  /** The voltage of {@code busIndex} times {@code coefficient}. */
  record Term(int busIndex, Complex_F64 coefficient) {}

  /**
   * Parses {@code V7}, the voltage of bus 7, or {@code F3} or {@code T3}, the current into branch
   * row 3 at its from or to end.
   */
  static Measurement parseName(
      String name, MatpowerCase grid, double voltageSigmaPu, double currentSigmaPu) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "measurement \"" + name + "\" is not V, F or T followed by a number");
    }
    char kind = Character.toUpperCase(name.charAt(0));
    int number = Integer.parseInt(name.substring(1));
    if (kind == 'V') {
      return new Measurement(
          name,
          NO_BRANCH,
          1 / voltageSigmaPu,
          List.of(new Term(grid.getBusIndex(number), new Complex_F64(1, 0))));
    }
    if (number < 1 || number > grid.branches().size()) {
      throw new IllegalArgumentException(
          "measurement "
              + name
              + " is outside the "
              + grid.branches().size()
              + " rows of mpc.branch");
    }
    Branch branch = grid.branches().get(number - 1);
    if (!branch.isInService()) {
      return new Measurement(name, number - 1, 1 / currentSigmaPu, List.of());
    }
    List<Term> terms = computeCurrentTerms(branch, kind == 'F');
    double minSigmaPu =
        terms.getLast().coefficient().getMagnitude()
            * Math.max(voltageSigmaPu / MAX_PRECISION_RATIO, MIN_VOLTAGE_DROP_SIGMA_PU);
    return new Measurement(name, number - 1, 1 / Math.max(currentSigmaPu, minSigmaPu), terms);
  }

  /** Applies the pi model of a line, in series with an ideal phase-shifting transformer. */
  private static List<Term> computeCurrentTerms(Branch branch, boolean isFromEnd) {
    Complex_F64 series =
        new Complex_F64(1, 0).divide(new Complex_F64(branch.resistance(), branch.reactance()));
    Complex_F64 self = series.plus(new Complex_F64(0, branch.chargingSusceptance() / 2));
    double ratio = branch.tapRatio();
    double shift = Math.toRadians(isFromEnd ? branch.shiftDegrees() : -branch.shiftDegrees());
    Complex_F64 mutual =
        series.times(new Complex_F64(-Math.cos(shift) / ratio, -Math.sin(shift) / ratio));
    return isFromEnd
        ? List.of(
            new Term(branch.fromBus(), self.divide(new Complex_F64(ratio * ratio, 0))),
            new Term(branch.toBus(), mutual))
        : List.of(new Term(branch.toBus(), self), new Term(branch.fromBus(), mutual));
  }
}

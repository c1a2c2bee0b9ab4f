package io.bumpless.components.estimator;

import io.bumpless.components.phasor.Quality;
import io.bumpless.components.phasor.SensorRow;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where an estimator reads whether a breaker of a branch is closed.
 *
 * @param branchIndex the row of {@code mpc.branch}, from 0
 * @param column the index of the value in the input's sensor row
 * @param bitIndex the bit of that value, or {@link #WHOLE_VALUE}
 */
record BranchStatus(int branchIndex, int inputIndex, int column, int bitIndex) {
  private static final int WHOLE_VALUE = -1;
  private static final int MAX_WORD = 0xFFFF;
  private static final Pattern NAME =
      Pattern.compile("(?i)B([0-9]{1,9})@([0-9]{1,4})(?:\\.([0-9]|1[0-5]))?");

  /** In ascending order of precedence, if the breakers or the frames of a branch differ. */
  enum Position {
    CLOSED,
    UNKNOWN,
    OPEN;

    Position combineWith(Position other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** Parses {@code B4@7}, branch row 4 at column 7, or {@code B4@7.2}, at bit 2 of that column. */
  static BranchStatus parseName(String name, int inputIndex, MatpowerCase grid) {
    Matcher matcher = NAME.matcher(name);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "branch_status \"%s\" is neither B<row>@<column> nor B<row>@<column>.<bit from 0 to 15>"
              .formatted(name));
    }
    int rowNumber = Integer.parseInt(matcher.group(1));
    if (rowNumber < 1 || rowNumber > grid.branches().size()) {
      throw new IllegalArgumentException(
          "branch_status %s is outside the %d rows of mpc.branch"
              .formatted(name, grid.branches().size()));
    }
    return new BranchStatus(
        rowNumber - 1,
        inputIndex,
        Integer.parseInt(matcher.group(2)),
        matcher.group(3) == null ? WHOLE_VALUE : Integer.parseInt(matcher.group(3)));
  }

  Position readPosition(SensorRow row) {
    double value = row.readValue(column);
    int word = (int) value;
    if (word != value
        || word < 0
        || word > getClosedValue()
        || (row.readQuality(column) & Quality.DATA_ERROR) != 0) {
      return Position.UNKNOWN;
    }
    return (word >> Math.max(bitIndex, 0) & 1) == 1 ? Position.CLOSED : Position.OPEN;
  }

  /** Returns the largest value of the column, at which the breaker is closed. */
  int getClosedValue() {
    return bitIndex == WHOLE_VALUE ? 1 : MAX_WORD;
  }
}

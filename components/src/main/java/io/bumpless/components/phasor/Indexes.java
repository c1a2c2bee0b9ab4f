package io.bumpless.components.phasor;

import io.bumpless.sdk.Parameters;
import java.util.Arrays;

/** Reads parameters that are lists of indexes. */
public final class Indexes {
  private Indexes() {}

  /** Returns the parameter {@code name}: at least one integer, each in [0, {@code endIndex}). */
  public static int[] readList(Parameters parameters, String name, int endIndex) {
    double[] values = parameters.getDoubles(name);
    if (values.length == 0
        || Arrays.stream(values)
            .anyMatch(value -> value < 0 || value >= endIndex || value % 1 != 0)) {
      throw new IllegalArgumentException(
          "parameter %s is %s; expected a list of integers from 0 to %d"
              .formatted(name, parameters.getString(name), endIndex - 1));
    }
    return Arrays.stream(values).mapToInt(value -> (int) value).toArray();
  }
}

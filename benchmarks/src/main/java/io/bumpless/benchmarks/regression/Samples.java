package io.bumpless.benchmarks.regression;

import java.util.List;
import java.util.Locale;

/** One measure's values in the runs of one build, in ascending order. */
record Samples(List<Double> values) {
  Samples {
    values = values.stream().sorted().toList();
  }

  double getMedian() {
    return (values.get((values.size() - 1) / 2) + values.get(values.size() / 2)) / 2;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "%,.1f (%,.1f to %,.1f)", getMedian(), values.getFirst(), values.getLast());
  }
}

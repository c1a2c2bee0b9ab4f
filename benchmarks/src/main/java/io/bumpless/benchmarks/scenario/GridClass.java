package io.bumpless.benchmarks.scenario;

import java.util.List;

/** The timing, the sites and the typical step times of the irregular grids with one tick rate. */
record GridClass(
    int rateHz,
    int deadlineMs,
    int inputWaitMs,
    List<Integer> linkDelaysMs,
    int medianStepUs,
    int estimatorStepUs) {
  private static final List<GridClass> ALL =
      List.of(
          new GridClass(20, 100, 30, List.of(5, 7, 10), 250, 3000),
          new GridClass(60, 50, 10, List.of(2, 3, 4), 15, 400),
          new GridClass(120, 25, 5, List.of(1, 1, 1), 8, 150));

  static GridClass findByRate(int rateHz) {
    return ALL.stream()
        .filter(candidate -> candidate.rateHz == rateHz)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--rate-hz=%d must be one of %s"
                        .formatted(rateHz, ALL.stream().map(GridClass::rateHz).toList())));
  }
}

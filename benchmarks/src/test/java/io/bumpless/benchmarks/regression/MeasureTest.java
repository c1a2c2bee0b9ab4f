package io.bumpless.benchmarks.regression;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.verify.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MeasureTest {
  @Test
  void regressionMustExceedTheToleratedRatio() {
    Samples baseline = createSamples(39.0, 40.0, 41.0);

    assertThat(Measure.CPU_TIME.isRegression(baseline, createSamples(44.0, 45.0, 90.0))).isFalse();
    assertThat(Measure.CPU_TIME.isRegression(baseline, createSamples(30.0, 47.0, 48.0))).isTrue();
  }

  @Test
  void regressionMustExceedTheWorstRunOfTheBaseline() {
    Samples baseline = createSamples(0.0, 20.0, 0.0);

    assertThat(Measure.MISSED_CYCLES.isRegression(baseline, createSamples(20.0, 20.0, 0.0)))
        .isFalse();
    assertThat(Measure.MISSED_CYCLES.isRegression(baseline, createSamples(21.0, 40.0, 0.0)))
        .isTrue();
  }

  @Test
  void figureThatARunCouldNotProduceIsInfinite() {
    var window = new Verdict.Window(1000, 7, 7, 0, 0, 0, 5.0, null, null);
    var change = new Verdict.ChangeWindow("swap", ChangeState.ROLLED_BACK, 10, "timeout", window);
    List<Verdict> verdicts =
        List.of(
            new Verdict(
                Verdict.Outcome.TOO_SLOW,
                Map.of(),
                List.of(),
                0.1,
                window,
                window,
                window,
                List.of(change),
                20_000L));

    assertThat(Measure.values())
        .extracting(measure -> measure.collectSamples(verdicts).getMedian())
        .containsExactly(7.0, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, 50.0);
  }

  private static Samples createSamples(Double... values) {
    return new Samples(List.of(values));
  }
}

package io.bumpless.testkit.grid;

import static io.bumpless.testkit.Payloads.decodeDoubles;
import static io.bumpless.testkit.Payloads.encodeDoubles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.testkit.ComponentHarness;
import io.bumpless.testkit.TestDefinition;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.ejml.data.Complex_F64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The estimators follow the breakers of branch 1, which joins the first two buses. */
class SwitchingTest {
  private static final double TOLERANCE_PU = 1e-8;

  private final TestGrid grid = TestGrid.generateGrid(14);
  private final byte[] closedFrame = grid.createFrame(Map.of(), _ -> true);

  /** The second bus is observable only through branch 1. */
  private final byte[] radialFrame =
      grid.createFrame(Map.of(), Set.of("V10", "F1", "T1")::contains);

  @ParameterizedTest
  @ValueSource(strings = {"state-estimator", "state-estimator-2"})
  void followsABranchThatOpensAndCloses(String typeName) {
    byte[] openFrame = createOpenFrame();
    try (var harness = new ComponentHarness(defineEstimator(typeName, "B1@0 B1@1.3"))) {
      harness.assertRehearsalPasses();
      assertExact(harness.step(closedFrame, encodeDoubles(1, 8)));
      assertExact(harness.step(openFrame, encodeDoubles(0, 8)));
      assertExact(harness.step(openFrame, encodeDoubles(1, 7)));
      assertThat(getQuality(harness.step(radialFrame, encodeDoubles(1, 8)), 1)).isZero();
      assertThat(harness.getMetrics().getOrDefault("rejected_measurements", 0.0)).isZero();

      assertThat(grid.computeWorstErrorPu(harness.step(openFrame, encodeDoubles(1, 8))))
          .as("with a wrong status")
          .isGreaterThan(1e-3);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {Double.NaN, 2, 0.5, -1})
  void withoutAStatusOnlyALargeCurrentCounts(double status) {
    byte[] openFrame = createOpenFrame();
    try (var harness = new ComponentHarness(defineEstimator("state-estimator", "B1@0"))) {
      assertExact(harness.step(openFrame, encodeDoubles(status)));
      assertThat(harness.getAlarm()).isEqualTo("the status of branch 1 is invalid");
      assertExact(harness.step(openFrame, null));
      assertThat(getQuality(harness.step(radialFrame, null), 1)).isZero();
    }
  }

  @Test
  void closesABranchThatTheCaseHasOutOfService() {
    TestDefinition definition =
        defineEstimator("state-estimator", "B1@0")
            .setParameter("case", grid.caseText.replaceFirst(" 1; % row", " 0; % row"));
    try (var harness = new ComponentHarness(definition)) {
      assertThat(getQuality(harness.step(radialFrame, encodeDoubles(0)), 1)).isNotZero();
      assertThat(getQuality(harness.step(radialFrame, encodeDoubles(1)), 1)).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "B1 | branch_status \"B1\" is neither",
        "B1@0.16 | branch_status \"B1@0.16\" is neither",
        "B27@0 | B27@0 is outside the 26 rows",
        "B1@0, B2@0 | has 1 entries, and branch_status 2; expected one for each of the 2 inputs"
      })
  void namesAWrongEntry(String statuses, String expectedError) {
    assertThatThrownBy(() -> new ComponentHarness(defineEstimator("state-estimator", statuses)))
        .hasMessageContaining(expectedError);
  }

  /** The branch is open at its from end, so only its charging current flows. */
  private byte[] createOpenFrame() {
    grid.measurements.put("F1", new Complex_F64(0, 0));
    grid.measurements.put("T1", grid.voltages.get(10).times(new Complex_F64(0, 0.03)));
    return grid.createFrame(Map.of(), _ -> true);
  }

  private TestDefinition defineEstimator(String typeName, String statuses) {
    return grid.createDefinition(typeName)
        .setWcetUs(1_000_000)
        .setInputs("phasors", "breakers")
        .setParameter("branch_status", "[\"" + statuses + "\"]");
  }

  private void assertExact(byte[] estimate) {
    assertThat(grid.computeWorstErrorPu(estimate)).isLessThan(TOLERANCE_PU);
    assertThat(IntStream.range(0, 14).mapToDouble(bus -> getQuality(estimate, bus)))
        .containsOnly(0.0);
  }

  private static double getQuality(byte[] estimate, int busIndex) {
    return decodeDoubles(estimate)[4 + 3 * busIndex];
  }
}

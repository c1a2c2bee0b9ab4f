package io.bumpless.testkit.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import io.bumpless.testkit.ComponentHarness;
import io.bumpless.testkit.Payloads;
import io.bumpless.testkit.TestDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EstimatorTest {
  private static final double TOLERANCE_PU = 1e-8;
  private static final int GOOD = 0;
  private static final int MISSING = 8;
  private static final int STALE = 16;
  private static final int SUSPECT = 32;

  private final TestGrid grid = TestGrid.generateGrid(14);

  @ParameterizedTest
  @ValueSource(ints = {14, 118})
  void recoversKnownStateOfGeneratedGrid(int busCount) {
    assertRecoversState(TestGrid.generateGrid(busCount));
  }

  /** Checks both versions on exact data, and that only the second removes a gross error. */
  static void assertRecoversState(TestGrid grid) {
    byte[] exact = grid.createFrame(Map.of(), _ -> true);
    try (ComponentHarness harness =
        new ComponentHarness(grid.createDefinition("state-estimator"))) {
      assertThat(grid.computeWorstErrorPu(harness.step(exact))).isLessThan(TOLERANCE_PU);
      assertThat(
              grid.computeWorstErrorPu(
                  harness.step(grid.createFrame(Map.of("F3", 1.0), _ -> true))))
          .isGreaterThan(1e-3);

      harness.swapTo(grid.createDefinition("state-estimator-2"));

      assertThat(grid.computeWorstErrorPu(harness.step(exact))).isLessThan(TOLERANCE_PU);
      for (String name : List.of("F3", "T11", grid.measurements.keySet().iterator().next())) {
        byte[] estimate = harness.step(grid.createFrame(Map.of(name, 1.0), _ -> true));
        assertThat(grid.computeWorstErrorPu(estimate)).as(name).isLessThan(TOLERANCE_PU);
        assertThat(getQualities(estimate)).containsOnly(GOOD);
      }
      assertThat(harness.getMetrics()).containsEntry("rejected_measurements", 3.0);
    }
  }

  @Test
  void missingAndBadMeasurementsFitAnOrdinaryBudgetOnALargeGrid() {
    TestGrid large = TestGrid.generateGrid(1354);
    try (ComponentHarness harness =
        new ComponentHarness(large.createDefinition("state-estimator-2").setWcetUs(100))) {
      byte[] estimate =
          harness.step(large.createFrame(Map.of("V10", 1.0), name -> !name.equals("T90")));

      assertThat(large.computeWorstErrorPu(estimate)).isLessThan(TOLERANCE_PU);
      assertThat(getQualities(estimate)).containsOnly(GOOD);
    }
  }

  @Test
  void ignoresFlaggedMeasurements() {
    try (ComponentHarness harness =
        new ComponentHarness(grid.createDefinition("state-estimator"))) {
      byte[] estimate =
          harness.step(grid.createFrame(Map.of("F3", 9.0), name -> !name.startsWith("F")));

      assertThat(grid.computeWorstErrorPu(estimate)).isLessThan(TOLERANCE_PU);
    }
  }

  @Test
  void marksTheEstimateSuspectWithTwoGrossErrors() {
    try (ComponentHarness harness =
        new ComponentHarness(grid.createDefinition("state-estimator-2"))) {
      assertThat(
              getQualities(harness.step(grid.createFrame(Map.of("F3", 1.0, "T9", 2.0), _ -> true))))
          .containsOnly(SUSPECT);
    }
  }

  @Test
  void doesNotGuessWhichEndOfARadialLineIsWrong() {
    try (ComponentHarness harness =
        new ComponentHarness(grid.createDefinition("state-estimator-2"))) {
      byte[] frame = grid.createFrame(Map.of("T1", 1.0), Set.of("V10", "F1", "T1")::contains);

      assertThat(getQualities(harness.step(frame))).startsWith(SUSPECT, SUSPECT);
    }
  }

  @Test
  void doesNotResolveAnAmbiguousErrorOnAShortLineByRounding() {
    for (int index = 0; index < 60; index++) {
      double reactancePu = 1e-3 * Math.pow(0.85, index);
      try (ComponentHarness harness =
          new ComponentHarness(defineFeeder("state-estimator-2", reactancePu, "V1 F1 V2"))) {
        byte[] estimate =
            harness.step(Payloads.encodeDoubles(50, 0, 1, 0, 0, 0.48, -0.15, 0, 0, 0, 0));
        assertThat(getQualities(estimate)).as("x=%s", reactancePu).startsWith(SUSPECT, SUSPECT);
      }
    }
  }

  @Test
  void doesNotRejectAVoltageForAnAbsurdCurrentOnAShortLine() {
    try (ComponentHarness harness =
        new ComponentHarness(defineFeeder("state-estimator-2", 1e-5, "V1 V1 F1 V2"))) {
      byte[] estimate =
          harness.step(Payloads.encodeDoubles(50, 0, 1, 0, 0, 1, 0, 0, 0, -5e4, 0, 1, 0, 0));
      assertThat(getQualities(estimate)).startsWith(SUSPECT, SUSPECT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"state-estimator", "state-estimator-2"})
  void recoversTheStateBehindABusCoupler(String typeName) {
    for (int exponent = 3; exponent <= 14; exponent++) {
      double reactancePu = Math.pow(10, -exponent);
      try (ComponentHarness harness =
          new ComponentHarness(defineFeeder(typeName, reactancePu, "V1 F1 F2"))) {
        byte[] estimate =
            harness.step(Payloads.encodeDoubles(50, 0, 1, 0, 0, 0, -0.5, 0, 0, -0.5, 0));
        assertThat(getQualities(estimate)).containsOnly(GOOD);
        assertThat(Payloads.decodeDoubles(estimate)[8])
            .as("x=%s", reactancePu)
            .isCloseTo(1 - 0.5 * (reactancePu + 0.3), within(TOLERANCE_PU));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"state-estimator", "state-estimator-2"})
  void marksANumericallySingularEstimateSuspect(String typeName) {
    TestDefinition definition =
        defineFeeder(typeName, 1e-9, "V3 F1 F2")
            .setParameter("voltage_sigma_pu", 1e-6)
            .setParameter("current_sigma_pu", 1);
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      assertThat(
              getQualities(harness.step(Payloads.encodeDoubles(50, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0))))
          .containsOnly(SUSPECT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"state-estimator", "state-estimator-2"})
  void acceptsACaseWithFewerBuses(String typeName) {
    try (ComponentHarness harness =
        new ComponentHarness(TestGrid.generateGrid(15).createDefinition(typeName))) {
      harness.swapTo(grid.createDefinition(typeName));

      assertThat(grid.computeWorstErrorPu(harness.step(grid.createFrame(Map.of(), _ -> true))))
          .isLessThan(TOLERANCE_PU);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "state-estimator, 9 1; 1 1; 2 1; 3 1, 2",
    "state-estimator, 9 1; 3 1; 1 1; 2 1, 3",
    "state-estimator-2, 9 1; 1 1; 2 1; 3 1, 2",
    "state-estimator-2, 2 1; 1 1; 3 1, 0"
  })
  void staleEstimateFollowsItsBusToAnotherRow(String typeName, String buses, int expectedRow) {
    TestDefinition definition = defineFeeder(typeName, 0.1, "V2");
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      harness.step(Payloads.encodeDoubles(50, 0, 0.7, -0.1, GOOD));
      harness.swapTo(
          definition.setParameter(
              "case", "mpc.bus = [" + buses + "];\nmpc.branch = [1 2 0 0.1 0 0 0 0 0 0 1];"));

      double[] estimate =
          Payloads.decodeDoubles(harness.step(Payloads.encodeDoubles(50, 0, 0, 0, MISSING)));

      for (int row = 0; 2 + 3 * row < estimate.length; row++) {
        assertThat(estimate[2 + 3 * row]).isCloseTo(row == expectedRow ? 0.7 : 0, within(1e-11));
        assertThat(estimate[3 + 3 * row]).isCloseTo(row == expectedRow ? -0.1 : 0, within(1e-11));
      }
    }
  }

  /** Stores 0.7 - 0.1i for the second of three buses, as the estimators of earlier releases did. */
  private static final class UntaggedEstimatorType implements ComponentType {
    @Override
    public String getName() {
      return "state-estimator";
    }

    @Override
    public Component create(Setup setup) {
      Table buses = setup.declareTable("buses", 2 * Double.BYTES, 3);
      setup.setStateFormat("estimate/1");
      return _ -> {
        buses.setDouble(1, 0, 0.7);
        buses.setDouble(1, Double.BYTES, -0.1);
      };
    }
  }

  @Test
  void continuesFromTheStateOfAnEarlierRelease() {
    try (ComponentHarness harness =
        new ComponentHarness(TestDefinition.of(new UntaggedEstimatorType()))) {
      harness.step(new byte[0]);
      harness.swapTo(defineFeeder("state-estimator", 0.1, "V2"));

      assertThat(Payloads.decodeDoubles(harness.step(Payloads.encodeDoubles(50, 0, 0, 0, MISSING))))
          .containsExactly(
              new double[] {50, 0, 0, 0, STALE, 0.7, -0.1, STALE, 0, 0, STALE}, within(1e-11));
    }
  }

  @Test
  void holdsUnobservableBusesThroughUpgradeAndRevert() {
    byte[] oneVoltage = grid.createFrame(Map.of(), "V10"::equals);
    byte[] onlyCurrents = grid.createFrame(Map.of(), name -> !name.startsWith("V"));
    try (ComponentHarness harness =
        new ComponentHarness(grid.createDefinition("state-estimator"))) {
      harness.step(grid.createFrame(Map.of(), _ -> true));

      harness.swapTo(grid.createDefinition("state-estimator-2").setParameter("hold_ticks", 1));
      assertThat(getQualities(harness.step(oneVoltage))).startsWith(GOOD, STALE);
      assertThat(getQualities(harness.step(oneVoltage))).startsWith(GOOD, MISSING);

      harness.swapTo(grid.createDefinition("state-estimator"));
      byte[] estimate = harness.step(onlyCurrents);
      assertThat(getQualities(estimate)).containsOnly(STALE);
      assertThat(grid.computeWorstErrorPu(estimate)).isLessThan(TOLERANCE_PU);
    }
  }

  @Test
  void namesTheCauseOfInvalidParameters() {
    Map.of(
            "V15",
            "no bus 15",
            "F99",
            "rows of mpc.branch",
            "X1",
            "is not V, F or T",
            "V10,V20",
            "has 2 entries")
        .forEach(
            (text, expectedMessage) ->
                assertThatThrownBy(
                        () ->
                            new ComponentHarness(
                                grid.createDefinition("state-estimator")
                                    .setParameter("measurements", text)))
                    .hasMessageContaining(expectedMessage));
    assertThatThrownBy(
            () ->
                new ComponentHarness(
                    grid.createDefinition("state-estimator").setParameter("case", "case14.m")))
        .hasMessageContaining("expected the text of a MATPOWER file");
  }

  /** Three buses in a row. The first branch has {@code reactancePu}, and the second 0.3. */
  private static TestDefinition defineFeeder(String typeName, double reactancePu, String names) {
    return TestDefinition.ofBuiltIn(typeName)
        .setParameter(
            "case",
            "mpc.bus = [1 1; 2 1; 3 1];\nmpc.branch = [1 2 0 "
                + reactancePu
                + " 0 0 0 0 0 0 1; 2 3 0 0.3 0 0 0 0 0 0 1];")
        .setParameter("measurements", names);
  }

  private static int[] getQualities(byte[] frame) {
    double[] values = Payloads.decodeDoubles(frame);
    return IntStream.range(0, values.length / 3)
        .map(index -> (int) values[4 + 3 * index])
        .toArray();
  }
}

package io.bumpless.testkit.grid;

import static io.bumpless.testkit.Payloads.decodeDoubles;
import static io.bumpless.testkit.Payloads.decodeLongs;
import static io.bumpless.testkit.Payloads.encodeDoubles;
import static io.bumpless.testkit.Payloads.encodeLongs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.WritableBytes;
import io.bumpless.testkit.ComponentHarness;
import io.bumpless.testkit.TestDefinition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtectionTest {
  private static final byte[] NORMAL = encodeLongs(0);
  private static final byte[] PICKED_UP = encodeLongs(1);
  private static final byte[] TRIPPED = encodeLongs(2);
  private static final byte[] UNKNOWN = encodeLongs(3);

  /** The expected states are 0 normal, 1 picked up, 2 tripped and 3 unknown. */
  @ParameterizedTest
  @CsvSource({
    "under-voltage, phasors, [0], 1 .8 .8 .9 .8 .8 .8 .8 1, 011011220",
    "under-voltage, phasors, [0], .8 NaN NaN .8, 1332",
    "under-voltage, phasors, [0], .8 NaN NaN NaN .8, 13331",
    "under-frequency, threshold_hz, 49, 50 48 48 48 NaN 49, 011230",
    "rocof, threshold_hz_per_s, 1, .5 -2 2 -2 1, 01120",
  })
  void tripsAfterTheDelayAcrossSwaps(
      String typeName,
      String parameterName,
      String parameterValue,
      String measurements,
      String expectedStates) {
    TestDefinition definition =
        TestDefinition.ofBuiltIn(typeName)
            .setParameter(parameterName, parameterValue)
            .setParameter("delay_ticks", 2);
    StringBuilder states = new StringBuilder();
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      for (String text : measurements.split(" ", -1)) {
        double value = Double.parseDouble(text);
        states.append(
            decodeLongs(
                harness.step(encodeDoubles(value, value, 0, value, Double.isNaN(value) ? 8 : 0)))[
                0]);
        harness.swapTo(definition.setVersion(states.toString()));
      }
    }

    assertThat(states).hasToString(expectedStates);
  }

  @ParameterizedTest
  @CsvSource({
    ".5/1 NaN/1 .5/1 1/1, 1320",
    "1/NaN .5/NaN .5/NaN .5/NaN, 3112",
    ".5/NaN 1/NaN .5/NaN 1/NaN .5/NaN, 13131",
    ".5/1 NaN/.5 NaN/1 NaN/.5 NaN/1 NaN/.5, 113131",
    ".5/1 1/.5 1/NaN .5/1, 1132",
    ".5/1 NaN/.8 NaN/1 .5/1, 1132",
    ".8/.5 NaN/1 .8/.5, 132",
    ".5/.8 1/NaN .5/.8, 132",
    ".5/1 NaN/1 NaN/.5, 132",
    ".5/1 NaN/1 NaN/1 NaN/.5 NaN/.5 NaN/.5, 133112",
    ".5/1 NaN/1 NaN/1 .5/1, 1332",
  })
  void missingPhasorIsUnknownAndOnlyANormalValueEndsAPickup(String frames, String expectedStates) {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("under-voltage")
            .setParameter("phasors", List.of(0, 1))
            .setParameter("delay_ticks", 2);
    StringBuilder states = new StringBuilder();
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      for (String frame : frames.split(" ", -1)) {
        double first = Double.parseDouble(frame.split("/", -1)[0]);
        double second = Double.parseDouble(frame.split("/", -1)[1]);
        byte[] input =
            encodeDoubles(
                50,
                0,
                first,
                0,
                Double.isNaN(first) ? 8 : 0,
                second,
                0,
                Double.isNaN(second) ? 8 : 0);
        states.append(decodeLongs(harness.step(input))[0]);
      }
    }
    assertThat(states).hasToString(expectedStates);
  }

  /** All phasors are low. The last is then missing, while the others hover at the threshold. */
  @ParameterizedTest
  @CsvSource({"4, 1, 2", "24, 1, 2", "6, 100, 2", "2, 1, 40", "6, 1, 200", "50, 1, 1"})
  void missingPhasorKeepsTheTimerRunningBesideMarginalOnes(
      int phasorCount, int indexStep, int gapTicks) {
    assertThat(runGap(phasorCount, indexStep, gapTicks, gapTicks)).isEqualTo(TRIPPED);
    assertThat(runGap(phasorCount, indexStep, gapTicks, gapTicks + 1)).isEqualTo(PICKED_UP);
  }

  @Test
  void tripsWhenThousandsOfPhasorsAreLow() {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("under-voltage")
            .setParameter("phasors", IntStream.range(0, 9000).boxed().toList())
            .setParameter("delay_ticks", 2)
            .setWcetUs(1);
    byte[] frame = createFrame(9000, 1, 0.5, 0.5);
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      assertThat(List.of(harness.step(frame), harness.step(frame), harness.step(frame)))
          .containsExactly(PICKED_UP, PICKED_UP, TRIPPED);
    }
  }

  @Test
  void remembersEachOfHundredsOfLowPhasors() {
    assertThat(runGap(200, 1, 2, 2)).isEqualTo(TRIPPED);
    assertThat(runGap(200, 1, 2, 3)).isEqualTo(PICKED_UP);
    assertThat(runGap(100, 50, 200, 200)).isEqualTo(TRIPPED);
  }

  @Test
  void restartsATimerWhoseTicksAreInTheFuture() {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("under-voltage")
            .setParameter("phasors", List.of(0))
            .setParameter("delay_ticks", 2);
    byte[] frame = createFrame(1, 1, 0.5, 0.5);
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      harness.setNextTick(2_500);
      harness.step(frame);
      harness.setNextTick(2_000);

      assertThat(List.of(harness.step(frame), harness.step(frame), harness.step(frame)))
          .containsExactly(PICKED_UP, PICKED_UP, TRIPPED);
    }
  }

  /** Returns the stage's state when the last phasor is back. Its delay has elapsed by then. */
  private static byte[] runGap(int phasorCount, int indexStep, int maxGapTicks, int gapTicks) {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("under-voltage")
            .setParameter(
                "phasors",
                IntStream.range(0, phasorCount).mapToObj(index -> index * indexStep).toList())
            .setParameter("max_gap_ticks", maxGapTicks)
            .setParameter("delay_ticks", gapTicks + 1);
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      harness.step(createFrame(phasorCount, indexStep, 0.89, 0.5));
      for (int remainingTicks = gapTicks; remainingTicks > 0; remainingTicks--) {
        harness.step(
            createFrame(phasorCount, indexStep, remainingTicks % 2 == 0 ? 0.89 : 0.91, Double.NaN));
      }
      return harness.step(createFrame(phasorCount, indexStep, 0.91, 0.5));
    }
  }

  private static byte[] createFrame(int phasorCount, int indexStep, double otherPu, double lastPu) {
    double[] values = new double[2 + 3 * phasorCount * indexStep];
    for (int index = 0; index < phasorCount; index++) {
      double magnitudePu = index == phasorCount - 1 ? lastPu : otherPu;
      values[2 + 3 * index * indexStep] = magnitudePu;
      values[4 + 3 * index * indexStep] = Double.isNaN(magnitudePu) ? 8 : 0;
    }
    return encodeDoubles(values);
  }

  @Test
  void onlyAnIncreaseOfResetCountClearsTheLatch() {
    TestDefinition definition = TestDefinition.ofBuiltIn("breaker-dispatcher");
    try (ComponentHarness harness =
        new ComponentHarness(definition.setParameter("reset_count", 2))) {
      assertThat(decodeLongs(harness.step(TRIPPED))).as("open").containsExactly(2);
      harness.swapTo(definition.setParameter("reset_count", 0));
      assertThat(decodeLongs(harness.step(NORMAL))).as("latched").containsExactly(2);
      harness.swapTo(definition.setParameter("reset_count", 1));
      assertThat(decodeLongs(harness.step(NORMAL))).as("reset").containsExactly(0);
    }
  }

  @Test
  void onlyAResetSignalThatWasSentAfterTheTripClearsTheLatch() {
    TestDefinition definition = TestDefinition.ofBuiltIn("breaker-dispatcher");
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      harness.step(TRIPPED);
      harness.swapTo(definition.setDelayedInputs("reset").setParameter("reset_signal", "reset"));
      assertThat(decodeLongs(harness.step(NORMAL, null))).as("latched").containsExactly(2);
      assertThat(harness.getAlarm()).isNull();

      harness.setHeldInput("reset", new byte[0], 0);
      assertThat(harness.step(null, null)).as("no step").isNull();
      assertThat(decodeLongs(harness.step(NORMAL, null))).as("reset").containsExactly(0);

      harness.step(TRIPPED, null);
      assertThat(decodeLongs(harness.step(NORMAL, null))).as("held reset").containsExactly(2);
      harness.setHeldInput("reset", new byte[0], 2);
      assertThat(decodeLongs(harness.step(NORMAL, null))).as("delayed reset").containsExactly(2);
      harness.setHeldInput("reset", new byte[0], 0);
      harness.step(TRIPPED, null);
      assertThat(decodeLongs(harness.step(NORMAL, null))).as("reset in a fault").containsExactly(2);
    }
  }

  /** The breaker opens at reset_count=1. Each of {@code resetCounts} lasts for an absent tick. */
  @ParameterizedTest
  @CsvSource({"0 1, 0", "2 1, 0", "2 0, 0", "1 0, 2", "1 1, 2"})
  void increaseOfResetCountWhileInputsAreAbsentClearsTheLatch(String resetCounts, long expected) {
    TestDefinition definition = TestDefinition.ofBuiltIn("breaker-dispatcher");
    try (ComponentHarness harness =
        new ComponentHarness(definition.setParameter("reset_count", 1))) {
      harness.step(TRIPPED);
      for (String resetCount : resetCounts.split(" ", -1)) {
        harness.swapTo(definition.setParameter("reset_count", resetCount));
        assertThat(harness.step((byte[]) null)).isNull();
      }

      assertThat(decodeLongs(harness.step(NORMAL))).containsExactly(expected);
    }
  }

  @Test
  void opensOnlyWithANormalInterlockAndLatchesUntilReset() {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("breaker-dispatcher")
            .setInputs("stage", "interlock")
            .setParameter("interlock_count", 1);
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      assertThat(decodeLongs(harness.step(NORMAL, TRIPPED))).as("none").containsExactly(0);
      assertThat(decodeLongs(harness.step(PICKED_UP, NORMAL))).as("alarm").containsExactly(1);
      assertThat(decodeLongs(harness.step(TRIPPED, PICKED_UP))).as("blocked").containsExactly(3);
      assertThat(decodeLongs(harness.step(TRIPPED, null))).as("blocked").containsExactly(3);
      assertThat(harness.getAlarm()).contains("unprotected, because interlock has");
      assertThat(decodeLongs(harness.step(TRIPPED, NORMAL))).as("open").containsExactly(2);
      assertThat(decodeLongs(harness.step(NORMAL, NORMAL))).as("latched").containsExactly(2);
      harness.swapTo(definition.setParameter("reset_count", 1));
      assertThat(decodeLongs(harness.step(NORMAL, NORMAL))).as("reset").containsExactly(0);
    }
  }

  @Test
  void reportsAStageWithoutAMeasurementUnlessAnotherDetectsAFault() {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("breaker-dispatcher").setInputs("primary", "backup");
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      assertThat(decodeLongs(harness.step(UNKNOWN, NORMAL))).as("unprotected").containsExactly(4);
      assertThat(decodeLongs(harness.step(NORMAL, null))).as("unprotected").containsExactly(4);
      assertThat(harness.getAlarm()).contains("unprotected, because backup has");
      harness.step(NORMAL, NORMAL);
      assertThat(harness.getAlarm()).isNull();
      assertThat(decodeLongs(harness.step(UNKNOWN, PICKED_UP))).as("alarm").containsExactly(1);
      assertThat(decodeLongs(harness.step(UNKNOWN, TRIPPED))).as("open").containsExactly(2);
    }
  }

  @Test
  void passesRehearsalOnSampleInputs() {
    TestGrid grid = TestGrid.generateGrid(14);
    List<TestDefinition> definitions =
        List.of(
            TestDefinition.ofBuiltIn("phasor-aggregator")
                .setParameter("columns", List.of(3))
                .setParameter("bases", List.of(120)),
            grid.createDefinition("state-estimator"),
            grid.createDefinition("state-estimator-2"),
            TestDefinition.ofBuiltIn("under-voltage")
                .setParameter("phasors", List.of(5))
                .setParameter("delay_ticks", 2),
            TestDefinition.ofBuiltIn("breaker-dispatcher"));
    for (TestDefinition definition : definitions) {
      try (ComponentHarness harness = new ComponentHarness(definition.setWcetUs(1_000_000))) {
        harness.assertRehearsalPasses();
      }
    }
  }

  @Test
  void aggregatorWithoutAQualityColumnFlagsAPmuInTestMode() {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("phasor-aggregator")
            .setParameter("columns", List.of(3, 8, 13))
            .setParameter("bases", List.of(120, 120, 120))
            .setParameter("frequency_column", 1)
            .setParameter("rocof_column", 7);
    // The adapter's payload for a PMU in test mode, a good one and an unsynchronized one.
    byte[] payload =
        ByteBuffer.allocate(17 * Double.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(encodeDoubles(1, 45, 0, 0, 60, 0, 50, 0.25, 0, 120, 2, 50, 0, 0, 30))
            .putLong(0x01ab510000000005L)
            .putLong(0x01ab520000a0000fL)
            .array();
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      assertThat(decodeDoubles(harness.step(payload)))
          .isEqualTo(new double[] {Double.NaN, 0.25, 0.5, 0, 1, 1, 0, 0, 0.25, 0, 2});
    }
  }

  @Test
  void aggregatorFlagsTheSecondPmuOfARowThatWasCopiedAsDoubles() {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("phasor-aggregator")
            .setParameter("columns", List.of(3, 8))
            .setParameter("bases", List.of(120, 120))
            .setParameter("quality_column", 0);
    // The adapter's payload for a good PMU and one in test mode.
    byte[] payload =
        ByteBuffer.allocate(11 * Double.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(encodeDoubles(0, 50, 0, 0, 120, 1, 50, 0, 0, 60))
            .putLong(0x01ab51000050000aL)
            .array();
    double[] expectedFrame = {Double.NaN, Double.NaN, 1, 0, 0, 0.5, 0, 1};
    try (ComponentHarness copier = new ComponentHarness(TestDefinition.of(new RowCopierType()));
        ComponentHarness aggregator = new ComponentHarness(definition)) {
      assertThat(decodeDoubles(aggregator.step(payload))).as("original").isEqualTo(expectedFrame);
      assertThat(decodeDoubles(aggregator.step(copier.step(payload))))
          .as("copy")
          .isEqualTo(expectedFrame);
    }
  }

  @Test
  void aggregatorReadsNoMarkerAsAMagnitude() {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("phasor-aggregator")
            .setParameter("columns", List.of(9))
            .setParameter("bases", List.of(120));
    double marker = Double.longBitsToDouble(0x01ab510000000005L);
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      byte[] frame = harness.step(encodeDoubles(1, 50, 0, 0, 60, 0, 50, 0, 0, 120, marker));

      assertThat(decodeDoubles(frame)).endsWith(0, 0, 1);
    }
  }

  private static final class RowCopierType implements ComponentType {
    @Override
    public String getName() {
      return "row-copier";
    }

    @Override
    public Component create(Setup setup) {
      return step -> {
        int sizeBytes = step.getInput(0).getSizeBytes();
        WritableBytes copy = step.getOutput().allocate(sizeBytes);
        for (int offset = 0; offset < sizeBytes; offset += Double.BYTES) {
          copy.setDouble(offset, step.getInput(0).getDouble(offset));
        }
      };
    }
  }

  @Test
  void aggregatesPhasorsWithTheirQuality() {
    TestDefinition definition =
        TestDefinition.ofBuiltIn("phasor-aggregator")
            .setInputs("good", "unsynchronized", "truncated", "absent")
            .setParameter("sources", List.of(0, 1, 2, 3))
            .setParameter("columns", List.of(2, 2, 2, 2))
            .setParameter("bases", List.of(120, 120, 120, 120))
            .setParameter("quality_column", 0)
            .setParameter("frequency_column", 1)
            .setParameter("rocof_column", 0);
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      byte[] frame =
          harness.step(
              encodeDoubles(0, 60, 90, 108), encodeDoubles(2, 10, 0, 120), new byte[3], null);

      assertThat(decodeDoubles(frame))
          .containsExactly(
              new double[] {60, 0, 0, 0.9, 0, 1, 0, 2, 0, 0, 1, 0, 0, 8}, within(1e-12));
    }
  }
}

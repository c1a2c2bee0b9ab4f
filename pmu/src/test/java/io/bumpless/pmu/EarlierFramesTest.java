package io.bumpless.pmu;

import static io.bumpless.testkit.Payloads.decodeDoubles;
import static io.bumpless.testkit.Payloads.decodeLongs;
import static io.bumpless.testkit.Payloads.encodeDoubles;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.SensorInput;
import io.bumpless.components.PayloadFormatter;
import io.bumpless.model.Timing;
import io.bumpless.pmu.frame.DataFrame;
import io.bumpless.pmu.frame.StationChannels;
import io.bumpless.testkit.ComponentHarness;
import io.bumpless.testkit.TestDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Follows 60 frames a second through the grid components at 20 Hz. A stream has a character for
 * each frame, and a space after each tick: N is normal, L is low, F is low but flagged, and - is
 * lost. The expected states are 0 normal, 1 picked up, 2 tripped and 3 unknown.
 */
class EarlierFramesTest {
  private static final Timing TIMING = new Timing(20, 0, 0);
  private static final String TWO_BUSES =
      "mpc.bus = [1 1; 2 1];\nmpc.branch = [1 2 0 0.1 0 0 0 0 0 0 1];";

  @ParameterizedTest
  @CsvSource({
    "0, NNN LLN NNN, 020",
    "0, NNN NLN NNN, 020",
    "0, NNN FFN NNN, 000",
    "0, NNN LL- NNN NNN, 020",
    "1, NNL LLN NNN, 110",
    "1, NNL LLL NNN, 120",
    "1, NNL LNL LLL, 112",
    "1, NNL F-L NNN, 120",
  })
  void everyFrameReachesAStage(int delayTicks, String stream, String expectedStates) {
    for (String estimator : List.of("", "state-estimator", "state-estimator-2")) {
      StringBuilder states = new StringBuilder();
      try (var stage = new ComponentHarness(defineUnderVoltage(delayTicks))) {
        for (byte[] row : sampleStream(stream)) {
          byte[] phasors = aggregateRows(row);
          states.append(
              decodeLongs(
                  stage.step(estimator.isEmpty() ? phasors : estimate(estimator, "V1", phasors)))[
                  0]);
        }
      }
      assertThat(states).as(estimator).hasToString(expectedStates);
    }
  }

  @ParameterizedTest
  @CsvSource({"LLN, LLN, NNN, 2", "LLN, NNN, NNN, 0", "LLN, --N, --N, 0"})
  void oneOfThreeSensorsCannotTripAFrequencyStage(
      String first, String second, String third, long expectedState) {
    byte[] phasors = aggregateRows(sampleTick(first), sampleTick(second), sampleTick(third));
    TestDefinition stage =
        TestDefinition.ofBuiltIn("under-frequency")
            .setParameter("threshold_hz", 59)
            .setParameter("delay_ticks", 0);

    assertThat(decodeLongs(runStep(stage, phasors))).containsExactly(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"LLN, 2", "NNN, 0", "--N, 0"})
  void estimatorConfirmsAnEarlierSagWithEveryMeasurement(String second, long expectedState) {
    byte[] estimate =
        estimate(
            "state-estimator-2", "V1 V1", aggregateRows(sampleTick("LLN"), sampleTick(second)));

    assertThat(decodeLongs(runStep(defineUnderVoltage(0), estimate)))
        .containsExactly(expectedState);
  }

  @Test
  void consumerThatKnowsOneFrameFindsOnlyTheNewest() {
    byte[] row = sampleTick("LFN");
    double[] phasors = decodeDoubles(aggregateRows(row));

    assertThat(decodeDoubles(row)).startsWith(decodeDoubles(sampleTick("--N")));
    assertThat(phasors).startsWith(60, 0, 1, 0, 0).hasSize(2 + 3 * 6);
    for (int index = 7; index < phasors.length; index += 3) {
      assertThat(phasors[index]).as("quality at index %d", index).isNotZero();
    }
    assertThat(PayloadFormatter.formatPayload("phasors/1", encodeDoubles(phasors)))
        .hasValue("60.000 Hz, 0.000 Hz/s; 1.000 pu at 0.0 deg; 2 earlier frames");
  }

  @Test
  void componentThatRescalesTheNewestFrameInvalidatesTheOthers() {
    UnaryOperator<byte[]> copy = payload -> encodeDoubles(decodeDoubles(payload));
    byte[] row = sampleTick("LLL");
    byte[] rescaled = setValue(aggregateRows(row), 2, 1);

    assertThat(evaluateStage(copy.apply(aggregateRows(copy.apply(sampleTick("LLN"))))))
        .isEqualTo(2);
    assertThat(evaluateStage(aggregateRows(setValue(row, 4, 1)))).isZero();
    assertThat(evaluateStage(rescaled)).isZero();
    assertThat(evaluateStage(estimate("state-estimator", "V1", rescaled))).isZero();
  }

  @Test
  void countsTheFramesThatExceedTheSizeLimit() {
    TickSampler sampler = new TickSampler("north", TIMING);
    FramePayload payload = new FramePayload(FramePayload.getLayout(createFrame(1, 'N', 2000)));
    sampler.setPayload(payload);
    sampler.sampleFrame(createFrame(1, 'N', 2000));
    sampler.sampleFrame(createFrame(2, 'L', 2000));

    byte[] row = sampler.sampleFrame(createFrame(3, 'N', 2000)).orElseThrow().payload();

    assertThat(payload.takeOmittedFrameCount()).isEqualTo(1);
    assertThat(evaluateStage(aggregateRows(row))).isEqualTo(2);
  }

  private static byte[] setValue(byte[] payload, int index, double value) {
    double[] values = decodeDoubles(payload);
    values[index] = value;
    return encodeDoubles(values);
  }

  private static long evaluateStage(byte[] phasors) {
    return decodeLongs(runStep(defineUnderVoltage(0), phasors))[0];
  }

  private static TestDefinition defineUnderVoltage(int delayTicks) {
    return TestDefinition.ofBuiltIn("under-voltage")
        .setParameter("phasors", List.of(0))
        .setParameter("delay_ticks", delayTicks);
  }

  private static byte[] estimate(String typeName, String measurements, byte[] phasors) {
    return runStep(
        TestDefinition.ofBuiltIn(typeName)
            .setParameter("case", TWO_BUSES)
            .setParameter("measurements", "[\"" + measurements + "\"]"),
        phasors);
  }

  private static byte[] aggregateRows(byte[]... rows) {
    List<Integer> indexes = List.of(0, 1, 2).subList(0, rows.length);
    return runStep(
        TestDefinition.ofBuiltIn("phasor-aggregator")
            .setInputs(indexes.stream().map(index -> "pmu-" + index).toArray(String[]::new))
            .setParameter("sources", indexes)
            .setParameter("columns", Collections.nCopies(rows.length, 3))
            .setParameter("bases", Collections.nCopies(rows.length, 1))
            .setParameter("frequency_column", 1)
            .setParameter("rocof_column", 2),
        rows);
  }

  private static byte[] runStep(TestDefinition definition, byte[]... inputs) {
    try (ComponentHarness harness = new ComponentHarness(definition)) {
      return harness.step(inputs);
    }
  }

  private static byte[] sampleTick(String frames) {
    return sampleStream(frames).getFirst();
  }

  private static List<byte[]> sampleStream(String stream) {
    TickSampler sampler = new TickSampler("north", TIMING);
    List<byte[]> rows = new ArrayList<>();
    String codes = stream.replace(" ", "");
    for (int index = 0; index < codes.length(); index++) {
      if (codes.charAt(index) != '-') {
        sampler
            .sampleFrame(createFrame(index + 1, codes.charAt(index), 1))
            .map(SensorInput::payload)
            .ifPresent(rows::add);
      }
    }
    return rows;
  }

  private static DataFrame createFrame(int index, char code, int phasorCount) {
    var channel = new StationChannels.Channel(StationChannels.Kind.VOLTAGE, "V", 0);
    var station =
        new DataFrame.Station(
            new StationChannels(1, "North", Collections.nCopies(phasorCount, channel)),
            code == 'F' ? 0x4000 : 0,
            Collections.nCopies(phasorCount, new DataFrame.Phasor(code == 'N' ? 1 : 0.3, 0)),
            code == 'N' ? 60 : 58,
            0,
            List.of(),
            List.of());
    return new DataFrame(1, 1_000_000 + Math.round(index * 1e6 / 60), 16_667, 0, List.of(station));
  }
}

package io.bumpless.pmu;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.pmu.frame.DataFrame;
import io.bumpless.pmu.frame.SampleFrames;
import io.bumpless.pmu.frame.StreamDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FramePayloadTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "Vbus, Ifeeder Vbus, 400 132000, 132000, ''",
    "Vbus Ifeeder, Ifeeder Vbus, 400 132000, 132000 400, ''",
    "Vbus Ifeeder, Ifeeder, 400, NaN 400, North/bus",
    "Vbus, Ibus, 400, NaN, North/bus",
    "V V, V V, 1 2, 1 2, ''",
    "V, V V, 1 2, NaN, North/",
    "V V, V, 1, NaN NaN, North/ North/"
  })
  void channelsKeepTheirIndexesAcrossReconfigurationAndRestart(
      String oldNames,
      String newNames,
      String magnitudes,
      String expectedMagnitudes,
      String expectedMissing)
      throws IOException {
    Path file = directory.resolve("north/channels.json");
    DataFrame oldFrame =
        decodeFrame("North", oldNames, 0, 50, new double[oldNames.split(" ", -1).length]);
    DataFrame newFrame = decodeFrame("North", newNames, 100, 50, parseNumbers(magnitudes));
    TickSampler runningSampler = new TickSampler("north", new Timing(20, 0, 0));
    runningSampler.sampleFrame(oldFrame);
    ChannelFile.writeLayout(file, FramePayload.getLayout(oldFrame));
    FramePayload restarted = new FramePayload(ChannelFile.readLayout(file));

    byte[] payload = runningSampler.sampleFrame(newFrame).orElseThrow().payload();

    double[] values = decodeValues(payload);
    assertThat(
            IntStream.iterate(4, index -> index < values.length, index -> index + 2)
                .mapToDouble(index -> values[index])
                .toArray())
        .isEqualTo(parseNumbers(expectedMagnitudes));
    assertThat(restarted.encodeFrame(newFrame)).isEqualTo(payload);
    assertThat(String.join(" ", restarted.findMissingChannels(newFrame)))
        .isEqualTo(expectedMissing);
  }

  @Test
  void anotherStationWithEqualChannelNamesIsADataError() {
    FramePayload payload =
        new FramePayload(FramePayload.getLayout(decodeFrame("North", "Vbus", 0, 50, 1)));

    assertThat(decodeValues(payload.encodeFrame(decodeFrame("South", "Vbus", 0, 50, 1))))
        .isEqualTo(
            parseNumbers("1 NaN NaN NaN NaN " + Double.longBitsToDouble(0x01ab510000000005L)));
  }

  @ParameterizedTest
  @CsvSource({"-0.02, NaN", "0, NaN", "47.5, 47.5"})
  void frequencyFarFromNominalIsAbsent(float frequencyHz, Double expectedHz) {
    assertThat(
            (Double)
                decodeFrame("North", "Vbus", 0, frequencyHz, 1).stations().getFirst().frequencyHz())
        .isEqualTo(expectedHz);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0 50 0 0 0, ''",
    "0x8000, 1 50 0 0 0, 01ab510000000005",
    "0 0x8000, 0 50 0 0 0 1 50 0 0 0, 01ab51000050000a",
    "0x2000 0x2000 0x8000, 2 50 0 0 0 2 50 0 0 0 1 50 0 0 0, 01ab52000000000a 01ab510000a0000f",
    "0x8000 0 0x8000, 1 50 0 0 0 0 50 0 0 0 1 50 0 0 0, 01ab510000000005 01ab510000a0000f"
  })
  void flaggedValuesAreKeptAndMarked(
      String statuses, String expectedValues, String expectedMarkers) {
    DataFrame.Station dead = decodeFrame("North", "Vbus", 0, 50, 0).stations().getFirst();
    List<DataFrame.Station> stations =
        Stream.of(statuses.split(" ", -1))
            .map(
                status ->
                    new DataFrame.Station(
                        dead.identity(),
                        Integer.decode(status),
                        dead.phasors(),
                        50,
                        0,
                        List.of(),
                        List.of()))
            .toList();
    DataFrame frame = new DataFrame(1, 0, 0, 0, stations);

    byte[] payload = new FramePayload(FramePayload.getLayout(frame)).encodeFrame(frame);

    double[] values = decodeValues(payload);
    assertThat(values).startsWith(parseNumbers(expectedValues));
    assertThat(
            Arrays.stream(values, parseNumbers(expectedValues).length, values.length)
                .mapToObj(marker -> "%016x".formatted(Double.doubleToLongBits(marker)))
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedMarkers);
  }

  private static DataFrame decodeFrame(
      String station, String names, int milliseconds, float frequencyHz, double... magnitudes) {
    List<DataFrame> frames = new ArrayList<>();
    StreamDecoder decoder = new StreamDecoder(frames::add);
    decoder.decodeBytes(
        ByteBuffer.wrap(SampleFrames.createPhasorConfiguration(station, names.split(" ", -1))));
    decoder.decodeBytes(
        ByteBuffer.wrap(SampleFrames.createPhasorData(milliseconds, frequencyHz, magnitudes)));
    return frames.getFirst();
  }

  private static double[] parseNumbers(String text) {
    return Stream.of(text.split(" ", -1)).mapToDouble(Double::parseDouble).toArray();
  }

  private static double[] decodeValues(byte[] payload) {
    double[] values = new double[payload.length / Double.BYTES];
    ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer().get(values);
    return values;
  }
}

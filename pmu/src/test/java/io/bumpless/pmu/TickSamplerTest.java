package io.bumpless.pmu;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.SensorInput;
import io.bumpless.model.Timing;
import io.bumpless.pmu.frame.DataFrame;
import io.bumpless.pmu.frame.StationChannels;
import io.bumpless.pmu.frame.StationChannels.Kind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickSamplerTest {
  @ParameterizedTest
  @CsvSource({
    "50, 20, 0>0 2>1 5>2",
    "60, 20, 0>0 3>1 6>2",
    "60, 60, 0>0 1>1 2>2 3>3 4>4 5>5 6>6",
    "10, 20, 0>0 1>2 2>4 3>6 4>8 5>10 6>12"
  })
  void mapsLastFrameBeforeEachTickOnce(int frameRate, int rateHz, String expectedFramesToTicks) {
    TickSampler sampler = new TickSampler("sub", new Timing(rateHz, 0, 0));
    List<String> mappings = new ArrayList<>();
    for (int index : List.of(0, 0, 1, 2, 2, 3, 4, 5, 6)) {
      DataFrame frame =
          new DataFrame(
              1,
              1_000_000 + Math.round(index * 1e6 / frameRate),
              Math.round(1e6 / frameRate),
              0,
              List.of());
      sampler
          .sampleFrame(frame)
          .ifPresent(input -> mappings.add(index + ">" + (input.tick() - rateHz)));
    }

    assertThat(String.join(" ", mappings)).isEqualTo(expectedFramesToTicks);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0x0800, 0",
    "5, 0x00C0, 0",
    "0, 0x8000, 1",
    "0, 0x2000, 2",
    "6, 0, 2",
    "0, 0x0100, 2",
    "15, 0x4200, 7"
  })
  void encodesQualityBeforeValues(int timeQuality, int status, double expectedQuality) {
    var station =
        new DataFrame.Station(
            new StationChannels(
                1,
                "North",
                Stream.of(Kind.VOLTAGE, Kind.ANALOG, Kind.DIGITAL)
                    .map(kind -> new StationChannels.Channel(kind, "", 0))
                    .toList()),
            status,
            List.of(new DataFrame.Phasor(230, 30)),
            50,
            0.5,
            List.of(4.0),
            List.of(9));
    DataFrame frame = new DataFrame(1, 0, 0, timeQuality, List.of(station));
    byte[] payload = new FramePayload(FramePayload.getLayout(frame)).encodeFrame(frame);
    double[] values = new double[payload.length / Double.BYTES];
    ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer().get(values);

    double marker = Double.longBitsToDouble(0x01ab500000000007L | (long) expectedQuality << 40);
    assertThat(values).startsWith(expectedQuality, 50, 0.5, 30, 230, 4, 9);
    assertThat(Arrays.copyOfRange(values, 7, values.length))
        .as("quality markers")
        .isEqualTo(expectedQuality == 0 ? new double[0] : new double[] {marker});
  }

  @ParameterizedTest
  @CsvSource({
    "86399, 0x10, true",
    "86400, 0x10, false",
    "86399, 0x30, false",
    "86400, 0x30, true",
    "172799, 0x20, true",
    "86400, 0x50, true"
  })
  void skipsOnlyTheInsertedLeapSecond(long unixSeconds, int timeQuality, boolean isSampled) {
    DataFrame frame = new DataFrame(1, unixSeconds * 1_000_000, 20_000, timeQuality, List.of());

    assertThat(
            new TickSampler("sub", new Timing(20, 0, 0), 2)
                .sampleFrame(frame)
                .map(SensorInput::tick))
        .isEqualTo(isSampled ? Optional.of(unixSeconds * 20 + 2) : Optional.empty());
  }
}

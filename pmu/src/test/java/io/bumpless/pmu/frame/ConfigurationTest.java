package io.bumpless.pmu.frame;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.bumpless.model.Timing;
import io.bumpless.pmu.ChannelFile;
import io.bumpless.pmu.FramePayload;
import io.bumpless.pmu.TickSampler;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigurationTest {
  @Test
  void eachTickGetsItsLastFrameDespiteMillisecondTimestamps() throws MalformedFrameException {
    Configuration configuration = new Configuration(1000, List.of(), 30);
    TickSampler sampler = new TickSampler("north", new Timing(20, 0, 0));
    List<Integer> sampledMs = new ArrayList<>();
    for (int milliseconds : new int[] {0, 33, 67, 100, 133, 167, 200, 933, 967}) {
      ByteBuffer frame = ByteBuffer.wrap(SampleFrames.createData(milliseconds, 0));
      sampler
          .sampleFrame(configuration.decodeData(frame))
          .ifPresent(_ -> sampledMs.add(milliseconds));
    }

    assertThat(sampledMs).containsExactly(0, 33, 100, 133, 200, 933);
  }

  @ParameterizedTest
  @CsvSource({
    "60, 30, FLOOR",
    "60, 30, HALF_UP",
    "60, 30, CEILING",
    "120, 60, FLOOR",
    "120, 60, HALF_UP",
    "120, 60, CEILING",
    "60, 20, CEILING",
    "50, 20, FLOOR",
    "30, 15, FLOOR"
  })
  void eachTickGetsItsLastFrameWithAnyRounding(int frameRate, int rateHz, RoundingMode mode)
      throws MalformedFrameException {
    Configuration configuration = new Configuration(1000, List.of(), frameRate);
    Timing timing = new Timing(rateHz, 0, 0);
    TickSampler sampler = new TickSampler("north", timing);
    TreeMap<Long, Long> expectedUsByTick = new TreeMap<>();
    TreeMap<Long, Long> sampledUsByTick = new TreeMap<>();
    for (int index = 0; index <= frameRate; index++) {
      int milliseconds =
          BigDecimal.valueOf(1000L * index).divide(BigDecimal.valueOf(frameRate), mode).intValue();
      DataFrame frame =
          configuration.decodeData(ByteBuffer.wrap(SampleFrames.createData(milliseconds, 0)));
      expectedUsByTick.put(
          SampleFrames.UNIX_SECONDS * rateHz + Math.ceilDiv(index * rateHz, frameRate),
          frame.unixUs());
      sampler
          .sampleFrame(frame)
          .ifPresent(input -> sampledUsByTick.put(input.tick(), frame.unixUs()));
    }

    assertThat(sampledUsByTick).isEqualTo(expectedUsByTick);
  }

  @Test
  void channelFileKeepsANameWithAnyByte(@TempDir Path directory) throws IOException {
    for (int character = 0; character < 256; character += 5) {
      DataFrame frame = decodeStation("a" + (char) character + "z");
      Path file = directory.resolve(character + ".json");
      ChannelFile.writeLayout(file, FramePayload.getLayout(frame));

      assertThat(ChannelFile.readLayout(file)).isEqualTo(FramePayload.getLayout(frame));
    }
  }

  @Test
  void jsonOfAFrameHasTheStationName() {
    JsonNode json = new JsonMapper().valueToTree(decodeStation("North"));

    assertThat(json.at("/stations/0/name").asText()).isEqualTo("North");
  }

  private static DataFrame decodeStation(String name) {
    List<DataFrame> frames = new ArrayList<>();
    StreamDecoder decoder = new StreamDecoder(frames::add);
    decoder.decodeBytes(ByteBuffer.wrap(SampleFrames.createPhasorConfiguration(name, "VA")));
    decoder.decodeBytes(ByteBuffer.wrap(SampleFrames.createPhasorData(0, 50, 1)));
    return frames.getFirst();
  }
}

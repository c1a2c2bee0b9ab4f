package io.bumpless.pmu.frame;

import static io.bumpless.pmu.frame.SampleFrames.createConfiguration;
import static io.bumpless.pmu.frame.SampleFrames.createData;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamDecoderTest {
  private final List<DataFrame> frames = new ArrayList<>();
  private final StreamDecoder decoder = new StreamDecoder(frames::add);

  @Test
  void computesCrcCcittCheckValue() {
    assertThat((int) Frames.computeCrc(StandardCharsets.US_ASCII.encode("123456789")))
        .isEqualTo(0x29B1);
  }

  @Test
  void decodesEveryFormatInOneStreamByteByByte() {
    int[] formats = IntStream.range(0, 16).toArray();
    for (byte[] frame : List.of(createConfiguration(formats), createData(20, 0, formats))) {
      for (byte value : frame) {
        decodeBytes(new byte[] {value});
      }
    }

    assertThat(frames).hasSize(1);
    assertThat(frames.getFirst().unixUs()).isEqualTo(3_000_000_000_020_000L);
    assertThat(frames.getFirst().intervalUs()).isEqualTo(20_000);
    assertThat(frames.getFirst().stations())
        .hasSize(16)
        .allSatisfy(
            station -> {
              assertThat(station.phasors().getFirst().magnitude()).isCloseTo(250, within(1e-9));
              assertThat(station.phasors().getFirst().angleDegrees())
                  .isCloseTo(-53.13, within(1e-3));
              assertThat(station)
                  .isEqualTo(
                      new DataFrame.Station(
                          station.identity(),
                          0,
                          station.phasors(),
                          49.75,
                          -0.5,
                          List.of(-3.0),
                          List.of(0x8001)));
            });
  }

  @Test
  void skipsOnlyTheFrameWithAFlippedBit() {
    decodeBytes(createConfiguration(0));
    int bitCount = createData(0, 0, 0).length * Byte.SIZE;
    for (int bit = 0; bit < bitCount; bit++) {
      byte[] corrupt = createData(0, 0, 0);
      corrupt[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      decodeBytes(corrupt, createData(20, 0, 0));

      assertThat(decoder.getCounts()).isEqualTo(new StreamDecoder.Counts(bit + 1, bit + 1, 0));
    }
  }

  @Test
  void waitsForNewConfigurationAfterChangeFlagToggles() {
    decodeBytes(createConfiguration(0), createData(0, 1 << 10, 0), createData(20, 0, 1));
    assertThat(decoder.needsConfiguration()).isTrue();

    decodeBytes(createConfiguration(1), createData(40, 0, 1));

    assertThat(decoder.getCounts()).isEqualTo(new StreamDecoder.Counts(2, 0, 1));
  }

  @ParameterizedTest
  @CsvSource({"0, 0xFFFF", "0x0400, 0xFFFF", "0x0400, 0x8000"})
  void absentUnitIsNoConfigurationChange(int status, int absentStatus) {
    byte[] absent = createData(20, absentStatus, 15);
    ByteBuffer buffer = ByteBuffer.wrap(absent).putFloat(Frames.HEADER_BYTES + 10, Float.NaN);
    buffer.putChar(absent.length - 2, Frames.computeCrc(buffer.slice(0, absent.length - 2)));

    decodeBytes(
        createConfiguration(15), createData(0, status, 15), absent, createData(40, status, 15));
    assertThat(decoder.getCounts()).isEqualTo(new StreamDecoder.Counts(3, 0, 0));

    decodeBytes(absent, createData(60, status ^ 0x0400, 15));
    assertThat(decoder.needsConfiguration()).as("a change during the absence").isTrue();
  }

  @Test
  void recoversAfterFuzzedFramesWithValidChecksums() {
    RandomGenerator random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      int format = random.nextInt(16);
      decodeBytes(
          mutateFrame(createConfiguration(format), random),
          mutateFrame(createData(0, 0, format), random));
      decoder.resetStream();
      frames.clear();

      decodeBytes(createConfiguration(format), createData(0, 0, format));

      assertThat(frames).as("iteration %d", iteration).hasSize(1);
    }
    assertThat(decoder.getCounts().malformedCount()).isGreaterThan(5_000);
  }

  private static byte[] mutateFrame(byte[] original, RandomGenerator random) {
    byte[] frame =
        Arrays.copyOf(original, random.nextBoolean() ? original.length : random.nextInt(16, 500));
    ByteBuffer buffer = ByteBuffer.wrap(frame).putChar(Frames.SIZE_OFFSET, (char) frame.length);
    for (int count = random.nextInt(4); count > 0; count--) {
      frame[random.nextInt(Math.min(frame.length, 48))] = (byte) random.nextInt();
    }
    buffer.putChar(frame.length - 2, Frames.computeCrc(buffer.slice(0, frame.length - 2)));
    return frame;
  }

  private void decodeBytes(byte[]... chunks) {
    Stream.of(chunks).map(ByteBuffer::wrap).forEach(decoder::decodeBytes);
  }
}

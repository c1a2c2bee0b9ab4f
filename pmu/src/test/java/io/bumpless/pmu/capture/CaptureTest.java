package io.bumpless.pmu.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.pmu.frame.DataFrame;
import io.bumpless.pmu.frame.SampleFrames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CaptureTest {
  private static final byte[] CONFIGURATION = SampleFrames.createConfiguration(0);
  private static final int DATA_BYTES = SampleFrames.createData(0, 0, 0).length;

  @TempDir Path directory;

  @Test
  void reassemblesReorderedRetransmittedAndMissingSegments() throws IOException {
    Capture capture = readCapture(createCapture());

    assertThat(capture.frames())
        .extracting(frame -> frame.unixUs() % 1_000_000)
        .containsExactly(0L, 20_000L, 60_000L);
    assertThat(capture.skippedCount()).isEqualTo(1);
  }

  @Test
  void decodesUdpDataWithAConfigurationFromTcp() throws IOException {
    ByteBuffer record = ByteBuffer.allocate(44 + DATA_BYTES).putInt(8, 28 + DATA_BYTES);
    record
        .put(16, (byte) 0x45)
        .putChar(18, (char) (28 + DATA_BYTES))
        .put(25, (byte) 17)
        .put(44, SampleFrames.createData(80, 0, 0));
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(createCapture());
    file.writeBytes(record.array());

    assertThat(readCapture(file.toByteArray()).frames().getLast().unixUs() % 1_000_000)
        .isEqualTo(80_000);
  }

  @Test
  void corruptFileGivesOnlyIntactFramesOrIoException() throws IOException {
    List<DataFrame> intactFrames = readCapture(createCapture()).frames();
    RandomGenerator random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 1000; iteration++) {
      byte[] file = createCapture();
      file[random.nextInt(file.length)] = (byte) random.nextInt();
      try {
        assertThat(readCapture(file).frames()).isSubsetOf(intactFrames);
      } catch (IOException e) {
        assertThat(e).hasMessageFindingMatch("capture|pcap");
      }
    }
  }

  /** Returns a raw-IP pcap file of four data frames, of which the third is incomplete. */
  private static byte[] createCapture() {
    ByteBuffer stream = ByteBuffer.allocate(1000).put(CONFIGURATION);
    IntStream.of(0, 20, 40, 60)
        .forEach(milliseconds -> stream.put(SampleFrames.createData(milliseconds, 0, 0)));
    int dataOffset = CONFIGURATION.length;
    int[][] ranges = {
      {100, dataOffset + 5},
      {0, 100},
      {dataOffset, dataOffset + 2 * DATA_BYTES + 3},
      {0, 100},
      {dataOffset + 3 * DATA_BYTES, stream.position()}
    };
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(HexFormat.of().parseHex("a1b2c3d40002000400000000000000000000ffff00000065"));
    for (int[] range : ranges) {
      int payloadBytes = range[1] - range[0];
      byte[] record = new byte[56 + payloadBytes];
      ByteBuffer ip =
          ByteBuffer.wrap(record).putInt(8, 40 + payloadBytes).slice(16, 40 + payloadBytes);
      ip.put(0, (byte) 0x45).putChar(2, (char) ip.limit()).put(9, (byte) 6);
      // The sequence number wraps around inside the stream.
      ip.putInt(24, range[0] - 50).put(32, (byte) 0x50).put(40, stream, range[0], payloadBytes);
      file.writeBytes(record);
    }
    return file.toByteArray();
  }

  private Capture readCapture(byte[] content) throws IOException {
    return Capture.readFile(Files.write(directory.resolve("capture.pcap"), content));
  }
}

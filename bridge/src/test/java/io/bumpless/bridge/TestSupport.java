package io.bumpless.bridge;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bumpless.bridge.control.Station;
import io.bumpless.bridge.points.PointList;
import io.bumpless.bridge.points.PointListReader;
import io.bumpless.bridge.points.StationSpec;
import io.bumpless.model.Timing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** Builds stations and payloads, and finds the programs that tests compare with. */
public final class TestSupport {
  public static final Timing TIMING = new Timing(20, 100_000, 0);

  private TestSupport() {}

  /** Reads a point list whose only station has the keys of {@code yaml}, and the name "north". */
  public static StationSpec readStation(String yaml) {
    return readPointList("rate_hz: 20\nstations:\n- name: north\n" + yaml.indent(2))
        .stations()
        .getFirst();
  }

  public static PointList readPointList(String yaml) {
    try {
      Path file = Files.writeString(Files.createTempFile("points", ".yaml"), yaml);
      try {
        return PointListReader.readFile(file);
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Encodes each {@code Double} as a double, and any other number as a long. */
  public static byte[] encodeWords(Number... words) {
    ByteBuffer payload =
        ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (Number word : words) {
      payload.putLong(
          word instanceof Double value ? Double.doubleToLongBits(value) : word.longValue());
    }
    return payload.array();
  }

  public static double[] readMeasurements(Station station) {
    return IntStream.range(0, station.getSpec().measurements().size())
        .mapToDouble(station::getValue)
        .toArray();
  }

  /** Skips the test if {@code path} does not exist, except in CI. */
  public static void assumeInstalled(String path) {
    assumeTrue(
        Files.exists(Path.of(path)) || System.getenv("CI") != null, path + " is not installed");
  }
}

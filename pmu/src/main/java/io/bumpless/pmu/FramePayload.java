package io.bumpless.pmu;

import io.bumpless.pmu.frame.DataFrame;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a frame as a sensor payload of little-endian doubles. Each PMU contributes its quality,
 * frequency, rate of change of frequency, the angle and magnitude of each phasor, its analog values
 * and its digital words.
 */
public final class FramePayload {
  /** Flags of the quality value, which is 0 for good data. */
  static final int DATA_ERROR = 1;

  static final int UNSYNCHRONIZED = 2;
  static final int MODIFIED = 4;

  private static final int STATUS_DATA_ERROR_MASK = 0xC000;

  /** Set if the PMU has lost synchronization, or a concentrator assigned the time on arrival. */
  private static final int STATUS_UNSYNCHRONIZED_MASK = 0x3000;

  private static final int STATUS_MODIFIED_MASK = 0x0200;

  /** The time quality codes for "within 10 µs". 26 µs alone is 1% total vector error at 60 Hz. */
  private static final int MAX_FRAME_TIME_CODE = 5;

  private static final int MAX_STATUS_TIME_CODE = 3;

  private FramePayload() {}

  public static byte[] encodeFrame(DataFrame frame) {
    List<Number> values = new ArrayList<>();
    for (DataFrame.Station station : frame.stations()) {
      values.add(getQuality(frame.timeQuality(), station.status()));
      values.add(station.frequencyHz());
      values.add(station.rocofHzPerSecond());
      station
          .phasors()
          .forEach(phasor -> values.addAll(List.of(phasor.angleDegrees(), phasor.magnitude())));
      values.addAll(station.analogs());
      values.addAll(station.digitalWords());
    }
    byte[] payload = new byte[values.size() * Double.BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
    values.forEach(value -> buffer.putDouble(value.doubleValue()));
    return payload;
  }

  private static int getQuality(int timeQuality, int status) {
    boolean isUnsynchronized =
        (status & STATUS_UNSYNCHRONIZED_MASK) != 0
            || (timeQuality & 0xF) > MAX_FRAME_TIME_CODE
            || ((status >> 6) & 7) > MAX_STATUS_TIME_CODE;
    return ((status & STATUS_DATA_ERROR_MASK) != 0 ? DATA_ERROR : 0)
        | (isUnsynchronized ? UNSYNCHRONIZED : 0)
        | ((status & STATUS_MODIFIED_MASK) != 0 ? MODIFIED : 0);
  }
}

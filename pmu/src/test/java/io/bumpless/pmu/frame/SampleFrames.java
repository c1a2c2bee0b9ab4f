package io.bumpless.pmu.frame;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Frames of a PMU with one phasor, one analog value and one digital word, at 50 frames a second.
 */
public final class SampleFrames {
  public static final int ID_CODE = 7;
  public static final long UNIX_SECONDS = 3_000_000_000L;

  private SampleFrames() {}

  /** Returns a CFG-2 frame with one PMU for each FORMAT value. */
  public static byte[] createConfiguration(int... formats) {
    ByteBuffer body = ByteBuffer.allocate(8000).putInt(1000).putChar((char) formats.length);
    for (int format : formats) {
      body.put(encodeName("North")).putChar((char) 1).putChar((char) format);
      body.putChar((char) 1).putChar((char) 1).putChar((char) 1).put(new byte[18 * 16]);
      body.putInt(1000).putInt(1).putInt(0xFFFF).putChar((char) 1).putChar((char) 0);
    }
    return encodeFrame(Frames.CONFIGURATION_2_TYPE, 0, body.putShort((short) 50));
  }

  /** Returns 250 V at -53.13 degrees, 49.75 Hz, -0.5 Hz/s, analog -3 and digital 0x8001 per PMU. */
  public static byte[] createData(int milliseconds, int status, int... formats) {
    ByteBuffer body = ByteBuffer.allocate(8000);
    for (int format : formats) {
      body.putChar((char) status);
      switch (format & 3) {
        case 0 -> body.putShort((short) 15_000).putShort((short) -20_000);
        case 1 -> body.putChar((char) 25_000).putShort((short) -9273);
        case 2 -> body.putFloat(150).putFloat(-200);
        default -> body.putFloat(250).putFloat(-0.9273f);
      }
      var _ =
          (format & 8) == 0
              ? body.putShort((short) -250).putShort((short) -50)
              : body.putFloat(49.75f).putFloat(-0.5f);
      var _ = (format & 4) == 0 ? body.putShort((short) -3) : body.putFloat(-3);
      body.putChar((char) 0x8001);
    }
    return encodeFrame(Frames.DATA_TYPE, milliseconds, body);
  }

  /**
   * Returns a CFG-2 frame of floating-point polar phasors. A name that starts with I is a current.
   */
  public static byte[] createPhasorConfiguration(String station, String... phasorNames) {
    ByteBuffer body = ByteBuffer.allocate(8000).putInt(1000).putChar((char) 1);
    body.put(encodeName(station))
        .putChar((char) 1)
        .putChar((char) 15)
        .putChar((char) phasorNames.length)
        .putInt(0);
    Stream.of(phasorNames).forEach(name -> body.put(encodeName(name.substring(1))));
    Stream.of(phasorNames).forEach(name -> body.putInt(name.startsWith("I") ? 1 << 24 : 0));
    return encodeFrame(
        Frames.CONFIGURATION_2_TYPE,
        0,
        body.putChar((char) 1).putChar((char) 0).putShort((short) 50));
  }

  public static byte[] createPhasorData(int milliseconds, float frequencyHz, double... magnitudes) {
    ByteBuffer body = ByteBuffer.allocate(8000).putChar((char) 0);
    Arrays.stream(magnitudes).forEach(magnitude -> body.putFloat((float) magnitude).putFloat(0));
    return encodeFrame(Frames.DATA_TYPE, milliseconds, body.putFloat(frequencyHz).putFloat(0));
  }

  private static byte[] encodeName(String name) {
    return "%-16s".formatted(name).getBytes(StandardCharsets.ISO_8859_1);
  }

  private static byte[] encodeFrame(int type, int fraction, ByteBuffer body) {
    byte[] bytes = new byte[body.position()];
    body.get(0, bytes);
    return Frames.encodeFrame(type, ID_CODE, UNIX_SECONDS, fraction, bytes);
  }
}

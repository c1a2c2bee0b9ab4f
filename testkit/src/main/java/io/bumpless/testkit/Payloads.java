package io.bumpless.testkit;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Builds and reads payloads of little-endian numbers. */
public final class Payloads {
  private Payloads() {}

  public static byte[] encodeDoubles(double... values) {
    byte[] payload = new byte[values.length * Double.BYTES];
    wrap(payload).asDoubleBuffer().put(values);
    return payload;
  }

  public static byte[] encodeLongs(long... values) {
    byte[] payload = new byte[values.length * Long.BYTES];
    wrap(payload).asLongBuffer().put(values);
    return payload;
  }

  public static double[] decodeDoubles(byte[] payload) {
    double[] values = new double[payload.length / Double.BYTES];
    wrap(payload).asDoubleBuffer().get(values);
    return values;
  }

  public static long[] decodeLongs(byte[] payload) {
    long[] values = new long[payload.length / Long.BYTES];
    wrap(payload).asLongBuffer().get(values);
    return values;
  }

  private static ByteBuffer wrap(byte[] payload) {
    return ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
  }
}

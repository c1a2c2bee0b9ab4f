package io.bumpless.sdk;

/**
 * A payload or a record. Offsets are in bytes, and numbers are little-endian. An access outside the
 * size throws {@link IndexOutOfBoundsException}.
 */
public interface ReadableBytes {

  int getSizeBytes();

  byte getByte(int offset);

  int getInt(int offset);

  long getLong(int offset);

  default float getFloat(int offset) {
    return Float.intBitsToFloat(getInt(offset));
  }

  default double getDouble(int offset) {
    return Double.longBitsToDouble(getLong(offset));
  }

  /** Copies {@code count} bytes at {@code offset} to {@code target[targetIndex...]}. */
  void getBytes(int offset, byte[] target, int targetIndex, int count);

  /** Copies {@code count} longs at {@code offset} to {@code target[targetIndex...]}. */
  void getLongs(int offset, long[] target, int targetIndex, int count);

  /** Copies {@code count} doubles at {@code offset} to {@code target[targetIndex...]}. */
  void getDoubles(int offset, double[] target, int targetIndex, int count);

  /** Returns the zlib CRC-32 of all bytes, from 0 to 2^32 - 1. */
  long computeCrc32();
}

package io.bumpless.sdk;

/** A payload or a record that is being written. */
public interface WritableBytes extends ReadableBytes {

  void setByte(int offset, byte value);

  void setInt(int offset, int value);

  void setLong(int offset, long value);

  /** Stores {@code value}, with every NaN as the same bits: processors produce different ones. */
  default void setFloat(int offset, float value) {
    setInt(offset, Float.floatToIntBits(value));
  }

  /** Stores {@code value}, with every NaN as the same bits: processors produce different ones. */
  default void setDouble(int offset, double value) {
    setLong(offset, Double.doubleToLongBits(value));
  }

  /** Copies all of {@code source} to {@code offset}. */
  void setBytes(int offset, ReadableBytes source);

  /** Copies {@code count} bytes from {@code source[sourceIndex...]} to {@code offset}. */
  void setBytes(int offset, byte[] source, int sourceIndex, int count);

  /** Copies {@code count} longs from {@code source[sourceIndex...]} to {@code offset}. */
  void setLongs(int offset, long[] source, int sourceIndex, int count);

  /** Copies {@code count} doubles from {@code source[sourceIndex...]} to {@code offset}. */
  void setDoubles(int offset, double[] source, int sourceIndex, int count);
}

package io.bumpless.sdk;

/**
 * Part of a component's state: an array of fixed-size records in memory that the runtime owns.
 *
 * <p>A component keeps the tables that it declares in fields, and accesses them only in {@link
 * Component#step}. A field of a record is addressed by the record's {@code index} and a byte {@code
 * offset} in the record. Bulk accesses continue into the following records. An access outside the
 * record or the table throws {@link IndexOutOfBoundsException}.
 */
public interface Table {
  int MAX_RECORD_BYTES = 1 << 20;
  long MAX_SIZE_BYTES = 1L << 40;

  int getRecordBytes();

  /**
   * Returns false if the state lacks this {@linkplain Setup#declareOptionalTable optional} table.
   */
  default boolean isPresent() {
    return true;
  }

  long getRecordCount();

  /**
   * Appends {@code addedRecordCount} zero records, and returns the index of the first.
   *
   * @throws IllegalStateException if the table would exceed its declared maximum
   */
  long grow(long addedRecordCount);

  int getInt(long index, int offset);

  void setInt(long index, int offset, int value);

  long getLong(long index, int offset);

  void setLong(long index, int offset, long value);

  default double getDouble(long index, int offset) {
    return Double.longBitsToDouble(getLong(index, offset));
  }

  /** Stores {@code value}, with every NaN as the same bits: processors produce different ones. */
  default void setDouble(long index, int offset, double value) {
    setLong(index, offset, Double.doubleToLongBits(value));
  }

  /** Copies {@code count} longs to {@code target[targetIndex...]}. */
  void getLongs(long index, int offset, long[] target, int targetIndex, int count);

  /** Copies {@code count} longs from {@code source[sourceIndex...]}. */
  void setLongs(long index, int offset, long[] source, int sourceIndex, int count);

  /** Copies {@code count} doubles to {@code target[targetIndex...]}. */
  void getDoubles(long index, int offset, double[] target, int targetIndex, int count);

  /** Copies {@code count} doubles from {@code source[sourceIndex...]}. */
  void setDoubles(long index, int offset, double[] source, int sourceIndex, int count);
}

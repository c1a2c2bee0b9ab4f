package io.bumpless.sdk;

import java.util.Objects;

/**
 * The newest records of a sequence, such as a window of measurements. The records are the table
 * {@code name}, which a migration can convert. A different capacity starts an empty buffer.
 */
public final class RingBuffer {
  private final Table records;
  private final Table appendCount;
  private final long[] zeros;

  /** Declares the tables; {@code recordBytes} must be a multiple of 8. */
  public RingBuffer(Setup setup, String name, int recordBytes, long capacity) {
    zeros = CollectionLayouts.allocateRecord(name, recordBytes, capacity);
    records = setup.declareTable(name, recordBytes, capacity);
    setup.resetWhenShrunk(name);
    // Positions depend on the capacity, so a migration must not keep the count of another one.
    appendCount = setup.declareTable(name + ".count." + capacity, Long.BYTES, 1);
  }

  /** Returns the table in which {@link #append} and {@link #getIndex} address records. */
  public Table getRecords() {
    return records;
  }

  public long getSize() {
    return Math.min(appendCount.getLong(0, 0), records.getRecordCount());
  }

  /** Adds a zero record, which replaces the oldest of a full buffer, and returns its index. */
  public long append() {
    long count = appendCount.getLong(0, 0);
    appendCount.setLong(0, 0, count + 1);
    long index = count % records.getRecordCount();
    records.setLongs(index, 0, zeros, 0, zeros.length);
    return index;
  }

  /** Returns the index of a record: {@code age} is 0 for the newest and size - 1 for the oldest. */
  public long getIndex(long age) {
    Objects.checkIndex(age, getSize());
    return (appendCount.getLong(0, 0) - 1 - age) % records.getRecordCount();
  }

  public void clear() {
    appendCount.setLong(0, 0, 0);
  }
}

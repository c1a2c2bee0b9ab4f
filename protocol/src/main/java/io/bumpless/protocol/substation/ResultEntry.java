package io.bumpless.protocol.substation;

import java.nio.ByteBuffer;

/** A reusable view of one entry of a result batch: handle, tick, deadline and cycle record. */
public final class ResultEntry {
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  private final CycleRecord record = new CycleRecord();
  private int handle;
  private long tick;
  private long deadlineUs;

  /** Appends an entry to {@code batch}. */
  public static void writeEntry(
      BatchBuffer batch, int handle, long tick, long deadlineUs, CycleRecord record) {
    batch.reserveBytes(HEADER_BYTES).putInt(handle).putLong(tick).putInt((int) deadlineUs);
    record.writeTo(batch);
  }

  /** Makes this a view of the next entry of {@code batch}. */
  public void readFrom(ByteBuffer batch) {
    handle = batch.getInt();
    tick = batch.getLong();
    deadlineUs = Integer.toUnsignedLong(batch.getInt());
    record.readFrom(batch);
  }

  public int handle() {
    return handle;
  }

  public long tick() {
    return tick;
  }

  /** Returns the deadline in force at the tick, or 0 if the group did not exist then. */
  public long deadlineUs() {
    return deadlineUs;
  }

  public CycleRecord record() {
    return record;
  }
}

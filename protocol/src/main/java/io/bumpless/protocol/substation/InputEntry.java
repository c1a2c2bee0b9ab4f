package io.bumpless.protocol.substation;

import io.bumpless.model.Value;
import java.nio.ByteBuffer;

/** A reusable view of one entry of an input batch: handle, tick, payload length and payload. */
public final class InputEntry {
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  private final Value payload = new Value();
  private int handle;
  private long tick;

  /** Appends an entry to {@code batch}. */
  public static void writeEntry(BatchBuffer batch, int handle, long tick, byte[] payload) {
    batch
        .reserveBytes(HEADER_BYTES + payload.length)
        .putInt(handle)
        .putLong(tick)
        .putInt(payload.length)
        .put(payload);
  }

  /**
   * Makes this a view of the next entry of {@code batch}.
   *
   * @throws IllegalArgumentException if the entry is truncated
   */
  public void readFrom(ByteBuffer batch) {
    if (batch.remaining() < HEADER_BYTES) {
      throw new IllegalArgumentException(
          "entry header has " + batch.remaining() + " of " + HEADER_BYTES + " bytes");
    }
    handle = batch.getInt();
    tick = batch.getLong();
    BatchBuffer.readPayload(batch, payload);
  }

  public int handle() {
    return handle;
  }

  public long tick() {
    return tick;
  }

  public Value payload() {
    return payload;
  }
}

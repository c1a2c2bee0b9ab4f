package io.bumpless.stream;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The packed form of {@link StreamMessage.Entries}, in little-endian order. Each entry is a flags
 * byte; the tick, epoch and activation tick if they differ from the previous entry's; then the
 * stream identifier, provenance, payload length and payload.
 */
final class EntryBatch {
  private static final int KIND_MASK = 3;
  private static final int HAS_TICK = 4;
  private static final int MAX_HEADER_BYTES = 1 + 4 * Long.BYTES + 2 * Integer.BYTES;
  private static final ValueKind[] KINDS = ValueKind.values();

  private ByteBuffer buffer = wrap(new byte[256]);
  private long lastTick;
  private long lastEpoch;

  static ByteBuffer wrap(byte[] batch) {
    return ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * Reads the next entry of {@code batch} into {@code target}, which still holds the previous one.
   *
   * @return the stream identifier
   */
  static int readEntry(ByteBuffer batch, Entry target) {
    int flags = batch.get();
    boolean hasTick = (flags & HAS_TICK) != 0;
    long tick = hasTick ? batch.getLong() : target.tick();
    long epoch = hasTick ? batch.getLong() : target.epoch();
    long activationTick = hasTick ? batch.getLong() : target.activationTick();
    int streamId = batch.getInt();
    target.setHeader(tick, epoch, activationTick, batch.getLong());
    int length = batch.getInt();
    int offset = batch.arrayOffset() + batch.position();
    target.value().wrap(KINDS[flags & KIND_MASK], batch.array(), offset, length);
    batch.position(batch.position() + length);
    return streamId;
  }

  void addEntry(int streamId, Entry entry) {
    Value value = entry.value();
    if (buffer.remaining() < MAX_HEADER_BYTES + value.length()) {
      buffer = wrap(new byte[buffer.capacity() * 2 + value.length()]).put(buffer.flip());
    }
    if (buffer.position() > 0 && entry.tick() == lastTick && entry.epoch() == lastEpoch) {
      buffer.put((byte) value.kind().ordinal());
    } else {
      lastTick = entry.tick();
      lastEpoch = entry.epoch();
      buffer.put((byte) (value.kind().ordinal() | HAS_TICK));
      buffer.putLong(lastTick).putLong(lastEpoch).putLong(entry.activationTick());
    }
    buffer.putInt(streamId).putLong(entry.provenance()).putInt(value.length());
    buffer.put(value.array(), value.offset(), value.length());
  }

  int getSizeBytes() {
    return buffer.position();
  }

  /** Returns the entries added so far, and starts a new batch. */
  byte[] takeBytes() {
    byte[] bytes = new byte[buffer.position()];
    buffer.get(0, bytes).clear();
    return bytes;
  }
}

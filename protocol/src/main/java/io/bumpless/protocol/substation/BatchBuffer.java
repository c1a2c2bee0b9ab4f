package io.bumpless.protocol.substation;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A growable little-endian buffer in which a packed batch is built. */
public final class BatchBuffer {
  private ByteBuffer buffer = wrap(new byte[256]);

  /** Returns a reader of {@code batch}. */
  public static ByteBuffer wrap(byte[] batch) {
    return ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the buffer to write to, with room for {@code sizeBytes} more. */
  public ByteBuffer reserveBytes(int sizeBytes) {
    if (buffer.remaining() < sizeBytes) {
      buffer = wrap(new byte[buffer.capacity() * 2 + sizeBytes]).put(buffer.flip());
    }
    return buffer;
  }

  public int getSizeBytes() {
    return buffer.position();
  }

  /** Returns what was written so far, and starts a new batch. */
  public byte[] takeBytes() {
    byte[] bytes = new byte[buffer.position()];
    buffer.get(0, bytes).clear();
    return bytes;
  }

  /**
   * Makes {@code target} a view of the length-prefixed payload at the position of {@code batch}.
   */
  static void readPayload(ByteBuffer batch, Value target) {
    int length = batch.getInt();
    if (length < 0 || length > batch.remaining()) {
      throw new IllegalArgumentException(
          "payload length=" + length + " exceeds the remaining " + batch.remaining() + " bytes");
    }
    target.wrap(ValueKind.PRESENT, batch.array(), batch.arrayOffset() + batch.position(), length);
    batch.position(batch.position() + length);
  }

  void writePayload(Value value) {
    reserveBytes(Integer.BYTES + value.length())
        .putInt(value.length())
        .put(value.array(), value.offset(), value.length());
  }
}

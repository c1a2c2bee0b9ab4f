package io.bumpless.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A value that its consumers keep until a newer one replaces it, such as the output of a slow
 * component.
 *
 * @param originTick the tick from which its age counts
 * @param payload nothing may modify it
 */
@SuppressWarnings("ArrayRecordComponent") // Copying a payload of 1 MiB would delay a cycle.
public record HeldValue(long originTick, byte[] payload) {

  public static final int HEADER_BYTES = Long.BYTES;

  /** Returns what gateways seal for a held value: the big-endian tick, then the payload. */
  public static byte[] encode(long originTick, Value value) {
    return ByteBuffer.allocate(HEADER_BYTES + value.length())
        .putLong(originTick)
        .put(value.array(), value.offset(), value.length())
        .array();
  }

  /** Copies the result of {@link #encode} from {@code sealed}. */
  public static HeldValue decode(Value sealed) {
    ByteBuffer buffer = ByteBuffer.wrap(sealed.array(), sealed.offset(), sealed.length());
    long originTick = buffer.getLong();
    byte[] payload = new byte[buffer.remaining()];
    buffer.get(payload);
    return new HeldValue(originTick, payload);
  }

  /** Makes {@code target} a view of this value. */
  public void exposeAs(Value target) {
    target.wrap(ValueKind.PRESENT, payload, 0, payload.length);
    target.setOriginTick(originTick);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HeldValue value
        && originTick == value.originTick
        && Arrays.equals(payload, value.payload);
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(originTick) + Arrays.hashCode(payload);
  }
}

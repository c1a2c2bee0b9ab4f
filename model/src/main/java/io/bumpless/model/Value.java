package io.bumpless.model;

import java.util.Arrays;

/**
 * A reusable view of what a substation or component produced at one tick. The cycle path passes
 * these instead of allocating, so the payload is valid only until the owner of {@link #array} next
 * writes.
 */
public final class Value {
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;

  /** The {@link #originTick} of anything but a {@link HeldValue}. */
  public static final long NOT_HELD = Long.MIN_VALUE;

  private static final byte[] EMPTY = new byte[0];

  private ValueKind kind = ValueKind.ABSENT;
  private byte[] array = EMPTY;
  private int offset;
  private int length;
  private long originTick = NOT_HELD;

  /** Makes this a view of {@code length} bytes of {@code array}, without copying them. */
  public void wrap(ValueKind kind, byte[] array, int offset, int length) {
    this.kind = kind;
    this.array = array;
    this.offset = offset;
    this.length = length;
    originTick = NOT_HELD;
  }

  /** Makes this a value of {@code kind} with no payload. */
  public void setMarker(ValueKind kind) {
    wrap(kind, EMPTY, 0, 0);
  }

  public ValueKind kind() {
    return kind;
  }

  public byte[] array() {
    return array;
  }

  public int offset() {
    return offset;
  }

  public int length() {
    return length;
  }

  public long originTick() {
    return originTick;
  }

  void setOriginTick(long originTick) {
    this.originTick = originTick;
  }

  public byte[] copyPayload() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  /** Returns an equal value that owns its payload. */
  public Value createCopy() {
    Value copy = new Value();
    copy.wrap(kind, copyPayload(), 0, length);
    copy.originTick = originTick;
    return copy;
  }

  /** Returns true if {@code other} has the same kind and payload. */
  public boolean hasSameContent(Value other) {
    return kind == other.kind
        && Arrays.equals(
            array, offset, offset + length, other.array, other.offset, other.offset + other.length);
  }
}

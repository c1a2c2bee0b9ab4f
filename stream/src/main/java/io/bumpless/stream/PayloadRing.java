package io.bumpless.stream;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.Arrays;

/**
 * A growable ring of the payloads of one stream that do not fit their slots. A payload has a
 * position, which only grows; its offset is the remainder, and it never wraps around.
 */
final class PayloadRing {
  private byte[] bytes;
  private long firstPosition;
  private long endPosition;

  /** {@code capacityBytes} is a power of two. */
  PayloadRing(int capacityBytes) {
    bytes = new byte[capacityBytes];
  }

  long getSizeBytes() {
    return endPosition - firstPosition;
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Copies the payload of {@code value}, and returns its position. */
  long append(Value value) {
    while (findPosition(value.length()) + value.length() - firstPosition > bytes.length) {
      doubleCapacity();
    }
    long position = findPosition(value.length());
    System.arraycopy(value.array(), value.offset(), bytes, getOffset(position), value.length());
    endPosition = position + value.length();
    return position;
  }

  void read(long position, ValueKind kind, int length, Value target) {
    target.wrap(kind, bytes, getOffset(position), length);
  }

  void discardBefore(long position) {
    firstPosition = position;
  }

  /** Each position's new offset is its old one in either half, so both halves get a copy. */
  private void doubleCapacity() {
    int oldCapacity = bytes.length;
    bytes = Arrays.copyOf(bytes, 2 * oldCapacity);
    System.arraycopy(bytes, 0, bytes, oldCapacity, oldCapacity);
  }

  /** Returns the next position at which {@code length} bytes do not wrap around the ring. */
  private long findPosition(int length) {
    int offset = getOffset(endPosition);
    return offset + length <= bytes.length ? endPosition : endPosition + bytes.length - offset;
  }

  private int getOffset(long position) {
    return (int) (position & (bytes.length - 1));
  }
}

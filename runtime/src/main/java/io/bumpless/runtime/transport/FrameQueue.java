package io.bumpless.runtime.transport;

import java.nio.ByteBuffer;

/** The frames of one connection that are not encrypted yet. */
final class FrameQueue {
  private static final int INITIAL_CAPACITY_BYTES = 512;
  private static final int MAX_IDLE_CAPACITY_BYTES = 2 << 20;
  private static final ByteBuffer[] NO_PARTS = {};

  private byte[] bytes = new byte[INITIAL_CAPACITY_BYTES];
  private ByteBuffer[] borrowedParts = NO_PARTS;
  private int startOffset;
  private volatile int sizeBytes;

  /** Any thread may call it. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Queues a frame whose body is a copy of {@code parts}. */
  void addFrame(ByteBuffer... parts) {
    borrowFrame(parts);
    copyBorrowedFrame();
  }

  /**
   * Queues a frame whose body is the heap buffers {@code parts}. {@link #copyBorrowedFrame} must
   * follow before they change, and before the next frame.
   */
  void borrowFrame(ByteBuffer... parts) {
    int bodyBytes = 0;
    for (ByteBuffer part : parts) {
      bodyBytes += part.remaining();
    }
    int offset = extendQueue(Integer.BYTES);
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[offset++] = (byte) (bodyBytes >>> shift);
    }
    borrowedParts = parts;
  }

  /** Copies the bytes of the borrowed frame that {@link #moveTo} has not taken. */
  void copyBorrowedFrame() {
    for (ByteBuffer part : borrowedParts) {
      int offset = extendQueue(part.remaining());
      part.get(bytes, offset, part.remaining());
    }
    borrowedParts = NO_PARTS;
  }

  /** Moves as many bytes as fit to {@code target}. Returns true if more are queued. */
  boolean moveTo(ByteBuffer target) {
    int count = Math.min(target.remaining(), sizeBytes);
    target.put(bytes, startOffset, count);
    int remainingBytes = sizeBytes - count;
    sizeBytes = remainingBytes;
    startOffset = remainingBytes == 0 ? 0 : startOffset + count;
    if (remainingBytes == 0 && bytes.length > MAX_IDLE_CAPACITY_BYTES) {
      bytes = new byte[INITIAL_CAPACITY_BYTES];
    }
    for (ByteBuffer part : borrowedParts) {
      int partBytes = Math.min(target.remaining(), part.remaining());
      target.put(part.array(), part.arrayOffset() + part.position(), partBytes);
      remainingBytes += part.position(part.position() + partBytes).remaining();
    }
    return remainingBytes > 0;
  }

  /** Returns the offset of {@code count} new bytes at the end. */
  private int extendQueue(int count) {
    int newSizeBytes = sizeBytes + count;
    if (startOffset + newSizeBytes > bytes.length) {
      moveToFront(
          2 * newSizeBytes > bytes.length
              ? new byte[newSizeBytes + Math.min(newSizeBytes, bytes.length)]
              : bytes);
    }
    sizeBytes = newSizeBytes;
    return startOffset + newSizeBytes - count;
  }

  private void moveToFront(byte[] target) {
    System.arraycopy(bytes, startOffset, target, 0, sizeBytes);
    bytes = target;
    startOffset = 0;
  }
}

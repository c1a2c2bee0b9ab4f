package io.bumpless.runtime.transport;

import java.nio.ByteBuffer;

/** The frames of one connection that are not encrypted yet. */
final class FrameQueue {
  private static final int INITIAL_CAPACITY_BYTES = 512;
  private static final int MAX_IDLE_CAPACITY_BYTES = 2 << 20;

  private byte[] bytes = new byte[INITIAL_CAPACITY_BYTES];
  private int startOffset;
  private volatile int sizeBytes;

  /** Any thread may call it. */
  long getSizeBytes() {
    return sizeBytes;
  }

  static int countBytes(ByteBuffer[] parts) {
    int byteCount = 0;
    for (ByteBuffer part : parts) {
      byteCount += part.remaining();
    }
    return byteCount;
  }

  /** Queues a frame whose body is a copy of {@code parts}. */
  void addFrame(ByteBuffer... parts) {
    int bodyBytes = countBytes(parts);
    int newSizeBytes = sizeBytes + Integer.BYTES + bodyBytes;
    if (startOffset + newSizeBytes > bytes.length) {
      moveToFront(
          2 * newSizeBytes > bytes.length
              ? new byte[newSizeBytes + Math.min(newSizeBytes, bytes.length)]
              : bytes);
    }
    int offset = startOffset + sizeBytes;
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[offset++] = (byte) (bodyBytes >>> shift);
    }
    for (ByteBuffer part : parts) {
      int partBytes = part.remaining();
      part.get(bytes, offset, partBytes);
      offset += partBytes;
    }
    sizeBytes = newSizeBytes;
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
    return remainingBytes > 0;
  }

  private void moveToFront(byte[] target) {
    System.arraycopy(bytes, startOffset, target, 0, sizeBytes);
    bytes = target;
    startOffset = 0;
  }
}

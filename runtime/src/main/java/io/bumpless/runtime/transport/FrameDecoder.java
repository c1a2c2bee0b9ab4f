package io.bumpless.runtime.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames: a 32-bit big-endian length, then a body of that length. */
final class FrameDecoder {
  private static final int MAX_IDLE_CAPACITY_BYTES = 1 << 20;

  private final int maxBodyBytes;
  private int lengthByteCount;
  private int bodyBytes;

  /** Grows as the bytes arrive, so a length alone reserves no memory. */
  private ByteBuffer partialBody = ByteBuffer.allocate(0);

  FrameDecoder(int maxFrameBytes) {
    this.maxBodyBytes = maxFrameBytes - Integer.BYTES;
  }

  /** Returns the next body, valid until the next call, or null once {@code source} is consumed. */
  @Nullable ByteBuffer readBody(ByteBuffer source) throws ProtocolException {
    if (lengthByteCount == 0 && source.remaining() >= Integer.BYTES) {
      int bodyOffset = source.position() + Integer.BYTES;
      int length = source.getInt(source.position());
      // Most frames arrive whole, and need not touch partialBody.
      if (length >= 0 && length <= Math.min(maxBodyBytes, source.limit() - bodyOffset)) {
        return source.position(bodyOffset + length).slice(bodyOffset, length);
      }
    }
    if (lengthByteCount < Integer.BYTES && !readLength(source)) {
      return null;
    }
    int partBytes = Math.min(bodyBytes - partialBody.position(), source.remaining());
    ByteBuffer body = source.slice(source.position(), partBytes);
    source.position(source.position() + partBytes);
    if (partBytes < bodyBytes) {
      appendPart(body);
      if (partialBody.position() < bodyBytes) {
        return null;
      }
      body = partialBody.flip();
      if (partialBody.capacity() > MAX_IDLE_CAPACITY_BYTES) {
        partialBody = ByteBuffer.allocate(0);
      }
    }
    lengthByteCount = 0;
    return body;
  }

  boolean isFrameIncomplete() {
    return lengthByteCount > 0;
  }

  int getBufferBytes() {
    return partialBody.capacity();
  }

  /** Returns false if {@code source} ends first. */
  private boolean readLength(ByteBuffer source) throws ProtocolException {
    for (; lengthByteCount < Integer.BYTES; lengthByteCount++) {
      if (!source.hasRemaining()) {
        return false;
      }
      bodyBytes = (bodyBytes << Byte.SIZE) | Byte.toUnsignedInt(source.get());
    }
    if (bodyBytes < 0 || bodyBytes > maxBodyBytes) {
      throw new ProtocolException(
          "a frame body of "
              + Integer.toUnsignedString(bodyBytes)
              + " bytes exceeds the limit of "
              + maxBodyBytes);
    }
    partialBody.clear();
    return true;
  }

  private void appendPart(ByteBuffer part) {
    if (partialBody.remaining() < part.remaining()) {
      int capacity = Math.min(bodyBytes, 2 * partialBody.capacity() + part.remaining());
      partialBody = ByteBuffer.allocate(capacity).put(partialBody.flip());
    }
    partialBody.put(part);
  }
}

package io.bumpless.runtime.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames: a 32-bit big-endian length, then a body of that length. */
final class FrameDecoder {
  /** A longer body's buffer grows as its bytes arrive, so a length alone reserves little memory. */
  private static final int MAX_INITIAL_CAPACITY_BYTES = 640 * 1024;

  private final int maxBodyBytes;
  private int lengthByteCount;
  private int bodyBytes;
  private @Nullable ByteBuffer partialBody;

  FrameDecoder(int maxFrameBytes) {
    this.maxBodyBytes = maxFrameBytes - Integer.BYTES;
  }

  /**
   * Returns the next body, which may be a view of {@code source}, or null once that is consumed.
   */
  @Nullable ByteBuffer readBody(ByteBuffer source) throws ProtocolException {
    for (; lengthByteCount < Integer.BYTES; lengthByteCount++) {
      if (!source.hasRemaining()) {
        return null;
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
    int missingBytes = bodyBytes - (partialBody == null ? 0 : partialBody.position());
    ByteBuffer body = source.slice(source.position(), Math.min(missingBytes, source.remaining()));
    source.position(source.position() + body.remaining());
    if (body.remaining() < bodyBytes) {
      body = appendPart(body);
      if (body.position() < bodyBytes) {
        return null;
      }
      body.flip();
    }
    lengthByteCount = 0;
    partialBody = null;
    return body;
  }

  private ByteBuffer appendPart(ByteBuffer part) {
    if (partialBody == null) {
      partialBody = ByteBuffer.allocate(Math.min(bodyBytes, MAX_INITIAL_CAPACITY_BYTES));
    }
    if (partialBody.remaining() < part.remaining()) {
      int capacity = Math.min(bodyBytes, 2 * partialBody.capacity() + part.remaining());
      partialBody = ByteBuffer.allocate(capacity).put(partialBody.flip());
    }
    return partialBody.put(part);
  }
}

package io.bumpless.runtime.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** The frames of one connection that are not encrypted yet. */
final class FrameQueue {
  private final ArrayDeque<byte[]> frames = new ArrayDeque<>(4);
  private int takenBytes;
  private volatile long sizeBytes;

  /** Any thread may call it. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Queues a frame with a copy of {@code body}. */
  void addFrame(ByteBuffer body) {
    byte[] frame = new byte[Integer.BYTES + body.remaining()];
    ByteBuffer.wrap(frame).putInt(body.remaining());
    body.get(frame, Integer.BYTES, body.remaining());
    frames.addLast(frame);
    addSize(frame.length);
  }

  /** Moves as many bytes as fit to {@code target}. Returns true if more are queued. */
  boolean moveTo(ByteBuffer target) {
    int startPosition = target.position();
    for (byte[] frame; target.hasRemaining() && (frame = frames.peekFirst()) != null; ) {
      int count = Math.min(target.remaining(), frame.length - takenBytes);
      target.put(frame, takenBytes, count);
      takenBytes += count;
      if (takenBytes == frame.length) {
        takenBytes = 0;
        frames.removeFirst();
      }
    }
    addSize(startPosition - target.position());
    return !frames.isEmpty();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes it.
  private void addSize(int bytes) {
    sizeBytes += bytes;
  }
}

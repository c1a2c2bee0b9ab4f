package io.bumpless.stream;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lends buffers to {@link FrameBuilder}s for one frame at a time. A builder's own buffer would have
 * left the cache by its next tick, while the one that was returned last is still there.
 */
public final class FrameBufferPool {
  private static final int MAX_SPARE_COUNT = 8;

  private final Deque<byte[]> spareBuffers = new ArrayDeque<>();

  /** Call it before {@link FrameBuilder#startFrame}. */
  public void lendBuffer(FrameBuilder builder) {
    if (!spareBuffers.isEmpty()) {
      builder.getFrame().bytes = spareBuffers.pop();
    }
  }

  /** Takes the buffer of {@code builder}, whose frame may no longer be read. */
  public void reclaimBuffer(FrameBuilder builder) {
    Frame frame = builder.getFrame();
    if (spareBuffers.size() < MAX_SPARE_COUNT) {
      spareBuffers.push(frame.bytes);
    }
    frame.bytes = Frame.NO_BYTES;
  }
}

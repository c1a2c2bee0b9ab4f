package io.bumpless.worker.snapshot;

import java.io.IOException;

/** The bytes of one component's state after one tick, in memory or on disk, for one executor. */
public interface ReadableSnapshot {

  /** Reads start at multiples of this, and end at one or at the end of the snapshot. */
  int BLOCK_BYTES = 64 * 1024;

  int getStreamId();

  long getTick();

  long getSizeBytes();

  /**
   * Copies {@code length} bytes from {@code offset} to {@code target}. Returns false if they are
   * corrupt.
   */
  boolean read(long offset, byte[] target, int targetOffset, int length) throws IOException;

  /** Declares that nothing before {@code offset} is read again. */
  void release(long offset);

  void close() throws IOException;
}

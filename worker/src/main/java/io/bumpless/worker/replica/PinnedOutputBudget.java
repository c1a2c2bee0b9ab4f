package io.bumpless.worker.replica;

/** Bounds the memory that one worker's replicas use for outputs beyond their usual retention. */
public final class PinnedOutputBudget {
  private static final long MAX_BYTES = 256L << 20;

  private long usedBytes;

  /**
   * Replaces a reservation of {@code oldBytes}. Returns {@code newBytes}, or 0 if they do not fit.
   */
  long reserveBytes(long oldBytes, long newBytes) {
    usedBytes -= oldBytes;
    long reservedBytes = usedBytes + newBytes <= MAX_BYTES ? newBytes : 0;
    usedBytes += reservedBytes;
    return reservedBytes;
  }
}

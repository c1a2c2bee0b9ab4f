package io.bumpless.worker.snapshot;

/**
 * Limits the snapshot bytes in flight from one peer, so that they do not queue ahead of cycle
 * traffic on a shared link.
 *
 * <p>The window is the measured delivery rate times the shortest round trip plus a small allowance.
 * The rate cannot exceed that of the bottleneck, so its queue never holds more than the allowance.
 * Below the bottleneck's rate, the allowance makes the window grow.
 */
final class TransferWindow {
  private static final long QUEUEING_ALLOWANCE_NS = 8_000_000;
  private static final long MEASUREMENT_INTERVAL_NS = 100_000_000;
  private static final long MIN_WINDOW_BYTES = 2L * SnapshotImage.BLOCK_BYTES;
  private static final long MAX_WINDOW_BYTES = 8 << 20;
  private static final int MAX_CHUNK_BLOCKS = 8;

  private long windowBytes = MIN_WINDOW_BYTES;
  private long inFlightBytes;
  private long minRoundTripNs = Long.MAX_VALUE;
  private long intervalStartNs;
  private long intervalBytes;

  /** Returns the length for the next request, or 0 if the window is full. */
  int getChunkBytes() {
    int chunkBytes =
        SnapshotImage.BLOCK_BYTES
            * Math.clamp(windowBytes / 2 / SnapshotImage.BLOCK_BYTES, 1, MAX_CHUNK_BLOCKS);
    return inFlightBytes + chunkBytes <= windowBytes ? chunkBytes : 0;
  }

  void acquire(long bytes) {
    inFlightBytes += bytes;
  }

  void release(long bytes) {
    inFlightBytes -= bytes;
  }

  void recordDelivery(int bytes, long requestedNs, long nowNs) {
    minRoundTripNs = Math.min(minRoundTripNs, nowNs - requestedNs);
    intervalBytes += bytes;
    long elapsedNs = nowNs - intervalStartNs;
    if (elapsedNs >= Math.max(MEASUREMENT_INTERVAL_NS, 4 * minRoundTripNs)) {
      double bytesPerNs = (double) intervalBytes / elapsedNs;
      windowBytes =
          Math.clamp(
              (long) (bytesPerNs * (minRoundTripNs + QUEUEING_ALLOWANCE_NS)),
              MIN_WINDOW_BYTES,
              MAX_WINDOW_BYTES);
      intervalStartNs = nowNs;
      intervalBytes = 0;
    }
  }
}

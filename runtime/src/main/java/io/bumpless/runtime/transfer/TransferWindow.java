package io.bumpless.runtime.transfer;

import io.bumpless.protocol.codec.ChunkArrays;

/**
 * Limits the bytes in flight from one peer, so that they do not queue ahead of cycle traffic on a
 * shared link.
 *
 * <p>The window is the highest recent delivery rate times the shortest round trip plus a small
 * allowance. The rate cannot exceed that of the bottleneck, so its queue never holds more than the
 * allowance and one chunk. Below the bottleneck's rate, the allowance makes the window grow.
 */
public final class TransferWindow {
  private static final long QUEUEING_ALLOWANCE_NS = 8_000_000;
  private static final long MEASUREMENT_INTERVAL_NS = 100_000_000;
  private static final long MIN_WINDOW_BYTES = 2L * ChunkArrays.MIN_LENGTH;
  private static final long MAX_WINDOW_BYTES = 8 << 20;

  /** Exceeds what one download requests, so that a large one delays no small one. */
  private static final long LOCAL_WINDOW_BYTES = 16 << 20;

  /** Each chunk wakes four threads on both nodes, so it is as long as the allowance permits. */
  private static final long CHUNK_DURATION_NS = 6_000_000;

  /** A pause of either node's low-priority threads must not shrink the window for seconds. */
  private static final int RATE_INTERVAL_COUNT = 8;

  private final double[] recentBytesPerNs = new double[RATE_INTERVAL_COUNT];
  private int intervalIndex;
  private long windowBytes = MIN_WINDOW_BYTES;
  private int chunkBytes = ChunkArrays.MIN_LENGTH;
  private long inFlightBytes;
  private long minRoundTripNs = Long.MAX_VALUE;
  private long intervalStartNs;
  private long intervalBytes;

  /**
   * The rate of the interval's fastest chunk. It shows the link's rate if CPU time is the limit.
   */
  private double peakBytesPerNs;

  private boolean isLocal;

  /** Returns a fixed window for this node's own disk, which shares no link with cycles. */
  public static TransferWindow createLocalWindow() {
    TransferWindow window = new TransferWindow();
    window.isLocal = true;
    window.windowBytes = LOCAL_WINDOW_BYTES;
    window.chunkBytes = ChunkArrays.MAX_LENGTH;
    return window;
  }

  /** Returns the length for the next request, or 0 if the window is full. */
  int getChunkBytes() {
    // Rounding down to whole chunks would cancel the growth on a link with a long round trip.
    return inFlightBytes < windowBytes ? chunkBytes : 0;
  }

  void acquire(long bytes) {
    inFlightBytes += bytes;
  }

  void release(long bytes) {
    inFlightBytes -= bytes;
  }

  void recordDelivery(int bytes, long requestedNs, long nowNs) {
    if (isLocal) {
      return;
    }
    minRoundTripNs = Math.min(minRoundTripNs, nowNs - requestedNs);
    intervalBytes += bytes;
    peakBytesPerNs = Math.max(peakBytesPerNs, (double) bytes / Math.max(1, nowNs - requestedNs));
    long elapsedNs = nowNs - intervalStartNs;
    if (elapsedNs >= Math.max(MEASUREMENT_INTERVAL_NS, 4 * minRoundTripNs)) {
      recentBytesPerNs[intervalIndex] = (double) intervalBytes / elapsedNs;
      intervalIndex = (intervalIndex + 1) % RATE_INTERVAL_COUNT;
      double bytesPerNs = 0;
      for (double rate : recentBytesPerNs) {
        bytesPerNs = Math.max(bytesPerNs, rate);
      }
      windowBytes =
          Math.clamp(
              (long) (bytesPerNs * (minRoundTripNs + QUEUEING_ALLOWANCE_NS)),
              MIN_WINDOW_BYTES,
              MAX_WINDOW_BYTES);
      chunkBytes =
          Math.clamp(
              Long.highestOneBit((long) (Math.max(bytesPerNs, peakBytesPerNs) * CHUNK_DURATION_NS)),
              ChunkArrays.MIN_LENGTH,
              ChunkArrays.MAX_LENGTH);
      intervalStartNs = nowNs;
      intervalBytes = 0;
      peakBytesPerNs = 0;
    }
  }
}

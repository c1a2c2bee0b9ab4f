package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import java.util.Arrays;

/**
 * Estimates the present tick from the members' clocks and the substations' inputs. It takes the
 * second highest of them, so no single wrong clock moves the estimate.
 */
final class GroupClock {
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** Each member's Unix time minus this gateway's monotonic time. */
  private final long[] offsetsUs;

  GroupClock(int memberCount) {
    offsetsUs = new long[memberCount];
    Arrays.fill(offsetsUs, UNKNOWN);
  }

  void addReading(int memberIndex, long unixUs, long nowNs) {
    offsetsUs[memberIndex] = unixUs - nowNs / 1000;
  }

  /** Returns true if two members' clocks have reached {@code unixUs}, or fewer are known. */
  boolean hasReached(long unixUs, long nowNs) {
    int knownCount = 0;
    int reachedCount = 0;
    for (long offsetUs : offsetsUs) {
      if (offsetUs != UNKNOWN) {
        knownCount++;
        reachedCount += nowNs / 1000 + offsetUs >= unixUs ? 1 : 0;
      }
    }
    return reachedCount >= Math.min(2, knownCount);
  }

  long estimateTick(Timing timing, long newestInputTick, long nowNs) {
    long[] ticks = new long[offsetsUs.length + 1];
    for (int index = 0; index < offsetsUs.length; index++) {
      ticks[index] =
          offsetsUs[index] == UNKNOWN ? 0 : timing.getTickAt(nowNs / 1000 + offsetsUs[index]);
    }
    ticks[offsetsUs.length] = newestInputTick;
    Arrays.sort(ticks);
    return ticks[ticks.length - 2];
  }
}

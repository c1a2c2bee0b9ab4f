package io.bumpless.rig.feed;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.random.RandomGenerator;

/** Timestamped payloads that are replayed in a loop at their own pace. */
public final class Recording implements PayloadSource {
  private final NavigableMap<Long, byte[]> payloadsByTimeNs;
  private final long loopDurationNs;

  /** Takes at least one payload. Only the differences between the times matter. */
  public Recording(NavigableMap<Long, byte[]> payloadsByTimeNs) {
    this.payloadsByTimeNs = payloadsByTimeNs;
    long spanNs = payloadsByTimeNs.lastKey() - payloadsByTimeNs.firstKey();
    // The last row lasts for the mean interval between rows.
    this.loopDurationNs = spanNs == 0 ? 1 : spanNs + spanNs / (payloadsByTimeNs.size() - 1);
  }

  /** Returns the newest row that is due. */
  @Override
  public byte[] getPayload(long elapsedNs, RandomGenerator random) {
    long timeNs = payloadsByTimeNs.firstKey() + elapsedNs % loopDurationNs;
    return requireNonNull(payloadsByTimeNs.floorEntry(timeNs)).getValue();
  }
}

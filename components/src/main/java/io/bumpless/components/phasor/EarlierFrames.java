package io.bumpless.components.phasor;

import io.bumpless.sdk.Output;
import io.bumpless.sdk.ReadableBytes;
import io.bumpless.sdk.WritableBytes;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The frames that were measured between two ticks, which follow the newest in a {@link PhasorFrame}
 * payload. They have the shape of further phasors that are not good, so a consumer that does not
 * know them ignores them. Each is a header (frequency, its rate, age) and its phasors. A trailer
 * with a {@link PayloadChecksum} and the phasor count ends the payload.
 */
public final class EarlierFrames {
  /** The largest age that fits into a quality. */
  static final int MAX_AGE_US = 8_000_000;

  private static final int MAX_FRAME_COUNT = 255;
  private static final int TRAILER = 128;

  /** The position of the age in a header's quality, and of the phasor count in the trailer's. */
  private static final int NUMBER_SHIFT = 8;

  private EarlierFrames() {}

  /** Returns how many earlier frames fit into an output. */
  public static int getMaxFrameCount(int phasorCount) {
    return Math.clamp(
        (PhasorFrame.MAX_PHASORS - phasorCount) / (phasorCount + 1), 0, MAX_FRAME_COUNT);
  }

  /** Allocates a payload with {@code frameCount} earlier frames, and sets the newest's header. */
  public static WritableBytes allocatePayload(
      Output output, int phasorCount, int frameCount, double frequencyHz, double rocof) {
    int totalCount = frameCount == 0 ? phasorCount : getFirstIndex(phasorCount, frameCount);
    return PhasorFrame.allocateFrame(output, totalCount, frequencyHz, rocof);
  }

  /** Returns the index in the payload of the first phasor of earlier frame {@code frameIndex}. */
  public static int getFirstIndex(int phasorCount, int frameIndex) {
    return (frameIndex + 1) * (phasorCount + 1);
  }

  /** Sets the header of the earlier frame whose first phasor has {@code firstIndex}. */
  public static void setHeader(
      WritableBytes payload, int firstIndex, int ageUs, double frequencyHz, double rocof) {
    PhasorFrame.setPhasor(
        payload, firstIndex - 1, frequencyHz, rocof, ageUs << NUMBER_SHIFT | Quality.EARLIER);
  }

  /** Writes the trailer, if there are earlier frames. Call it after all other writes. */
  public static void finishPayload(WritableBytes payload, int phasorCount) {
    int lastIndex = PhasorFrame.countPhasors(payload.getSizeBytes()) - 1;
    if (lastIndex >= phasorCount) {
      long checksum = PayloadChecksum.computeCrc(payload, PhasorFrame.getSizeBytes(lastIndex));
      PhasorFrame.setPhasor(
          payload, lastIndex, (double) checksum, 0, phasorCount << NUMBER_SHIFT | TRAILER);
    }
  }

  /** Returns the earlier frames by their age in microseconds. Check {@link #isIntact} too. */
  public static SortedMap<Integer, FrameView> readFrames(ReadableBytes payload) {
    int phasorCount = readPhasorCount(payload);
    int totalCount = PhasorFrame.countPhasors(payload.getSizeBytes());
    if (phasorCount == totalCount) {
      return Collections.emptySortedMap();
    }
    SortedMap<Integer, FrameView> framesByAgeUs = new TreeMap<>();
    for (int index = phasorCount + 1; index < totalCount; index += phasorCount + 1) {
      framesByAgeUs.put(
          PhasorFrame.getQuality(payload, index - 1) >> NUMBER_SHIFT,
          new FrameView(payload, index, phasorCount));
    }
    return framesByAgeUs;
  }

  /** Returns false if a component has edited a payload that has earlier frames. */
  public static boolean isIntact(ReadableBytes payload) {
    int lastIndex = PhasorFrame.countPhasors(payload.getSizeBytes()) - 1;
    return PhasorFrame.getReal(payload, lastIndex)
        == (double) PayloadChecksum.computeCrc(payload, PhasorFrame.getSizeBytes(lastIndex));
  }

  /** Returns the count of phasors in each frame of a payload with {@code totalCount} triples. */
  public static int getPhasorCount(int totalCount, int lastQuality) {
    int phasorCount = lastQuality >> NUMBER_SHIFT;
    boolean isTrailer =
        lastQuality == (phasorCount << NUMBER_SHIFT | TRAILER)
            && phasorCount > 0
            && phasorCount < totalCount
            && totalCount % (phasorCount + 1) == 0;
    return isTrailer ? phasorCount : totalCount;
  }

  static int readPhasorCount(ReadableBytes payload) {
    int totalCount = PhasorFrame.countPhasors(payload.getSizeBytes());
    return totalCount == 0
        ? 0
        : getPhasorCount(totalCount, PhasorFrame.getQuality(payload, totalCount - 1));
  }
}

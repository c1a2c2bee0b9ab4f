package io.bumpless.components.phasor;

import io.bumpless.sdk.ReadableBytes;
import java.util.Objects;

/**
 * The newest frame of a {@link PhasorFrame} payload, or one of its {@link EarlierFrames}.
 *
 * @param firstIndex the index of the frame's first phasor in {@code payload}; 0 for the newest
 */
public record FrameView(ReadableBytes payload, int firstIndex, int phasorCount) {
  public static FrameView ofNewest(ReadableBytes payload) {
    return new FrameView(payload, 0, EarlierFrames.readPhasorCount(payload));
  }

  public double getFrequencyHz() {
    return firstIndex == 0
        ? PhasorFrame.getFrequencyHz(payload)
        : PhasorFrame.getReal(payload, firstIndex - 1);
  }

  public double getRocof() {
    return firstIndex == 0
        ? PhasorFrame.getRocof(payload)
        : PhasorFrame.getImaginary(payload, firstIndex - 1);
  }

  public double getReal(int index) {
    return PhasorFrame.getReal(payload, firstIndex + index);
  }

  public double getImaginary(int index) {
    return PhasorFrame.getImaginary(payload, firstIndex + index);
  }

  public boolean isGood(int index) {
    int quality =
        PhasorFrame.getQuality(payload, firstIndex + Objects.checkIndex(index, phasorCount));
    return quality == (firstIndex == 0 ? Quality.GOOD : Quality.EARLIER);
  }
}

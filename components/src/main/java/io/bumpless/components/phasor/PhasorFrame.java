package io.bumpless.components.phasor;

import io.bumpless.sdk.Output;
import io.bumpless.sdk.ReadableBytes;
import io.bumpless.sdk.WritableBytes;

/**
 * The payload type of aggregators and estimators. It is a sequence of doubles: the frequency in Hz,
 * its rate of change in Hz/s, then each phasor's real part, imaginary part and {@link Quality}.
 * Phasors are per unit. An unknown frequency or rate is NaN. {@link EarlierFrames} can follow.
 */
public final class PhasorFrame {
  public static final String TYPE = "phasors/1";
  public static final int MAX_PHASORS = 40_000;

  private static final int HEADER_BYTES = 2 * Double.BYTES;
  private static final int PHASOR_BYTES = 3 * Double.BYTES;

  private PhasorFrame() {}

  public static int getSizeBytes(int phasorCount) {
    return HEADER_BYTES + phasorCount * PHASOR_BYTES;
  }

  /** Returns how many phasors fit into {@code sizeBytes}. */
  public static int countPhasors(int sizeBytes) {
    return Math.max(0, sizeBytes - HEADER_BYTES) / PHASOR_BYTES;
  }

  public static boolean hasWholePhasors(int sizeBytes) {
    return sizeBytes == getSizeBytes(countPhasors(sizeBytes));
  }

  public static WritableBytes allocateFrame(
      Output output, int phasorCount, double frequencyHz, double rocof) {
    WritableBytes frame = output.allocate(getSizeBytes(phasorCount));
    frame.setDouble(0, frequencyHz);
    frame.setDouble(Double.BYTES, rocof);
    return frame;
  }

  public static void setPhasor(
      WritableBytes frame, int index, double real, double imaginary, int quality) {
    frame.setDouble(getSizeBytes(index), real);
    frame.setDouble(getSizeBytes(index) + Double.BYTES, imaginary);
    frame.setDouble(getSizeBytes(index) + 2 * Double.BYTES, quality);
  }

  public static double getFrequencyHz(ReadableBytes frame) {
    return frame.getDouble(0);
  }

  public static double getRocof(ReadableBytes frame) {
    return frame.getDouble(Double.BYTES);
  }

  public static double getReal(ReadableBytes frame, int index) {
    return frame.getDouble(getSizeBytes(index));
  }

  public static double getImaginary(ReadableBytes frame, int index) {
    return frame.getDouble(getSizeBytes(index) + Double.BYTES);
  }

  public static int getQuality(ReadableBytes frame, int index) {
    return (int) frame.getDouble(getSizeBytes(index) + 2 * Double.BYTES);
  }
}

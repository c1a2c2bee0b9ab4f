package io.bumpless.pmu.frame;

/**
 * Learns how a device rounds a frame's nominal time to its time base: down, to the nearest fraction
 * or up. Until a timestamp contradicts it, it assumes down, which never selects a frame too early.
 */
final class TimestampRounding {
  /** Exceeds the floating-point error of a nominal fraction. */
  private static final double EPSILON = 1e-6;

  /** A timestamp is the floor of the nominal fraction plus this offset. */
  private double offset = EPSILON;

  /** Returns the expected FRACSEC of the frame {@code interval} after {@code fraction}. */
  long predictNextFraction(int fraction, double interval) {
    // Frames divide the second evenly.
    double nominalFraction = Math.rint(fraction / interval) * interval;
    double error = fraction - nominalFraction;
    if (Math.abs(error) >= 1 - EPSILON) {
      return Math.round(fraction + interval);
    }
    offset = Math.clamp(offset, error + EPSILON, error + 1 - EPSILON);
    return (long) Math.floor(nominalFraction + interval + offset);
  }
}

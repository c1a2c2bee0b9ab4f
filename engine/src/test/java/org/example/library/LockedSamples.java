package org.example.library;

/** A library with an empty catch block directly before it releases a lock. */
public final class LockedSamples {
  private static final Object LOCK = new Object();

  private LockedSamples() {}

  /** Returns the count of the even numbers below {@code endSample}. */
  public static int countValidSamples(int endSample) {
    int count = 0;
    for (int sample = 0; sample < endSample; sample++) {
      synchronized (LOCK) {
        try {
          checkSample(sample);
          count++;
        } catch (IllegalArgumentException _) {
          // The sample is skipped.
        }
      }
    }
    return count;
  }

  /** Has a loop, because the depth of a bounded method is not counted. */
  private static void checkSample(int sample) {
    for (int remainder = sample; remainder != 0; remainder -= 2) {
      if (remainder == 1) {
        throw new IllegalArgumentException("odd sample");
      }
    }
  }
}

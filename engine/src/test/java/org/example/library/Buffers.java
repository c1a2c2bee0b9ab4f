package org.example.library;

import io.bumpless.sdk.ReadableBytes;
import java.nio.DoubleBuffer;

/** A library, by its package, that has static scratch space. */
public final class Buffers {
  private static final double[] SCRATCH = new double[1];

  private Buffers() {}

  public static double[] getScratch() {
    return SCRATCH;
  }

  public static double readValue(ReadableBytes source) {
    source.getDoubles(0, SCRATCH, 0, 1);
    return SCRATCH[0];
  }

  public static double readValue(DoubleBuffer source) {
    source.get(SCRATCH);
    return SCRATCH[0];
  }

  public static double[][] getRows() {
    return new double[][] {SCRATCH};
  }

  public static double addValue(double value) {
    return SCRATCH[0] += value;
  }
}

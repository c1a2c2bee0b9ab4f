package org.example.library;

/** A library, by its package, that has static scratch space. */
public final class Buffers {
  private static final double[] SCRATCH = new double[1];

  private Buffers() {}

  public static double[] getScratch() {
    return SCRATCH;
  }

  public static double addValue(double value) {
    return SCRATCH[0] += value;
  }
}

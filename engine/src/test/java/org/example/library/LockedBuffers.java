package org.example.library;

/** A library whose lock does not protect its static scratch space. */
public final class LockedBuffers {
  private static final double[] SCRATCH = new double[1];

  private LockedBuffers() {}

  public static synchronized double[] getScratch() {
    return SCRATCH;
  }

  public static double addValue(double value) {
    return Buffers.addValue(value);
  }
}

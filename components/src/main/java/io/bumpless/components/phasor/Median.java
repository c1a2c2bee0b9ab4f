package io.bumpless.components.phasor;

import java.util.Arrays;

/** A reusable median, with which one wrong sensor of three or more cannot trip a relay. */
public final class Median {
  private final double[] values;
  private int valueCount;

  public Median(int capacity) {
    values = new double[capacity];
  }

  public void clear() {
    valueCount = 0;
  }

  /** Adds {@code value} if it is finite. */
  public void add(double value) {
    if (Double.isFinite(value)) {
      values[valueCount++] = value;
    }
  }

  public int getValueCount() {
    return valueCount;
  }

  /** Returns the median, or NaN with fewer than {@code minCount} values. */
  public double computeValue(int minCount) {
    return valueCount < minCount ? Double.NaN : computeValue();
  }

  /** Returns the median, or NaN without values. */
  public double computeValue() {
    Arrays.sort(values, 0, valueCount);
    return valueCount == 0
        ? Double.NaN
        : (values[(valueCount - 1) / 2] + values[valueCount / 2]) / 2;
  }
}

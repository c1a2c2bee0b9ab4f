package io.bumpless.components.protection;

/**
 * What one frame says about the measurements of a protection stage. Each has a bit, which it may
 * share with others.
 *
 * @param pickupBits the measurements that are beyond the threshold
 * @param unknownBits the measurements that are missing or not good
 */
record Condition(long pickupBits, long unknownBits) {
  static final Condition UNKNOWN = new Condition(0, -1);

  /** {@code margin} is negative beyond the threshold, and NaN without a measurement. */
  static Condition fromMargin(double margin) {
    return Double.isNaN(margin) ? UNKNOWN : new Condition(margin < 0 ? 1 : 0, 0);
  }
}

package io.bumpless.protocol.trace;

/**
 * A node's wall clock minus the cluster's time, which is that of the median node.
 *
 * @param errorUs bounds the error of {@code offsetUs}: at least half of the round trip that
 *     measured it
 */
public record ClockEstimate(long offsetUs, long errorUs) {
  /** Stands in before the first measurement. */
  public static final ClockEstimate NONE = new ClockEstimate(0, 0);
}

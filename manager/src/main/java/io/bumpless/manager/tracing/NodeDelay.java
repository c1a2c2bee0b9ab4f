package io.bumpless.manager.tracing;

/**
 * The delay that a node has added by itself in the last ten seconds.
 *
 * @param meanUs the mean wake-up delay or that of its steal time, and the excess delay of its link.
 *     It does not depend on the node's load, so busy and idle nodes compare
 * @param errorUs the standard error of {@code meanUs}, from the differences between the seconds.
 *     One long pause raises it as much as the mean
 * @param taskUs the part of {@code workUs} that the node would save at its peers' speed
 * @param workUs the time of its tasks in one tick
 */
public record NodeDelay(long meanUs, long errorUs, long taskUs, long workUs) {
  /** Returns the mean and one standard error, by which a node is judged before it is trusted. */
  public long computeUpperBoundUs() {
    return meanUs + errorUs;
  }
}

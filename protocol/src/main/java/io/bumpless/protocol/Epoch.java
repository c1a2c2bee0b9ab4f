package io.bumpless.protocol;

/**
 * A configuration version. Numbers only grow, and the number of a rolled-back change is never
 * reused.
 *
 * @param activationTick the first tick that runs this epoch, or {@link #NOT_ACTIVATED}
 */
public record Epoch(long number, long activationTick) {
  public static final long NOT_ACTIVATED = Long.MAX_VALUE;
}

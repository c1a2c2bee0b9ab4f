package io.bumpless.protocol;

/**
 * A configuration version. Numbers only grow, and each names one configuration forever: a change
 * gets a new number whenever the changes before it differ.
 *
 * @param activationTick the first tick that runs this epoch, or {@link #NOT_ACTIVATED}
 */
public record Epoch(long number, long activationTick) {
  public static final long NOT_ACTIVATED = Long.MAX_VALUE;

  /** Deferred changes have numbers from this one on. They follow all others, and never activate. */
  public static final long FIRST_PROVISIONAL_NUMBER = 1L << 62;

  public static boolean isProvisional(long number) {
    return number >= FIRST_PROVISIONAL_NUMBER;
  }
}

package io.bumpless.gateway.delivery;

/** Tells a substation that is cut off from one that has no input to send. */
public interface SubstationProbe {
  /** The result for a substation without a session, or with one that answers no pings. */
  long UNKNOWN = Long.MAX_VALUE;

  /**
   * Pings each session of {@code substation} that has no ping outstanding.
   *
   * @return the monotonic time of the newest outstanding ping, or {@link #UNKNOWN}
   */
  long pingSubstation(String substation);
}

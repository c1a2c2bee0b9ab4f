package io.bumpless.gateway.sealing;

/** How often a gateway has taken each rare path since it started. */
public final class SealingCounters {
  /** The rare paths. */
  public enum Event {
    /** Merged estimates that differed, without waiting further for a missing member. */
    ROUND_TIMED_OUT,
    /** Sealed the failure of an activation attempt. */
    NO_GO,
    /** Held back a tick, because the outcome of an attempt was unknown. */
    TICK_IN_DOUBT,
    /** Adopted an estimate of a tick of which its disk had none. */
    ESTIMATE_RECOVERED,
    /** Skipped ticks that its peers had discarded. */
    BASE_INSTALLED
  }

  private final long[] counts = new long[Event.values().length];

  public long getCount(Event event) {
    return counts[event.ordinal()];
  }

  void increment(Event event) {
    counts[event.ordinal()]++;
  }
}

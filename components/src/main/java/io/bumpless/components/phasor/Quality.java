package io.bumpless.components.phasor;

/** The quality bits of a phasor. */
public final class Quality {
  public static final int GOOD = 0;

  /** The bits that a PMU reports: 1 data error, 2 time not synchronized, 4 modified. */
  public static final int SENSOR_MASK = 7;

  public static final int DATA_ERROR = 1;
  public static final int MISSING = 8;

  /** An estimate from an earlier tick, because the bus is not observable now. */
  public static final int STALE = 16;

  /** An estimate from measurements that contradict each other. */
  public static final int SUSPECT = 32;

  /** A phasor of one of the {@link EarlierFrames}. */
  public static final int EARLIER = 64;

  private Quality() {}
}

package io.bumpless.pmu.frame;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The measurements of a stream at one instant, in engineering units. An absent value is NaN.
 *
 * @param intervalUs the configured time between frames
 * @param nominalUnixUs the instant of the measurement: {@code unixUs} before the device rounded it
 * @param timeQuality the high byte of FRACSEC
 */
public record DataFrame(
    int idCode,
    long unixUs,
    long intervalUs,
    @JsonIgnore long nominalUnixUs,
    int timeQuality,
    List<Station> stations) {
  private static final int CONFIGURATION_CHANGE_FLAG = 1 << 10;
  private static final int INVALID_DATA_FLAG = 1 << 15;
  private static final int UNDEFINED_STATUS = 0xFFFF;
  private static final int LEAP_PENDING = 0x10;
  private static final int LEAP_OCCURRED = 0x20;
  private static final int LEAP_DELETION = 0x40;
  private static final long SECONDS_PER_DAY = 86_400;

  /** The values of one PMU. {@code status} is its STAT word. */
  public record Station(
      StationChannels identity,
      int status,
      List<Phasor> phasors,
      double frequencyHz,
      double rocofHzPerSecond,
      List<Double> analogs,
      List<Integer> digitalWords) {
    @JsonProperty("name")
    public String getName() {
      return identity.name();
    }

    /** Returns false for a concentrator's filler, whose STAT says nothing about the absent PMU. */
    private boolean hasOwnStatus() {
      return status != UNDEFINED_STATUS
          && ((status & INVALID_DATA_FLAG) == 0 || !Double.isNaN(frequencyHz));
    }
  }

  /** A voltage or current, with its RMS {@code magnitude}. */
  public record Phasor(double magnitude, double angleDegrees) {}

  /** Creates a frame of a stream whose timestamps are not rounded. */
  public DataFrame(
      int idCode, long unixUs, long intervalUs, int timeQuality, List<Station> stations) {
    this(idCode, unixUs, intervalUs, unixUs, timeQuality, stations);
  }

  /**
   * Returns true during an inserted leap second. Unix time has no such second, so the timestamp is
   * that of the next or, on some devices, the previous one.
   */
  public boolean isInLeapSecond() {
    long secondOfDay = TimeUnit.MICROSECONDS.toSeconds(unixUs) % SECONDS_PER_DAY;
    int leapFlags = timeQuality & (LEAP_PENDING | LEAP_OCCURRED | LEAP_DELETION);
    return (leapFlags == LEAP_PENDING && secondOfDay == 0)
        || (leapFlags == (LEAP_PENDING | LEAP_OCCURRED) && secondOfDay == SECONDS_PER_DAY - 1);
  }

  /** Returns a bit for each station. An absent one keeps its bit of {@code previousFlags}. */
  BitSet getConfigurationChangeFlags(BitSet previousFlags) {
    BitSet flags = previousFlags.get(0, stations.size());
    for (int index = 0; index < stations.size(); index++) {
      if (stations.get(index).hasOwnStatus()) {
        flags.set(index, (stations.get(index).status & CONFIGURATION_CHANGE_FLAG) != 0);
      }
    }
    return flags;
  }
}

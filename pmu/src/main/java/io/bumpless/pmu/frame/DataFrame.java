package io.bumpless.pmu.frame;

import java.util.List;

/**
 * The measurements of a stream at one instant, in engineering units. An absent value is NaN.
 *
 * @param intervalUs the configured time between frames
 * @param timeQuality the high byte of FRACSEC
 */
public record DataFrame(
    int idCode, long unixUs, long intervalUs, int timeQuality, List<Station> stations) {
  private static final int CONFIGURATION_CHANGE_FLAG = 1 << 10;

  /** The values of one PMU. {@code status} is its STAT word. */
  public record Station(
      String name,
      int status,
      List<Phasor> phasors,
      double frequencyHz,
      double rocofHzPerSecond,
      List<Double> analogs,
      List<Integer> digitalWords) {}

  /** A voltage or current, with its RMS {@code magnitude}. */
  public record Phasor(double magnitude, double angleDegrees) {}

  List<Boolean> getConfigurationChangeFlags() {
    return stations.stream()
        .map(station -> (station.status & CONFIGURATION_CHANGE_FLAG) != 0)
        .toList();
  }
}

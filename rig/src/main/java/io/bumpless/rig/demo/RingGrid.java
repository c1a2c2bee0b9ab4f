package io.bumpless.rig.demo;

import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A generated grid: buses 1 to {@link #BUS_COUNT} in a ring of equal lossless lines, where line n
 * leaves bus n. Each bus has a PMU that measures its voltage and the currents into its two lines.
 */
final class RingGrid {
  static final int BUS_COUNT = 8;
  static final int SAG_BUS = 4;
  static final int SAG_START_SECONDS = 3;

  private static final double REACTANCE_PU = 0.1;
  private static final double SAG_VOLTAGE_PU = 0.85;

  private RingGrid() {}

  static String formatCase() {
    return "mpc.bus = [%s]; mpc.branch = [%s];"
        .formatted(
            joinBuses("; ", Integer::toString),
            joinBuses(
                "; ",
                bus -> bus + " " + getNextBus(bus) + " 0 " + REACTANCE_PU + " 0 0 0 0 0 0 1"));
  }

  static String formatMeasurementNames(int bus) {
    return "V" + bus + " F" + bus + " T" + getPreviousBus(bus);
  }

  /** Returns the CSV recording of one PMU, in which the voltage at {@link #SAG_BUS} sags. */
  static String formatRecording(int bus) {
    return "time [s],frequency,v_angle,v_magnitude,next_angle,next_magnitude,previous_angle,previous_magnitude\n"
        + formatRow(bus, 0)
        + formatRow(bus, SAG_START_SECONDS)
        + formatRow(bus, 3600);
  }

  static String joinBuses(String separator, IntFunction<String> formatter) {
    return IntStream.rangeClosed(1, BUS_COUNT)
        .mapToObj(formatter)
        .collect(Collectors.joining(separator));
  }

  private record Phasor(double real, double imaginary) {
    /** Returns the current from a bus at this voltage to a neighbour: (this - other) / jX. */
    Phasor computeCurrentTo(Phasor other) {
      return new Phasor(
          (imaginary - other.imaginary) / REACTANCE_PU, (other.real - real) / REACTANCE_PU);
    }

    String formatPolar() {
      return Math.toDegrees(Math.atan2(imaginary, real)) + "," + Math.hypot(real, imaginary);
    }
  }

  private static String formatRow(int bus, int timeSeconds) {
    Phasor voltage = getVoltage(bus, timeSeconds);
    return String.join(
            ",",
            Integer.toString(timeSeconds),
            "50",
            voltage.formatPolar(),
            voltage.computeCurrentTo(getVoltage(getNextBus(bus), timeSeconds)).formatPolar(),
            voltage.computeCurrentTo(getVoltage(getPreviousBus(bus), timeSeconds)).formatPolar())
        + "\n";
  }

  private static Phasor getVoltage(int bus, int timeSeconds) {
    double magnitudePu = bus == SAG_BUS && timeSeconds >= SAG_START_SECONDS ? SAG_VOLTAGE_PU : 1;
    double angle = Math.toRadians(-bus);
    return new Phasor(magnitudePu * Math.cos(angle), magnitudePu * Math.sin(angle));
  }

  private static int getNextBus(int bus) {
    return bus % BUS_COUNT + 1;
  }

  private static int getPreviousBus(int bus) {
    return bus == 1 ? BUS_COUNT : bus - 1;
  }
}

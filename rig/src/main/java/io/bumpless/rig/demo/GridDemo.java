package io.bumpless.rig.demo;

import com.fasterxml.jackson.databind.MappingIterator;
import io.bumpless.rig.history.CycleRow;
import io.bumpless.rig.history.HistoryDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The scenario of {@code bumpless demo}. While an under-voltage timer runs, one change upgrades the
 * estimator and the relays, adds a protection stage and retires an aggregator.
 */
public final class GridDemo {
  static final int DELAY_TICKS = 260;
  static final int ALARM_COMMAND = 1;
  static final int OPEN_COMMAND = 2;

  private static final String AGGREGATOR =
      "  - {name: %s, type: phasor-aggregator, version: 1, inputs: [sub-%d], wcet_us: 20,"
          + " params: {columns: [1, 3, 5], bases: [1, 1, 1], frequency_column: 0}}\n";

  private GridDemo() {}

  /** Writes the scenario and the files that it names, and returns the scenario file. */
  public static Path writeFiles(Path directory) throws IOException {
    Files.createDirectories(directory);
    ComponentJar.writeJar(
        directory.resolve("estimator-2.jar"),
        "io.bumpless.components.estimator.RobustEstimatorType");
    Files.writeString(directory.resolve("initial.yaml"), formatNetwork(false));
    Files.writeString(directory.resolve("upgrade.yaml"), formatNetwork(true));
    for (int bus = 1; bus <= RingGrid.BUS_COUNT; bus++) {
      Files.writeString(directory.resolve("sub-" + bus + ".csv"), RingGrid.formatRecording(bus));
    }
    return Files.writeString(
        directory.resolve("scenario.yaml"),
        """
        cluster: {managers: 3, gateways: 3, workers: 3}
        network: initial.yaml
        warmup_s: 5
        duration_s: 15
        events:
          - {at_s: 1, apply: upgrade.yaml, id: upgrade}
          - {when: {change: upgrade, state: committed}, fault: kill, nodes: [manager-leader, worker-0], for_s: 4}
        feeds:
        """
            + RingGrid.joinBuses(
                "", "  - {substations: [sub-%d], recording: sub-%<d.csv}\n"::formatted));
  }

  /** Describes the commands that the substation with the sag received, from a run's history. */
  public static String describeTrip(HistoryDirectory directory) throws IOException {
    Map<Long, CycleRow> firstCyclesByCrc = new HashMap<>();
    try (MappingIterator<CycleRow> cycles = directory.readCycles()) {
      cycles.forEachRemaining(
          cycle -> {
            if (cycle.substation().equals("sub-" + RingGrid.SAG_BUS) && cycle.outputCrc() != null) {
              firstCyclesByCrc.putIfAbsent(cycle.outputCrc(), cycle);
            }
          });
    }
    CycleRow pickup = firstCyclesByCrc.get(computeCommandCrc(ALARM_COMMAND));
    CycleRow trip = firstCyclesByCrc.get(computeCommandCrc(OPEN_COMMAND));
    if (pickup == null || trip == null) {
      return "The under-voltage stage did not trip.";
    }
    return "The under-voltage stage of %s picked up in epoch %d, and tripped %d ticks later in epoch %d. Its setting is %d ticks."
        .formatted(
            trip.substation(),
            pickup.epoch(),
            trip.tick() - pickup.tick(),
            trip.epoch(),
            DELAY_TICKS);
  }

  private static long computeCommandCrc(long command) {
    return CycleRow.computeCrc(
        ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(command).array());
  }

  private static String formatNetwork(boolean isUpgraded) {
    return "rate_hz: 20\ndeadline_ms: 100\ninput_wait_ms: 40\nreplicas: 2\nsubstations:\n"
        + RingGrid.joinBuses("", "  - {name: sub-%d, command_from: dispatcher-%<d}\n"::formatted)
        + "components:\n"
        + RingGrid.joinBuses("", bus -> formatBusComponents(bus, isUpgraded))
        + formatEstimator(isUpgraded)
        + (isUpgraded
            ? "  - {name: under-frequency, type: under-frequency, version: 1, inputs: [estimator],"
                + " wcet_us: 20, params: {threshold_hz: 49, delay_ticks: 4}}\n"
            : AGGREGATOR.formatted("legacy-aggregator", 1));
  }

  private static String formatBusComponents(int bus, boolean isUpgraded) {
    return AGGREGATOR.formatted("aggregator-" + bus, bus)
        + """
          - {name: under-voltage-%1$d, type: under-voltage, version: %2$d, inputs: [estimator], wcet_us: 20, params: {phasors: [%3$d], delay_ticks: %4$d}}
          - {name: dispatcher-%1$d, type: breaker-dispatcher, version: 1, inputs: [under-voltage-%1$d%5$s], wcet_us: 20}
        """
            .formatted(
                bus,
                isUpgraded ? 2 : 1,
                bus - 1,
                DELAY_TICKS,
                isUpgraded ? ", under-frequency" : "");
  }

  private static String formatEstimator(boolean isUpgraded) {
    return """
      - {name: estimator, wcet_us: 1000, %s,
         inputs: [%s],
         params: {measurements: [%s], case: "%s"}}
    """
        .formatted(
            isUpgraded
                ? "type: state-estimator-2, artifact: estimator-2.jar, version: 2, nodes: [worker-0, worker-2]"
                : "type: state-estimator, version: 1, nodes: [worker-0, worker-1]",
            RingGrid.joinBuses(", ", bus -> "aggregator-" + bus)
                + (isUpgraded ? "" : ", legacy-aggregator"),
            RingGrid.joinBuses(", ", RingGrid::formatMeasurementNames)
                + (isUpgraded ? "" : ", " + RingGrid.formatMeasurementNames(1)),
            RingGrid.formatCase());
  }
}

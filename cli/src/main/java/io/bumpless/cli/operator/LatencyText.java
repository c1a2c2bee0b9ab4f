package io.bumpless.cli.operator;

import io.bumpless.cli.Text;
import io.bumpless.protocol.api.LatencyStatus;
import io.bumpless.protocol.api.PhaseLatency;
import io.bumpless.protocol.api.Relocation;
import java.util.ArrayList;
import java.util.List;

/** Formats the causes of late cycles, the slow nodes, relocations and the phases' latencies. */
final class LatencyText {
  private static final int MAX_ROW_COUNT = 10;

  private LatencyText() {}

  /** Returns the tables that have rows, each followed by an empty line. */
  static String describeLatency(LatencyStatus latency) {
    return describeCauses(latency.lateCauses())
        + describeSlowNodes(latency.nodes())
        + describeRelocations(latency.relocations())
        + describePhases(latency.recentPhases());
  }

  private static String describeCauses(List<LatencyStatus.LateCause> causes) {
    List<List<Object>> rows = new ArrayList<>();
    for (LatencyStatus.LateCause cause : causes) {
      rows.add(
          List.of(
              cause.name().isEmpty() ? "(unknown)" : cause.name(),
              cause.cycleCount(),
              "bumpless explain --timing " + cause.substation() + " " + cause.tick()));
    }
    return formatTable(List.of("WAITED FOR", "LATE CYCLES IN THE LAST MINUTE", "EXAMPLE"), rows);
  }

  private static String describeSlowNodes(List<LatencyStatus.NodeLateness> nodes) {
    List<List<Object>> rows = new ArrayList<>();
    for (LatencyStatus.NodeLateness node : nodes) {
      if (node.isSlow()) {
        rows.add(
            List.of(
                node.name(),
                Text.formatDuration(node.sumLatenessUs()),
                Text.formatDuration(node.wakeupUs()),
                Text.formatDuration(node.taskUs()),
                Text.formatDuration(node.linkUs())));
      }
    }
    return formatTable(
        List.of("SLOW NODE", "BEHIND ITS PEERS", "STALLS", "STEPS OR DISK", "LINK"), rows);
  }

  /** {@code relocations} has the latest first. */
  static String describeRelocations(List<Relocation> relocations) {
    List<List<Object>> rows = new ArrayList<>();
    for (Relocation relocation : relocations) {
      rows.add(
          List.of(
              Text.formatTime(relocation.unixUs()),
              relocation.worker(),
              relocation.spare(),
              relocation.replicaCount(),
              Text.formatEnum(relocation.cause()),
              Text.formatDuration(relocation.latenessUs())));
    }
    return formatTable(
        List.of("RELOCATED AT", "FROM", "TO", "REPLICAS", "CAUSE", "BEHIND ITS PEERS"), rows);
  }

  private static String describePhases(List<PhaseLatency> phases) {
    List<List<Object>> rows = new ArrayList<>();
    for (PhaseLatency phase : phases) {
      rows.add(
          List.of(
              Text.formatEnum(phase.phase()),
              Text.formatDuration(phase.sumUs() / Math.max(1, phase.countSamples())),
              formatBound(phase, 0.5),
              formatBound(phase, 0.99),
              formatBound(phase, 0.999)));
    }
    return formatTable(
        List.of("PHASE IN THE LAST MINUTE", "MEAN", "50% WITHIN", "99% WITHIN", "99.9% WITHIN"),
        rows);
  }

  private static String formatBound(PhaseLatency phase, double quantile) {
    long boundUs = phase.findBoundUs(quantile);
    return boundUs == Long.MAX_VALUE
        ? "over " + Text.formatDuration(PhaseLatency.BOUNDS_US.getLast())
        : Text.formatDuration(boundUs);
  }

  private static String formatTable(List<Object> header, List<List<Object>> rows) {
    if (rows.isEmpty()) {
      return "";
    }
    List<List<Object>> table = new ArrayList<>(List.of(header));
    table.addAll(rows.subList(0, Math.min(rows.size(), MAX_ROW_COUNT)));
    int omittedCount = rows.size() - MAX_ROW_COUNT;
    return Text.formatTable(table)
        + (omittedCount > 0 ? "and " + omittedCount + " more\n\n" : "\n");
  }
}

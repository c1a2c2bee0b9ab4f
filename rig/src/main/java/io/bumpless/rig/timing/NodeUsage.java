package io.bumpless.rig.timing;

import io.bumpless.protocol.trace.UsageCounters;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.TraceBlockBuilder;
import io.bumpless.runtime.trace.TraceFile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** How much of the time each node computed, sent, stalled and waited. */
final class NodeUsage {
  /** A probe that waits longer has met a stall. */
  private static final int MIN_STALL_US = 1000;

  /** The rows of the table. */
  enum Measure {
    COMPUTING("Computing: cores in user mode", "%.2f"),
    SENDING("Sending and receiving: cores in the kernel", "%.2f"),
    CPU("Both", "%.2f cores"),
    WAITING("Waiting for inputs: the rest of one core", "%.2f"),
    STALLED("Stalled: wake-ups over 1 ms late", "%.1f%%"),
    MACHINE_BUSY("Its machine is busy", "%.0f%%"),
    DISK("Its machine waits for the disk", "%.1f%%"),
    STOLEN("Its machine's time is stolen", "%.1f%%"),
    SENDS("Socket writes per second", "%.0f"),
    PACKETS("Its machine's packets per second, on its busiest interface", "%.0f"),
    SENDS_PER_SEAL("Socket writes per group and tick", "%.1f"),
    PACKETS_PER_SEAL("Its machine's packets per group and tick", "%.1f");

    final String description;
    final String pattern;

    Measure(String description, String pattern) {
      this.description = description;
      this.pattern = pattern;
    }
  }

  private record Interval(UsageCounters start, UsageCounters end) {}

  private static final class Totals {
    final List<Interval> intervals = new ArrayList<>();
    @Nullable UsageCounters last;
    long probeCount;
    long stalledCount;
    long sealCount;
    boolean hasSteps;

    double sumIncrements(ToLongFunction<UsageCounters> counter) {
      return intervals.stream()
          .mapToLong(each -> counter.applyAsLong(each.end) - counter.applyAsLong(each.start))
          .sum();
    }

    double computeValue(Measure measure) {
      double durationMs = sumIncrements(UsageCounters::unixUs) / 1000;
      double machineMs = durationMs * (last == null ? 1 : last.coreCount());
      return switch (measure) {
        case COMPUTING -> sumIncrements(UsageCounters::userMs) / durationMs;
        case SENDING -> sumIncrements(UsageCounters::systemMs) / durationMs;
        case CPU -> computeValue(Measure.COMPUTING) + computeValue(Measure.SENDING);
        case WAITING ->
            Math.max(0, 1 - computeValue(Measure.CPU) - computeValue(Measure.STALLED) / 100);
        case STALLED -> 100.0 * stalledCount / probeCount;
        case MACHINE_BUSY -> 100 * sumIncrements(UsageCounters::machineBusyMs) / machineMs;
        case DISK -> 100 * sumIncrements(UsageCounters::machineIoWaitMs) / machineMs;
        case STOLEN -> 100 * sumIncrements(UsageCounters::machineStealMs) / machineMs;
        case SENDS -> 1000 * sumIncrements(UsageCounters::sendCount) / durationMs;
        case PACKETS -> 1000 * sumIncrements(UsageCounters::packetCount) / durationMs;
        case SENDS_PER_SEAL -> sumIncrements(UsageCounters::sendCount) / sealCount;
        case PACKETS_PER_SEAL -> sumIncrements(UsageCounters::packetCount) / sealCount;
      };
    }
  }

  private final Map<String, Totals> totalsByNode = new TreeMap<>();

  /** Takes each node's entries in order. The first one of a process only starts an interval. */
  void addEntry(TraceFile.Entry entry) {
    Totals totals = totalsByNode.computeIfAbsent(entry.node(), _ -> new Totals());
    UsageCounters previous = totals.last;
    totals.last = entry.usage();
    if (previous == null
        || previous.processId() != entry.usage().processId()
        || previous.unixUs() >= entry.usage().unixUs()) {
      return;
    }
    totals.intervals.add(new Interval(previous, entry.usage()));
    TraceBlockBuilder.readBlock(
        entry.block(),
        (kind, id, _, _, _) -> {
          totals.probeCount += kind == EventKind.LOOP_WOKEN ? 1 : 0;
          totals.stalledCount += kind == EventKind.LOOP_WOKEN && id > MIN_STALL_US ? 1 : 0;
          totals.sealCount += kind == EventKind.SEALED && id >= 0 ? 1 : 0;
          totals.hasSteps |= kind == EventKind.FRAGMENT_FINISHED;
        });
  }

  /** Returns an empty string if the value is unknown. */
  String formatValue(String node, Measure measure) {
    Totals totals = totalsByNode.get(node);
    return formatNumber(measure, totals == null ? Double.NaN : totals.computeValue(measure));
  }

  String formatTable(List<String> managers) {
    List<Totals> workers =
        totalsByNode.values().stream().filter(totals -> totals.hasSteps).toList();
    List<Totals> gateways =
        totalsByNode.values().stream().filter(totals -> totals.sealCount > 0).toList();
    List<Totals> busiestManager =
        managers.stream()
            .filter(totalsByNode::containsKey)
            .map(totalsByNode::get)
            .sorted(
                (first, second) ->
                    Double.compare(
                        second.sumIncrements(UsageCounters::sendCount),
                        first.sumIncrements(UsageCounters::sendCount)))
            .limit(1)
            .toList();
    MarkdownTable table =
        new MarkdownTable(
            "The nodes with work: the median one, and the 90th percentile. Nodes on one machine share its rows.",
            "measure",
            workers.size() + " workers",
            gateways.size() + " gateways",
            "leader");
    for (Measure measure : Measure.values()) {
      if (measure != Measure.CPU && !totalsByNode.isEmpty()) {
        table.addRow(
            measure.description,
            formatSpread(workers, measure),
            formatSpread(gateways, measure),
            formatSpread(busiestManager, measure));
      }
    }
    return table.formatText();
  }

  private static String formatSpread(Collection<Totals> nodes, Measure measure) {
    double[] values =
        nodes.stream()
            .mapToDouble(totals -> totals.computeValue(measure))
            .filter(Double::isFinite)
            .toArray();
    return values.length == 0
        ? ""
        : formatNumber(measure, MarkdownTable.findQuantile(values, 0.5))
            + (values.length == 1
                ? ""
                : "; " + formatNumber(measure, MarkdownTable.findQuantile(values, 0.9)));
  }

  private static String formatNumber(Measure measure, double value) {
    return Double.isFinite(value) ? String.format(Locale.ROOT, measure.pattern, value) : "";
  }
}

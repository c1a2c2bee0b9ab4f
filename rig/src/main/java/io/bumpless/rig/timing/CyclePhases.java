package io.bumpless.rig.timing;

import static io.bumpless.rig.timing.MarkdownTable.findQuantile;

import io.bumpless.model.Timing;
import io.bumpless.rig.history.RunRecord;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.EventVisitor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** When half, 90% and all of the machines had finished each phase of a tick. */
final class CyclePhases {
  /** A longer run is sampled at equal distances. */
  private static final int MAX_TICK_COUNT = 4096;

  /** Later stages share the last row. */
  private static final int MAX_STAGE = 8;

  /** A later event belongs to a replay. */
  private static final long MAX_AGE_US = 10_000_000;

  private static final int INPUTS_ROW = -2;
  private static final int VOTE_ROW = -1;
  private static final int SEAL_ROW = 0;
  private static final int COMMAND_ROW = MAX_STAGE + 1;

  /** One tick of one phase. */
  private record Spread(double halfUs, double mostUs, double lastUs, String lastName) {}

  private final Timing timing;
  private final FragmentStages stages;
  private final long firstTick;
  private final long tickStride;
  private final int tickCount;

  /** By row and node, each tick's time of the last event; NaN without one. */
  private final SortedMap<Integer, Map<String, float[]>> timesUsByRow = new TreeMap<>();

  CyclePhases(Timing timing, RunRecord run, FragmentStages stages) {
    this.timing = timing;
    this.stages = stages;
    firstTick = run.measuredFromTick();
    long measuredCount = Math.max(1, run.lastTick() + 1 - firstTick);
    tickStride = Math.ceilDiv(measuredCount, MAX_TICK_COUNT);
    tickCount = (int) Math.ceilDiv(measuredCount, tickStride);
  }

  EventVisitor createVisitor(String node) {
    return (kind, id, tick, peer, unixUs) -> {
      if (id < 0 && kind != EventKind.FRAGMENT_FINISHED) {
        // Only their consumers wait for the decisions on delayed inputs.
        return;
      }
      switch (kind) {
        case VOTE_STARTED -> addTime(INPUTS_ROW, node, tick, unixUs);
        case SEALED -> addTime(SEAL_ROW, node, tick, unixUs);
        case FRAGMENT_FINISHED ->
            addTime(Math.min(MAX_STAGE, stages.getStage(id)), node, tick, unixUs);
        case COMMAND_SENT -> addTime(COMMAND_ROW, node, tick, unixUs);
        default -> {
          if (kind == EventKind.VOTE_COUNTED && peer.equals(node)) {
            addTime(VOTE_ROW, node, tick, unixUs);
          }
        }
      }
    };
  }

  String formatTable(List<CycleSamples.Tick> clientTicks) {
    MarkdownTable table =
        new MarkdownTable(
            "A cycle: milliseconds from the start of the tick until half, 90% and all of the machines had finished the phase.",
            "phase", "machines", "median tick", "slowest 1% of ticks", "most often last");
    timesUsByRow.forEach(
        (row, timesUs) ->
            addRow(
                table, describeRow(row), Integer.toString(timesUs.size()), listSpreads(timesUs)));
    addRow(
        table,
        "The substation has its command",
        "",
        clientTicks.stream()
            .map(
                tick ->
                    new Spread(
                        tick.half().receivedUs(),
                        tick.most().receivedUs(),
                        tick.last().receivedUs(),
                        tick.last().substation()))
            .toList());
    return table.formatText();
  }

  private void addTime(int row, String node, long tick, long unixUs) {
    long index = (tick - firstTick) / tickStride;
    if (tick < firstTick || index >= tickCount || (tick - firstTick) % tickStride != 0) {
      return;
    }
    long ageUs = unixUs - timing.getStartUs(tick);
    if (ageUs <= MAX_AGE_US) {
      timesUsByRow.computeIfAbsent(row, _ -> new TreeMap<>())
              .computeIfAbsent(node, _ -> createTimes())[(int) index] =
          ageUs;
    }
  }

  private float[] createTimes() {
    float[] timesUs = new float[tickCount];
    Arrays.fill(timesUs, Float.NaN);
    return timesUs;
  }

  private List<Spread> listSpreads(Map<String, float[]> timesUsByNode) {
    List<Spread> spreads = new ArrayList<>();
    for (int tickIndex = 0; tickIndex < tickCount; tickIndex++) {
      int index = tickIndex;
      List<Map.Entry<String, Float>> times =
          timesUsByNode.entrySet().stream()
              .map(node -> Map.entry(node.getKey(), node.getValue()[index]))
              .filter(time -> !time.getValue().isNaN())
              .sorted(Map.Entry.comparingByValue())
              .toList();
      double[] timesUs = times.stream().mapToDouble(Map.Entry::getValue).toArray();
      if (timesUs.length > 0) {
        spreads.add(
            new Spread(
                findQuantile(timesUs, 0.5),
                findQuantile(timesUs, 0.9),
                findQuantile(timesUs, 1),
                times.getLast().getKey()));
      }
    }
    return spreads;
  }

  private static void addRow(
      MarkdownTable table, String phase, String machineCount, List<Spread> spreads) {
    spreads.stream()
        .collect(Collectors.groupingBy(Spread::lastName, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .ifPresent(
            last ->
                table.addRow(
                    phase,
                    machineCount,
                    formatSpread(spreads, 0.5),
                    formatSpread(spreads, 0.99),
                    last.getKey() + ", in " + 100 * last.getValue() / spreads.size() + "%"));
  }

  private static String formatSpread(List<Spread> spreads, double quantile) {
    return Stream.<ToDoubleFunction<Spread>>of(Spread::halfUs, Spread::mostUs, Spread::lastUs)
        .map(
            column ->
                MarkdownTable.formatMs(
                    findQuantile(spreads.stream().mapToDouble(column).toArray(), quantile)))
        .collect(Collectors.joining(" / "));
  }

  private static String describeRow(int row) {
    return switch (row) {
      case INPUTS_ROW -> "The gateway has a record to vote for";
      case VOTE_ROW -> "Its vote is durable";
      case SEAL_ROW -> "Sealed";
      case COMMAND_ROW -> "The gateway has sent its commands";
      case MAX_STAGE -> "Steps of stage " + MAX_STAGE + " and later";
      default -> "Steps of stage " + row;
    };
  }
}

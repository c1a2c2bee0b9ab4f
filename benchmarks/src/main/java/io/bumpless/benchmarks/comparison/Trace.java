package io.bumpless.benchmarks.comparison;

import com.fasterxml.jackson.databind.MappingIterator;
import io.bumpless.benchmarks.harness.RunResult;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.rig.history.CycleRow;
import io.bumpless.rig.history.RunRecord;
import io.bumpless.rig.scenario.Scenario;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the substations saw of one system, from {@code firstTick} to {@code lastTick} inclusive. */
public record Trace(CycleLog log, long firstTick, long lastTick, List<Change> changes) {
  /** A change with Unix times. {@code stoppedCount} components were stopped for it. */
  public record Change(String id, long submittedUs, long finishedUs, int stoppedCount) {}

  /**
   * The cycles of a range of ticks.
   *
   * @param maxLatencyMs of the delivered commands; null if there is none
   * @param blockedCount the components on the path of a missed cycle
   */
  public record Impact(@Nullable Double maxLatencyMs, long missedCount, int blockedCount) {}

  /** Reads the rig's history of a cluster that ran {@code network}. */
  public static Trace readHistory(Network network, RunResult result) throws IOException {
    CycleLog log = new CycleLog(network);
    try (MappingIterator<CycleRow> rows = result.directory().readCycles()) {
      while (rows.hasNextValue()) {
        CycleRow row = rows.nextValue();
        if (row.receivedUs() != null && row.outputCrc() != null) {
          log.recordDelivery(
              row.substation(),
              row.tick(),
              new CycleLog.Delivery(row.receivedUs(), row.outputCrc()));
        }
      }
    }
    List<Change> changes =
        result.history().changes().stream()
            .filter(change -> !change.id().equals(Scenario.INITIAL_CHANGE_ID))
            .map(change -> new Change(change.id(), change.submittedUs(), change.finishedUs(), 0))
            .toList();
    RunRecord run = result.history().run();
    return new Trace(log, run.measuredFromTick(), run.lastTick(), changes);
  }

  /** Measures the window from one deadline before {@code change} to one deadline after it. */
  public Impact measureChange(Change change) {
    return measureTicks(
        getTicks().filter(tick -> isInWindow(change, tick)).toArray(), createGraph());
  }

  public List<TickRow> createTickRows() {
    Timing timing = log.getNetwork().timing();
    NetworkGraph graph = createGraph();
    return getTicks()
        .mapToObj(
            tick -> {
              Impact impact = measureTicks(new long[] {tick}, graph);
              return new TickRow(
                  (double) (tick - firstTick) / timing.rateHz(),
                  impact.maxLatencyMs,
                  impact.missedCount,
                  findChangeId(tick));
            })
        .toList();
  }

  private Impact measureTicks(long[] ticks, NetworkGraph graph) {
    Network network = log.getNetwork();
    long maxLatencyUs = -1;
    long missedCount = 0;
    Set<String> pathEnds = new HashSet<>();
    for (long tick : ticks) {
      for (SubstationSpec substation : network.substations()) {
        CycleLog.Delivery delivery = log.findDelivery(substation.name(), tick);
        if (delivery != null) {
          maxLatencyUs = Math.max(maxLatencyUs, delivery.latencyUs());
        }
        if (delivery == null || delivery.latencyUs() > network.timing().deadlineUs()) {
          missedCount++;
          pathEnds.add(substation.commandFrom());
        }
      }
    }
    return new Impact(
        maxLatencyUs < 0 ? null : maxLatencyUs / 1000.0,
        missedCount,
        UpstreamSearch.findUpstreamComponents(graph, pathEnds).size());
  }

  private @Nullable String findChangeId(long tick) {
    return changes.reversed().stream()
        .filter(change -> isInWindow(change, tick))
        .map(Change::id)
        .findFirst()
        .orElse(null);
  }

  private boolean isInWindow(Change change, long tick) {
    Timing timing = log.getNetwork().timing();
    long startUs = timing.getStartUs(tick);
    return startUs >= change.submittedUs - timing.deadlineUs()
        && startUs <= change.finishedUs + timing.deadlineUs();
  }

  private LongStream getTicks() {
    return LongStream.rangeClosed(firstTick, lastTick);
  }

  private NetworkGraph createGraph() {
    return new NetworkGraph(log.getNetwork());
  }
}

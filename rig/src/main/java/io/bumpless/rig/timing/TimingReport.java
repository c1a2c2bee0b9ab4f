package io.bumpless.rig.timing;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.rig.history.History;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.history.RunRecord;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.runtime.trace.TraceBlockBuilder;
import io.bumpless.runtime.trace.TraceFile;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Shows where the time of a run went. It reads the traces twice, and retains only samples of them.
 */
public final class TimingReport {
  /** Changes may finish this long after the load. */
  private static final long MAX_TRAILING_US = 180_000_000;

  private TimingReport() {}

  /** Returns Markdown tables, or an empty string if no trace covers the measured period. */
  public static String describeRun(Scenario scenario, HistoryDirectory directory, History history)
      throws IOException {
    Timing timing = scenario.getTiming();
    RunRecord run = history.run();
    Topology topology = scenario.zones().createTopology(scenario.cluster());
    TraceDirectory traces = new TraceDirectory(directory.getTraceDirectory());
    var measured =
        new TraceFile.Period(
            timing.getStartUs(run.measuredFromTick()), timing.getStartUs(run.lastTick()));

    FragmentStages stages = new FragmentStages();
    NodeUsage usage = new NodeUsage();
    LongSummaryStatistics eventCounts = new LongSummaryStatistics();
    traces.readEntries(
        measured,
        entry -> {
          TraceBlockBuilder.readBlock(entry.block(), stages);
          usage.addEntry(entry);
          eventCounts.accept(entry.block().eventCount());
        });
    if (eventCounts.getCount() == 0) {
      return "";
    }

    List<CycleSamples.Tick> ticks = CycleSamples.readTicks(directory, run);
    CyclePhases cycles = new CyclePhases(timing, run, stages);
    CriticalPaths paths =
        new CriticalPaths(
            timing, topology, ticks, eventCounts.getSum() / Math.max(1, ticks.size()));
    ChangePhases changes = new ChangePhases();
    traces.readEntries(
        new TraceFile.Period(timing.getStartUs(run.firstTick()), measured.toUs() + MAX_TRAILING_US),
        entry -> {
          TraceBlockBuilder.readBlock(entry.block(), cycles.createVisitor(entry.node()));
          TraceBlockBuilder.readBlock(entry.block(), paths.createVisitor(entry.node()));
          TraceBlockBuilder.readBlock(entry.block(), changes.createVisitor(entry.node()));
        });
    return cycles.formatTable(ticks)
        + paths.formatTables(usage)
        + usage.formatTable(topology.getNames(NodeRole.MANAGER))
        + changes.formatTable(timing, history.changes());
  }
}

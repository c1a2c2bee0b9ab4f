package io.bumpless.benchmarks.command;

import io.bumpless.benchmarks.harness.ClusterHarness;
import io.bumpless.benchmarks.harness.ResultTable;
import io.bumpless.benchmarks.harness.RunResult;
import io.bumpless.benchmarks.roofline.Roofline;
import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.benchmarks.scenario.ScheduleOptions;
import io.bumpless.benchmarks.scenario.StandardChange;
import io.bumpless.rig.verify.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "changes",
    description = "Apply changes under load, and print the results beside the hardware limits.")
final class ChangesCommand implements Callable<Integer> {
  @Mixin private ClusterHarness harness;
  @Mixin private GridOptions grid;
  @Mixin private ScheduleOptions schedule;

  @Option(
      names = "--connection-per-substation",
      description = "Give each substation its own client and connections.")
  private boolean hasConnectionPerSubstation;

  @Option(names = "--skip-roofline", description = "Do not measure the hardware limits.")
  private boolean skipsRoofline;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = harness.createDirectory("changes");
    RunResult result =
        harness.runScenario(
            schedule.writeScenario(grid, directory),
            Map.of(),
            hasConnectionPerSubstation ? List.of("--connection-per-substation") : List.of());
    System.out.println(result.formatSummary());
    if (!skipsRoofline) {
      Roofline roofline =
          Roofline.measureMachine(
              directory, grid.largestStateMib, RooflineCommand.DEFAULT_SAMPLE_COUNT);
      System.out.println("\n" + roofline.formatTables());
      System.out.print(tabulateRatios(result, roofline));
    }
    return result.getExitCode();
  }

  private ResultTable tabulateRatios(RunResult result, Roofline roofline) {
    Verdict verdict = result.verdict();
    ResultTable table = new ResultTable("measure", "ms", "reference ms", "ratio");
    addRatio(
        table,
        "p99.9 inside changes over outside",
        verdict.insideChanges().p999Ms(),
        verdict.outsideChanges().p999Ms());
    Roofline.Latency floor = roofline.getFloor();
    addRatio(table, "p99.9 over the floor", verdict.measuredRun().p999Ms(), floor.p999Ms());
    addRatio(table, "p50 over the floor", verdict.measuredRun().p50Ms(), floor.p50Ms());
    if (schedule.changes.contains(StandardChange.MOVE_LARGEST)) {
      addRatio(
          table,
          "Move over one first touch and transfer",
          (double) result.getChange(StandardChange.MOVE_LARGEST.toString()).durationMs(),
          1000 * (roofline.state().firstTouchS() + roofline.state().transferS()));
    }
    return table;
  }

  private static void addRatio(
      ResultTable table, String name, @Nullable Double measuredMs, @Nullable Double referenceMs) {
    Double ratio = measuredMs == null || referenceMs == null ? null : measuredMs / referenceMs;
    table.addRow(name, measuredMs, referenceMs, ratio);
  }
}

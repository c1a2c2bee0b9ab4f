package io.bumpless.benchmarks.command;

import io.bumpless.benchmarks.harness.ClusterHarness;
import io.bumpless.benchmarks.harness.ResultTable;
import io.bumpless.benchmarks.harness.RunResult;
import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.benchmarks.scenario.ScheduleOptions;
import io.bumpless.rig.history.RunRecord;
import io.bumpless.rig.verify.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "sweep",
    description = "Vary one option at a time, and print the CPU use and latency.")
final class SweepCommand implements Callable<Integer> {
  @Mixin private ClusterHarness harness;
  @Mixin private final GridOptions grid = new GridOptions();
  @Mixin private final ScheduleOptions schedule = new ScheduleOptions();

  @Parameters(
      arity = "1..*",
      paramLabel = "OPTION=VALUES",
      description = "Such as workers=6,12,24.")
  private Map<String, String> valuesByOption;

  SweepCommand() {
    grid.largestStateMib = 1;
    schedule.changes = List.of();
    schedule.steadyS = 30;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Writing every scenario first reports a bad value before any cluster runs.
    Map<String, Path> scenarioFiles = new LinkedHashMap<>();
    for (Map.Entry<String, String> entry : valuesByOption.entrySet()) {
      for (String value : entry.getValue().split(",", -1)) {
        String point = entry.getKey() + "=" + value;
        scenarioFiles.put(
            point,
            schedule.writeScenario(
                grid.withArguments("--" + point), harness.createDirectory(point)));
      }
    }
    ResultTable table =
        new ResultTable(
            "option",
            "worker cores",
            "gateway cores",
            "manager cores",
            "cycles/s/core",
            "p50 ms",
            "p99.9 ms",
            "missed");
    try {
      for (Map.Entry<String, Path> entry : scenarioFiles.entrySet()) {
        addRow(table, entry.getKey(), harness.runScenario(entry.getValue()));
      }
    } finally {
      System.out.print(table);
    }
    return 0;
  }

  private void addRow(ResultTable table, String point, RunResult result) {
    RunRecord run = result.history().run();
    int rateHz = grid.withArguments("--" + point).rateHz;
    Verdict.Window window = result.verdict().measuredRun();
    table.addRow(
        point,
        computeCoreCount(run, rateHz, "worker-"),
        computeCoreCount(run, rateHz, "gateway-"),
        computeCoreCount(run, rateHz, "manager-"),
        result.verdict().cyclesPerCpuSecond(),
        window.p50Ms(),
        window.p999Ms(),
        window.missed());
  }

  /** Returns the mean count of busy cores over the nodes whose names have {@code namePrefix}. */
  static double computeCoreCount(RunRecord run, int rateHz, String namePrefix) {
    double cpuSeconds =
        run.nodes().entrySet().stream()
            .filter(node -> node.getKey().startsWith(namePrefix))
            .mapToDouble(node -> node.getValue().cpuSeconds())
            .sum();
    return cpuSeconds * rateHz / (run.lastTick() - run.measuredFromTick() + 1);
  }
}

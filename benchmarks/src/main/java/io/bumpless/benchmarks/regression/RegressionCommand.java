package io.bumpless.benchmarks.regression;

import io.bumpless.benchmarks.harness.ClusterHarness;
import io.bumpless.benchmarks.harness.ResultTable;
import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.benchmarks.scenario.ScheduleOptions;
import io.bumpless.benchmarks.scenario.StandardChange;
import io.bumpless.rig.verify.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares this build with another on one machine, because absolute figures vary by machine. */
@Command(
    name = "regression",
    description = "Run another build and this one alternately, and fail if this one is slower.")
public final class RegressionCommand implements Callable<Integer> {
  private static final int MIN_RUN_COUNT = 3;

  @Mixin private ClusterHarness harness;
  @Mixin private final GridOptions grid = new GridOptions();
  @Mixin private final ScheduleOptions schedule = new ScheduleOptions();

  @Parameters(paramLabel = "BASELINE", description = "The `bumpless` command of the other build.")
  private Path baselineLauncher;

  @Option(names = "--runs", description = "Of each build.")
  private int runCount = MIN_RUN_COUNT;

  RegressionCommand() {
    grid.replicaCount = 3;
    grid.isPlacementAutomatic = true;
    grid.largestStateMib = 1;
    schedule.warmupS = 30;
    schedule.changes = Collections.nCopies(3, StandardChange.SWAP_50);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (runCount < MIN_RUN_COUNT) {
      throw new IllegalArgumentException(
          "--runs=%d must be at least %d".formatted(runCount, MIN_RUN_COUNT));
    }
    if (!Files.isRegularFile(baselineLauncher) || !Files.isExecutable(baselineLauncher)) {
      throw new IllegalArgumentException(
          "BASELINE=%s is not an executable file".formatted(baselineLauncher));
    }
    ClusterHarness baselineHarness = harness.withLauncher(baselineLauncher);
    List<Verdict> baseline = new ArrayList<>();
    List<Verdict> candidate = new ArrayList<>();
    for (int index = 0; index < runCount; index++) {
      baseline.add(runScenario(baselineHarness, "baseline-" + index));
      candidate.add(runScenario(harness, "candidate-" + index));
    }

    ResultTable table = new ResultTable("measure", "baseline", "this build", "regression");
    boolean hasRegression = false;
    for (Measure measure : Measure.values()) {
      Samples before = measure.collectSamples(baseline);
      Samples after = measure.collectSamples(candidate);
      boolean isRegression = measure.isRegression(before, after);
      table.addRow(measure.getLabel(), before, after, isRegression ? "YES" : "no");
      hasRegression |= isRegression;
    }
    System.out.print(table);
    return hasRegression ? 1 : 0;
  }

  private Verdict runScenario(ClusterHarness runner, String name)
      throws IOException, InterruptedException {
    return runner.runScenario(schedule.writeScenario(grid, runner.createDirectory(name))).verdict();
  }
}

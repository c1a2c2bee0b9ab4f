package io.bumpless.benchmarks.command;

import io.bumpless.benchmarks.harness.ClusterHarness;
import io.bumpless.benchmarks.harness.ResultTable;
import io.bumpless.benchmarks.harness.RunResult;
import io.bumpless.benchmarks.roofline.Roofline;
import io.bumpless.benchmarks.scenario.Grid;
import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.benchmarks.scenario.ScenarioWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "state",
    description =
        "Swap and move the largest state, and compare with 1 MiB and the hardware limits.")
final class StateBenchmarkCommand implements Callable<Integer> {
  private static final String SMALL_COMPONENT = "estimator-1";
  private static final int WARMUP_S = 15;
  private static final int LATENCY_SAMPLE_COUNT = 1000;

  /** Not a multiple of the period, so that swaps start in every phase of a tick. */
  private static final double SWAP_INTERVAL_S = 1.513;

  @Mixin private ClusterHarness harness;
  @Mixin private GridOptions options;

  @Option(names = "--swaps", description = "In-place swaps of each size.")
  private int swapCount = 9;

  @Option(names = "--moves", description = "Moves of the largest state.")
  private int moveCount = 3;

  @Option(names = "--move-interval-s", description = "The time from one move to the next.")
  private int moveIntervalS = 20;

  @Option(
      names = "--link-mbit-s",
      description = "Caps the link of each source during its move; 0 is no cap.")
  private int linkMbitS;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (swapCount < 1 || moveCount < 1) {
      throw new IllegalArgumentException("--swaps and --moves must be at least 1");
    }
    Path directory = harness.createDirectory("state");
    // In a virtual machine, memory that was just freed is much faster to touch than unused memory.
    Roofline before = measureMachine(directory);
    RunResult result = harness.runScenario(writeScenario(directory));
    Roofline after = measureMachine(directory);
    System.out.println(result.formatSummary());
    System.out.println("\nBefore the run:\n" + before.formatTables());
    System.out.println("After the run:\n" + after.formatTables());
    ResultTable table = tabulateSwaps(result);
    List<Long> movesMs = getDurationsMs(result, "move-");
    addRow(
        table, "Move, over the slowest limit before", movesMs, getSlowestLimitMs(before.state()));
    addRow(table, "Move, over the slowest limit after", movesMs, getSlowestLimitMs(after.state()));
    System.out.print(table);
    return result.getExitCode();
  }

  private Path writeScenario(Path directory) throws IOException {
    Grid grid = new Grid(options);
    grid.setParameter(SMALL_COMPONENT, "writes_per_tick", options.writesPerTick);
    ScenarioWriter writer = new ScenarioWriter(grid, directory);
    for (int index = 0; index < swapCount; index++) {
      grid.upgradeComponent(SMALL_COMPONENT);
      writer.addChange("swap-small-" + index, 2 * index * SWAP_INTERVAL_S);
      grid.upgradeComponent(Grid.LARGEST_COMPONENT);
      writer.addChange("swap-large-" + index, (2 * index + 1) * SWAP_INTERVAL_S);
    }
    int atS = (int) Math.ceil(2 * swapCount * SWAP_INTERVAL_S);
    for (int index = 0; index < moveCount; index++) {
      if (linkMbitS > 0) {
        List<String> sources = grid.getWorkers(Grid.LARGEST_COMPONENT);
        writer.addEvent(
            Map.of(
                "at_s",
                atS,
                "fault",
                "slow_link",
                "nodes",
                sources,
                "mbit_s",
                linkMbitS,
                "for_s",
                moveIntervalS - 1));
      }
      grid.moveComponent(Grid.LARGEST_COMPONENT);
      writer.addChange("move-" + index, atS + 1);
      atS += moveIntervalS;
    }
    return writer.writeScenario(WARMUP_S, atS);
  }

  private Roofline measureMachine(Path directory) throws IOException {
    return Roofline.measureMachine(directory, options.largestStateMib, LATENCY_SAMPLE_COUNT);
  }

  private long getSlowestLimitMs(Roofline.StateLimits limits) {
    double linkS =
        linkMbitS == 0 ? 0 : options.largestStateMib * (8.0 * (1 << 20) / 1e6) / linkMbitS;
    double slowestLimitS =
        Collections.max(
            List.of(limits.firstTouchS(), limits.transferS(), limits.diskWriteS(), linkS));
    return Math.round(1000 * slowestLimitS);
  }

  private ResultTable tabulateSwaps(RunResult result) {
    List<Long> smallSwapsMs = getDurationsMs(result, "swap-small-");
    String size = options.largestStateMib + " MiB";
    ResultTable table =
        new ResultTable("submit to applied", "each, ms", "median ms", "reference ms", "ratio");
    addRow(table, "Swap of 1 MiB", smallSwapsMs, computeMedian(smallSwapsMs));
    addRow(
        table,
        "Swap of " + size + ", over 1 MiB",
        getDurationsMs(result, "swap-large-"),
        computeMedian(smallSwapsMs));
    return table;
  }

  private static List<Long> getDurationsMs(RunResult result, String idPrefix) {
    return result.verdict().changes().stream()
        .filter(change -> change.id().startsWith(idPrefix))
        .map(change -> change.durationMs())
        .toList();
  }

  private static void addRow(
      ResultTable table, String name, List<Long> durationsMs, long referenceMs) {
    long medianMs = computeMedian(durationsMs);
    table.addRow(name, durationsMs, medianMs, referenceMs, (double) medianMs / referenceMs);
  }

  private static long computeMedian(List<Long> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }
}

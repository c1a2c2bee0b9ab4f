package io.bumpless.benchmarks.command;

import io.bumpless.benchmarks.comparison.Strategy;
import io.bumpless.benchmarks.comparison.StrategyRun;
import io.bumpless.benchmarks.comparison.TickRow;
import io.bumpless.benchmarks.comparison.Trace;
import io.bumpless.benchmarks.harness.ClusterHarness;
import io.bumpless.benchmarks.harness.ResultTable;
import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.benchmarks.scenario.ScheduleOptions;
import io.bumpless.benchmarks.scenario.StandardChange;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.scenario.ScenarioReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "compare",
    description = "Apply the same changes under the same load with bumpless and other strategies.")
final class CompareCommand implements Callable<Integer> {
  private static final String BUMPLESS = "bumpless";

  @Mixin private ClusterHarness harness;
  @Mixin private final GridOptions grid = new GridOptions();
  @Mixin private final ScheduleOptions schedule = new ScheduleOptions();

  @Option(names = "--systems", split = ",", description = "The systems to run, in this order.")
  private List<String> systems = List.of(BUMPLESS, "flink", "quiescence", "stop-and-copy");

  CompareCommand() {
    // A savepoint holds all state, so the largest state should be nearly all of it.
    grid.estimatorStateKib = 1;
    // The first change runs cold code in every system.
    schedule.changes =
        List.of(StandardChange.SWAP_50, StandardChange.SWAP_50, StandardChange.SWAP_50_AND_MOVE);
  }

  @Override
  public Integer call() throws Exception {
    Map<String, Strategy> strategies = loadStrategies();
    Path directory = harness.createDirectory(grid.largestStateMib + "-MiB");
    Path scenarioFile = schedule.writeScenario(grid, directory);
    Scenario scenario = ScenarioReader.readScenario(scenarioFile);
    StrategyRun.checkScenario(scenario);
    ResultTable table =
        new ResultTable(
            "system", "change", "took ms", "worst cycle ms", "stopped", "blocked", "missed");
    for (String system : systems) {
      System.err.println("measuring " + system);
      Strategy strategy = strategies.get(system);
      Trace trace =
          strategy == null
              ? Trace.readHistory(
                  scenario.initial().getNetwork(), harness.runScenario(scenarioFile))
              : StrategyRun.runScenario(strategy, scenario);
      TickRow.writeCsv(directory.resolve(system + ".csv"), trace.createTickRows());
      for (Trace.Change change : trace.changes()) {
        Trace.Impact impact = trace.measureChange(change);
        table.addRow(
            system,
            change.id(),
            (change.finishedUs() - change.submittedUs()) / 1000,
            impact.maxLatencyMs(),
            change.stoppedCount(),
            impact.blockedCount(),
            impact.missedCount());
      }
    }
    System.out.print(table);
    return 0;
  }

  private Map<String, Strategy> loadStrategies() {
    Map<String, Strategy> strategies = new TreeMap<>();
    ServiceLoader.load(Strategy.class)
        .forEach(strategy -> strategies.put(strategy.getName(), strategy));
    for (String system : systems) {
      if (!system.equals(BUMPLESS) && !strategies.containsKey(system)) {
        throw new IllegalArgumentException(
            "--systems has %s; expected %s or one of %s"
                .formatted(system, BUMPLESS, strategies.keySet()));
      }
    }
    return strategies;
  }
}

package io.bumpless.benchmarks.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.benchmarks.comparison.StrategyRun;
import io.bumpless.benchmarks.comparison.Trace;
import io.bumpless.benchmarks.scenario.Grid;
import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.benchmarks.scenario.ScenarioWriter;
import io.bumpless.rig.scenario.ScenarioReader;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavepointAndResubmitTest {
  /** The run compares every command with sequential replay, so lost state would fail it. */
  @Test
  void stateSurvivesSwapAndMigration(@TempDir Path directory) throws Exception {
    Grid grid =
        new Grid(
            new GridOptions()
                .withArguments("--substations=12", "--fan-in=4", "--largest-state-mib=8"));
    ScenarioWriter writer = new ScenarioWriter(grid, directory);
    grid.upgradeComponents(10);
    writer.addChange("swap", 0.1);
    grid.migrateComponent(Grid.LARGEST_COMPONENT);
    writer.addChange("migrate", 0.2);

    Trace trace =
        StrategyRun.runScenario(
            new SavepointAndResubmit(), ScenarioReader.readScenario(writer.writeScenario(0, 1)));

    assertThat(trace.changes()).extracting(Trace.Change::stoppedCount).containsExactly(72, 72);
  }
}

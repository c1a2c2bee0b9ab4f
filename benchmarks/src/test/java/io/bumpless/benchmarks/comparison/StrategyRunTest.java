package io.bumpless.benchmarks.comparison;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.benchmarks.comparison.dataflow.Quiescence;
import io.bumpless.benchmarks.comparison.dataflow.StopAndCopy;
import io.bumpless.benchmarks.scenario.Grid;
import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.benchmarks.scenario.ScenarioWriter;
import io.bumpless.model.Network;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StrategyRunTest {
  @TempDir Path directory;

  @Test
  void quiescenceStopsEverythingUpstreamOfAMovedEstimator() throws Exception {
    Trace trace =
        StrategyRun.runScenario(new Quiescence(), createScenario(StrategyRunTest::migrateAndMove));

    assertThat(trace.changes()).extracting(Trace.Change::stoppedCount).containsExactly(1 + 2 * 20);
  }

  @Test
  void stopAndCopyStopsOnlyTheMovedEstimator() throws Exception {
    Trace trace =
        StrategyRun.runScenario(new StopAndCopy(), createScenario(StrategyRunTest::migrateAndMove));

    assertThat(trace.changes()).extracting(Trace.Change::stoppedCount).containsExactly(1);
  }

  @Test
  void detectsAnActivationTickThatIsOffByOne() throws IOException {
    Scenario scenario = createScenario(grid -> grid.upgradeComponent("filter-3"));

    assertThatThrownBy(() -> StrategyRun.runScenario(new OffByOneStrategy(), scenario))
        .hasMessageContaining("sequential replay gives");
  }

  @Test
  void refusesAChangeOfWiring() throws IOException {
    Scenario scenario = createScenario(grid -> grid.removeAggregators(1));

    assertThatThrownBy(() -> StrategyRun.checkScenario(scenario))
        .hasMessageContaining("id=edit alters the wiring");
  }

  private static void migrateAndMove(Grid grid) {
    grid.migrateComponent(Grid.LARGEST_COMPONENT);
    grid.moveComponent(Grid.LARGEST_COMPONENT);
  }

  private Scenario createScenario(Consumer<Grid> edit) throws IOException {
    Grid grid =
        new Grid(new GridOptions().withArguments("--substations=40", "--largest-state-mib=2"));
    ScenarioWriter writer = new ScenarioWriter(grid, directory);
    edit.accept(grid);
    writer.addChange("edit", 0.1);
    return ScenarioReader.readScenario(writer.writeScenario(0, 1));
  }

  private static final class OffByOneStrategy implements Strategy {
    @Override
    public String getName() {
      return "off-by-one";
    }

    @Override
    public RunningNetwork startNetwork(Load load, CycleLog log) {
      RunningNetwork delegate = new StopAndCopy().startNetwork(load, log);
      return new RunningNetwork() {
        @Override
        public Callable<Strategy.Activation> prepareChange(Network target) {
          return () -> new Strategy.Activation(delegate.prepareChange(target).call().tick() + 1, 1);
        }

        @Override
        public void close() throws Exception {
          delegate.close();
        }
      };
    }
  }
}

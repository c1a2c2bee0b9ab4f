package io.bumpless.rig.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Interpreter;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.file.NetworkFile;
import io.bumpless.rig.feed.PayloadSource;
import io.bumpless.rig.feed.RecordingReader;
import io.bumpless.rig.scenario.ScenarioReader;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GridDemoTest {
  private static final int RATE_HZ = 20;
  private static final int PICKUP_TICK = RingGrid.SAG_START_SECONDS * RATE_HZ;

  @TempDir private Path directory;

  @Test
  void tripsOnlyTheSaggingBusOnTheExactTickAcrossTheUpgrade() throws Exception {
    ScenarioReader.readScenario(GridDemo.writeFiles(directory));
    NetworkFile upgrade = NetworkFile.read(directory.resolve("upgrade.yaml"));
    ComponentCode jar = ComponentCode.loadJar(upgrade.artifacts().values().iterator().next());
    Map<String, PayloadSource> feeds = new TreeMap<>();
    for (SubstationSpec substation : upgrade.network().substations()) {
      feeds.put(
          substation.name(),
          RecordingReader.readRecording(directory.resolve(substation.name() + ".csv")));
    }

    try (Interpreter interpreter =
        new Interpreter(
            definition -> definition.artifactSha256() == null ? ComponentCode.getBuiltIn() : jar)) {
      interpreter.switchNetwork(NetworkFile.read(directory.resolve("initial.yaml")).network());
      for (int tick = 0; tick < 400; tick++) {
        if (tick == PICKUP_TICK + 100) {
          interpreter.switchNetwork(upgrade.network());
        }
        long elapsedNs = TimeUnit.SECONDS.toNanos(tick) / RATE_HZ;
        interpreter.runTick(
            tick, name -> feeds.get(name).getPayload(elapsedNs, new Random(1)), (_, _) -> false);
        for (String name : feeds.keySet()) {
          assertThat(interpreter.getCommand(name).copyPayload())
              .as("%s at tick %d", name, tick)
              .startsWith(getExpectedCommand(name, tick));
        }
      }
    }
  }

  private static int getExpectedCommand(String substation, int tick) {
    if (!substation.equals("sub-" + RingGrid.SAG_BUS) || tick < PICKUP_TICK) {
      return 0;
    }
    return tick < PICKUP_TICK + GridDemo.DELAY_TICKS
        ? GridDemo.ALARM_COMMAND
        : GridDemo.OPEN_COMMAND;
  }
}

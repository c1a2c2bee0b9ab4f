package io.bumpless.benchmarks.comparison;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.benchmarks.scenario.ScheduleOptions;
import io.bumpless.model.file.NetworkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceTest {
  /** Its window is ticks 2 to 6. */
  private static final Trace.Change CHANGE = new Trace.Change("swap", 200_000, 210_000, 0);

  @TempDir Path directory;
  private Trace trace;

  /** sub-0 is late at ticks 4 and 9 and has no command at tick 5; sub-1 is exactly on time. */
  @BeforeEach
  void recordTwoIndependentSubstations() throws IOException {
    new ScheduleOptions()
        .writeScenario(new GridOptions().withArguments("--substations=2", "--fan-in=1"), directory);
    CycleLog log = new CycleLog(NetworkFile.read(directory.resolve("initial.json")).network());
    Map<Integer, Integer> latenciesUs = Map.of(4, 150_000, 9, 900_000);
    for (int tick = 0; tick < 10; tick++) {
      log.recordDelivery("sub-1", tick, new CycleLog.Delivery(100_000, 0));
      if (tick != 5) {
        log.recordDelivery(
            "sub-0", tick, new CycleLog.Delivery(latenciesUs.getOrDefault(tick, 5_000), 0));
      }
    }
    trace = new Trace(log, 0, 9, List.of(CHANGE));
  }

  @Test
  void countsLateAndMissingCommandsOfTheWindowAndTheirPath() {
    assertThat(trace.measureChange(CHANGE)).isEqualTo(new Trace.Impact(150.0, 2, 8));
  }

  @Test
  void writesOneCsvRowPerTick() throws IOException {
    Path file = directory.resolve("trace.csv");
    TickRow.writeCsv(file, trace.createTickRows());

    assertThat(Files.readAllLines(file))
        .startsWith("time_s,max_latency_ms,missed_count,change")
        .contains("0.2,150.0,1,swap", "0.45,900.0,1,");
    assertThat(TickRow.readCsv(file)).hasSize(10).isEqualTo(trace.createTickRows());
  }

  @Test
  void refusesASecondCommandForOneCycle() {
    assertThatThrownBy(() -> trace.log().recordCommand("sub-1", 3, new byte[1]))
        .hasMessageContaining("second command for tick=3");
  }
}

package io.bumpless.rig.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostRecordsTest {
  private static final Timing TIMING = new Timing(20, 100_000, 40_000);

  /** The measured period is from Unix time 10 s to 13 s. */
  private static final History HISTORY =
      new History(
          new RunRecord(100, 200, 259, Map.of(), List.of()), List.of(), List.of(), List.of());

  @TempDir Path directory;

  @Test
  void sumsMeasuredCpuTimeAcrossRestart() throws IOException {
    Path file = directory.resolve("usage.jsonl");
    HistoryDirectory.writeJsonLines(
        file,
        List.of(
            new UsageSample("worker-0", 7, 9_000_000, 4_000, 100),
            new UsageSample("worker-0", 7, 10_000_000, 5_000, 100),
            new UsageSample("worker-0", 7, 11_000_000, 5_250, 900),
            new UsageSample("worker-0", 8, 13_000_000, 500, 200),
            new UsageSample("worker-0", 8, 14_000_000, 800, 300)));

    History history = HostRecords.readFiles(List.of(file), List.of()).addToHistory(HISTORY, TIMING);

    assertThat(history.run().nodes())
        .isEqualTo(Map.of("worker-0", new RunRecord.NodeUsage(0.75, 900)));
  }

  @Test
  void addsEachFaultOnce() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("faults.jsonl"),
            """
        {"fault": "power_loss", "nodes": ["gateway-0"], "started_us": 1, "ended_us": 2}
        """);
    HostRecords records = HostRecords.readFiles(List.of(), List.of(file));

    History history = records.addToHistory(records.addToHistory(HISTORY, TIMING), TIMING);

    assertThat(history.faults())
        .containsExactly(new FaultRecord("power_loss", List.of("gateway-0"), 1, 2));
  }

  @Test
  void namesFileAndMissingKey() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("faults.jsonl"),
            """
        {"fault": "kill", "started_us": 1, "ended_us": 2}
        """);

    assertThatThrownBy(() -> HostRecords.readFiles(List.of(), List.of(file)))
        .hasMessageContainingAll("faults.jsonl", "nodes");
  }
}

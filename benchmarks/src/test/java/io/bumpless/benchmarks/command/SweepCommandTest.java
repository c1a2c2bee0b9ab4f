package io.bumpless.benchmarks.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.rig.history.RunRecord;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SweepCommandTest {
  @Test
  void coreCountIsTheRolesCpuTimeOverTheMeasuredTime() {
    Map<String, RunRecord.NodeUsage> nodes =
        Map.of(
            "worker-0", new RunRecord.NodeUsage(2, 0),
            "worker-1", new RunRecord.NodeUsage(3, 0),
            "gateway-0", new RunRecord.NodeUsage(7, 0));

    assertThat(
            SweepCommand.computeCoreCount(
                new RunRecord(0, 100, 299, nodes, List.of()), 20, "worker-"))
        .isEqualTo(0.5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "workers=6,1|--workers=1 must be at least 2",
        "machines=3|Unknown option: '--machines=3'"
      })
  void refusesABadPointBeforeAnyClusterRuns(
      String sweep, String expectedError, @TempDir Path directory) {
    StringWriter errors = new StringWriter();

    int exitCode =
        BenchmarkMain.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute("sweep", "--substations=20", "--output=" + directory, sweep);

    assertThat(exitCode).isEqualTo(2);
    assertThat(errors.toString()).contains(expectedError);
    assertThat(directory.resolve("workers=6", "history")).doesNotExist();
  }
}

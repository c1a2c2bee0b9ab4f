package io.bumpless.benchmarks.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.rig.scenario.ScenarioReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkMainTest {
  @TempDir Path directory;
  private final StringWriter errors = new StringWriter();

  @Test
  void generatesTheListedChanges() {
    assertThat(runGenerate("--changes=swap-all,swap-all")).isZero();

    assertThat(ScenarioReader.readScenario(directory.resolve("scenario.json")).getChanges())
        .containsOnlyKeys("initial", "swap-all", "swap-all-2");
  }

  @Test
  void generatesSteadyLoadForAnEmptyChangeList() {
    assertThat(runGenerate("--changes")).isZero();

    assertThat(ScenarioReader.readScenario(directory.resolve("scenario.json")).events()).isEmpty();
  }

  @Test
  void namesAnOptionThatIsOutOfRange() {
    assertThat(runGenerate("--fan-in=0")).isEqualTo(2);

    assertThat(errors.toString()).contains("--fan-in=0 must be at least 1");
  }

  private int runGenerate(String option) {
    return BenchmarkMain.createCommandLine()
        .setErr(new PrintWriter(errors))
        .execute("generate", directory.toString(), "--substations=20", option);
  }
}

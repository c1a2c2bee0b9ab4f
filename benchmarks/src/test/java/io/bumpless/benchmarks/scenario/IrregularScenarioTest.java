package io.bumpless.benchmarks.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.file.NetworkFile;
import io.bumpless.model.plan.Regions;
import io.bumpless.model.validation.NetworkValidator;
import io.bumpless.rig.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IrregularScenarioTest {
  @TempDir Path directory;
  private final IrregularScenario scenario = new IrregularScenario();

  @ParameterizedTest
  @CsvSource({"1, 20, 1", "25, 120, 2", "300, 60, 3"})
  void everyNetworkIsValidAndConnected(int substationCount, int rateHz, long seed)
      throws IOException {
    scenario.substationCount = substationCount;
    scenario.rateHz = rateHz;
    scenario.seed = seed;

    assertThat(ScenarioReader.readScenario(scenario.writeScenario(directory)).getFaults())
        .hasSize(4);

    for (String id : List.of("initial", "1-hot-spot", "2-restructure", "3-move")) {
      Network network = NetworkFile.read(directory.resolve(id + ".json")).network();
      Regions regions = new Regions();
      regions.addNetwork(network, SubstationSpec::name);
      assertThat(NetworkValidator.validate(network)).isEmpty();
      assertThat(network.substations())
          .hasSize(substationCount)
          .extracting(substation -> regions.getKey(substation.name()))
          .containsOnly(regions.getKey("sub-0"));
    }
  }

  @Test
  void seedDeterminesTheGrid() throws IOException {
    scenario.substationCount = 50;
    scenario.writeScenario(directory.resolve("first"));
    scenario.writeScenario(directory.resolve("same"));
    scenario.seed++;
    scenario.writeScenario(directory.resolve("other"));

    Path first = directory.resolve("first/2-restructure.json");
    assertThat(first).hasSameBinaryContentAs(directory.resolve("same/2-restructure.json"));
    assertThat(NetworkFile.read(first).network())
        .isNotEqualTo(NetworkFile.read(directory.resolve("other/2-restructure.json")).network());
  }

  @Test
  void unknownRateIsRejected() {
    scenario.rateHz = 50;

    assertThatThrownBy(() -> scenario.writeScenario(directory))
        .hasMessage("--rate-hz=50 must be one of [20, 60, 120]");
  }
}

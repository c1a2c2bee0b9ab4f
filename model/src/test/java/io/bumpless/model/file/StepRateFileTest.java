package io.bumpless.model.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Networks;
import io.bumpless.model.StepRate;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.validation.NetworkValidator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepRateFileTest {
  @TempDir private Path directory;

  @Test
  void latencyDefaultsToThePeriodAndTheRateIsWrittenBack() throws IOException {
    NetworkFile file =
        readNetwork("relay", "delayed_inputs: [scada]", "period_ticks: 40, phase_ticks: 7");
    Path written = NetworkWriter.writeDirectory(file, directory.resolve("copy"));

    assertThat(file.network().components().getLast().definition().rate())
        .isEqualTo(new StepRate(40, 7, 40));
    assertThat(NetworkFile.read(written).network()).isEqualTo(file.network());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          scada | replicas: 3 | period_ticks: 2 | name a component with period_ticks: 1 and delayed_inputs: [scada] instead
          relay | replicas: 3 | period_ticks: 4, phase_ticks: 4 | expected 0 to 3
          relay | replicas: 3 | period_ticks: 4, latency_ticks: 5 | expected 1 to 4
          relay | replicas: 3 | latency_ticks: 2 | expected 1 to 1, which is period_ticks
          relay | replicas: 3 | period_ticks: 0 | period_ticks
          """)
  void refusesAnInvalidEntry(
      String commandFrom, String relayFields, String rateFields, String expectedError) {
    assertThatThrownBy(() -> readNetwork(commandFrom, relayFields, rateFields))
        .isInstanceOf(InvalidFileException.class)
        .hasMessageContaining(expectedError);
  }

  @Test
  void refusesAnEditThatMakesASameTickInputSlow() {
    Network running =
        Networks.createNetwork(
            Networks.createComponent("scada", 5, 3, "sub"),
            Networks.createComponent("relay", 5, 3, "scada"));
    ComponentSpec slow =
        new ComponentSpec(
            running.components().getFirst().definition().withRate(new StepRate(2, 0, 2)),
            3,
            List.of());
    Network edited = Networks.createNetwork(slow, running.components().getLast());

    assertThat(NetworkValidator.validateEdited(edited, NetworkDiff.compute(running, edited)))
        .singleElement()
        .asString()
        .contains("relay", "list it in delayed_inputs instead");
  }

  private NetworkFile readNetwork(String commandFrom, String relayFields, String rateFields)
      throws IOException {
    String text =
        """
        rate_hz: 20
        deadline_ms: 100
        input_wait_ms: 40
        substations: [{name: sub, command_from: %s}]
        components:
          - {name: relay, type: probe, version: "1", inputs: [sub], wcet_us: 5, %s}
          - {name: scada, type: probe, version: "1", inputs: [sub], wcet_us: 5, %s}
        """
            .formatted(commandFrom, relayFields, rateFields);
    return NetworkFile.read(Files.writeString(directory.resolve("network.yaml"), text));
  }
}

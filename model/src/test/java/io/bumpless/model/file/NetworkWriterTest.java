package io.bumpless.model.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkWriterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.10",
        "007",
        "a\n\u0085b",
        "<<",
        "~",
        "Null",
        "",
        " a: b # c ",
        "[\"V1 F1\",0.5]",
        "a\r\n\tb \n",
        "Süd\u0085\u2028\0"
      })
  void readsBackAsAnEqualNetwork(String text, @TempDir Path directory) throws IOException {
    byte[] jar = {1, 2, 3};
    String sha256 = Sha256.computeHex(jar);
    ComponentDefinition definition =
        new ComponentDefinition(
            "a",
            "relay",
            sha256,
            text,
            List.of("s"),
            List.of("a"),
            5,
            new TreeMap<>(Map.of("value", text, "<<", text)),
            ComponentDefinition.FailedInputPolicy.ABSENT,
            true);
    Network network =
        new Network(
            new Timing(60, 50_000, 16_667, 45),
            List.of(new SubstationSpec("s", "a", text), new SubstationSpec("t", "a", null)),
            List.of(new ComponentSpec(definition, 1, List.of("worker-0"))));

    NetworkWriter.writeDirectory(new NetworkFile(network, Map.of(sha256, jar)), directory);

    NetworkFile actual = NetworkFile.parse(directory);
    assertThat(actual.network()).isEqualTo(network);
    assertThat(actual.artifacts().get(sha256)).isEqualTo(jar);
  }
}

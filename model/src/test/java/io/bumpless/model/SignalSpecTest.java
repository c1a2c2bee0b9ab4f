package io.bumpless.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.file.NetworkFile;
import io.bumpless.model.file.NetworkWriter;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkMerge;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignalSpecTest {
  private static final String HEADER =
      """
      rate_hz: 20
      deadline_ms: 100
      input_wait_ms: 40
      substations: [{name: north, command_from: relay}]
      """;

  private static final String RELAY =
      "components: [{name: relay, type: probe, version: a, inputs: [north], delayed_inputs: [limit], wcet_us: 9}]\n";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "max: 90 | -5.5e0 | -5.5",
        "type: integer, length: 2 | ' 3, 4.0 ' | 3 4",
        "type: boolean, length: 3 | TRUE,false,1 | 1 0 1"
      })
  void encodesEachElementAsADouble(String keys, String value, String expected) throws IOException {
    DoubleBuffer payload =
        ByteBuffer.wrap(readSignal(keys).encodeValue(value))
            .order(ByteOrder.LITTLE_ENDIAN)
            .asDoubleBuffer();
    assertThat(payload)
        .isEqualTo(
            DoubleBuffer.wrap(
                Stream.of(expected.split(" ", -1)).mapToDouble(Double::parseDouble).toArray()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "min: 0, max: 90 | 90.5 | the value is \"90.5\"; expected a number from 0 to 90",
        "min: 0 | NaN | the value is \"NaN\"; expected a number from 0",
        "max: 1 | -1e999 | the value is \"-1e999\"; expected a number up to 1",
        "type: number | 55d | the value is \"55d\"; expected a number",
        "type: number | 55,5 | the value has 2 comma-separated elements; expected a number",
        "type: number | '' | the value has 0 comma-separated elements; expected a number",
        "type: integer, length: 2 | 1,2.5 | element 1 is \"2.5\"; expected an integer",
        "type: integer | 9007199254740993 | the value is \"9007199254740993\"; expected an integer",
        "type: boolean | 2 | the value is \"2\"; expected true or false",
        "type: event | false | the value has 1 comma-separated elements; expected no value"
      })
  void namesTheSignalAndTheElementOfABadValue(String keys, String value, String cause)
      throws IOException {
    SignalSpec signal = readSignal(keys);
    assertThatThrownBy(() -> signal.encodeValue(value)).hasMessage("signal limit: " + cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[{name: limit, min: 2, max: 1}] | signals[limit].max: must not be below min",
        "[{name: limit, type: event, min: 0}] | signals[limit].min: only the types",
        "[{name: limit, type: text}] | signals[limit].type: the value is \"text\"",
        "[{name: limit}, {name: relay}] | signals[relay].name: duplicate name",
        "[{name: limit}, {name: limit}] | signals[limit].name: duplicate name",
        "[] | components[relay].delayed_inputs: unknown component or signal limit"
      })
  void namesTheEntryOfABadDeclaration(String signals, String error) {
    assertThatThrownBy(() -> readNetwork(signals)).hasMessageContaining(error);
  }

  @Test
  void anExportReadsBackAsAnEqualNetwork() throws IOException {
    Network network =
        readNetwork(
            "[{name: limit, length: 3, min: -0.5, max: 1e20, senders: [model]}, {name: reset, type: event}]");
    Path file =
        NetworkWriter.writeDirectory(
            new NetworkFile(network, Map.of()), directory.resolve("export"));
    assertThat(NetworkFile.read(file).network()).isEqualTo(network);
  }

  @Test
  void editsMergeAndRevertFieldByField() throws IOException {
    Network base = readNetwork("[{name: limit, max: 90}]");
    NetworkDiff edits =
        NetworkDiff.compute(base, readNetwork("[{name: limit, max: 60}, {name: gain}]"));
    Network running = readNetwork("[{name: limit, min: 1, max: 90}]");

    Network merged = NetworkMerge.applyEdits(edits, running);

    assertThat(merged).isEqualTo(readNetwork("[{name: limit, min: 1, max: 60}, {name: gain}]"));
    assertThat(edits.revertIn(merged)).isEqualTo(running);
    assertThat(NetworkMerge.findConflicts(edits, running)).isEmpty();
    assertThat(NetworkMerge.findConflicts(edits, readNetwork("[{name: limit, max: 70}]")))
        .extracting(conflict -> conflict.requested().formatPath())
        .containsExactly("signal limit: max");
  }

  private SignalSpec readSignal(String keys) throws IOException {
    return readNetwork("[{name: limit, " + keys + "}]").signals().getFirst();
  }

  private Network readNetwork(String signals) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("network.yaml"), HEADER + RELAY + "signals: " + signals);
    return NetworkFile.read(file).network();
  }
}

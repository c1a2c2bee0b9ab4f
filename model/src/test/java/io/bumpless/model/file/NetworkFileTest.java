package io.bumpless.model.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.bumpless.model.Network;
import io.bumpless.model.Timing;
import io.bumpless.model.validation.NetworkValidator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkFileTest {
  private static final String HEAD =
      """
      rate_hz: 20
      deadline_ms: 100
      input_wait_ms: 16.7
      substations: [{name: s, command_from: a}]
      components:
      """;
  private static final String YAML =
      HEAD
          + "  - {name: a, type: probe, version: 1.10, inputs: [s], wcet_us: 5, params: {n: 8, m: {z: [1, '2'], b: no}}}\n";

  @TempDir Path directory;

  @Test
  void readsYamlAndJsonAsEditorsSaveThem() throws IOException {
    Network network = NetworkFile.read(writeFile("n.yaml", YAML)).network();
    String json =
        """
        {"rate_hz": 20.0, "deadline_ms": 100, "input_wait_ms": 16.7, "replicas": 3,
        \t"substations": [{"name": "s", "command_from": "a", "group": null}],
        "components": [{"name": "a", "type": "probe", "version": "1.10", "inputs": ["s"],
          "wcet_us": 5, "params": {"m": {"b": "no", "z": [1, "2"]}, "n": 8}}]}
        """;

    assertThat(network.timing()).isEqualTo(new Timing(20, 100_000, 16_700));
    assertThat(network.components().getFirst().definition().params())
        .containsEntry("m", "{\"b\":\"no\",\"z\":[1,\"2\"]}");
    for (Path file :
        List.of(
            writeFile("n.json", "\uFEFF" + json),
            writeFile("w.yml", "\uFEFF" + YAML.replace("\n", "\r\n")),
            Files.writeString(directory.resolve("u.yaml"), YAML, StandardCharsets.UTF_16))) {
      assertThat(NetworkFile.read(file).network()).isEqualTo(network);
    }
  }

  @Test
  void expandsMergeKeysAndPinsArtifacts() throws IOException {
    writeFile("a.jar", "abc");
    String text =
        HEAD
            + "  - &base {name: a, type: t, artifact: a.jar, version: 1, inputs: [s], wcet_us: 5}\n  - {<<: *base, name: b}\n";
    NetworkFile file = NetworkFile.read(writeFile("n.yaml", text));

    String sha256 = file.network().components().get(1).definition().artifactSha256();
    assertThat(sha256).startsWith("ba7816bf8f01cfea");
    assertThat(file.artifacts()).containsOnlyKeys(sha256);
  }

  @Test
  void reportsEveryErrorOnceWithFileLineAndEntry() throws IOException {
    Path file =
        writeFile(
            "n.yaml",
            HEAD
                + """
      - {name: a, type: t, version: 1, inputs: [b, x], wcet_us: -1, colour: red}
      - {name: b, type: t, inputs: [a], wcet_us: 1, artifact: no.jar, nodes: [w]}
      - {name: s, type: t, version: 1, inputs: a, wcet_us: 1}
    """);

    assertThat(assertThrows(InvalidFileException.class, () -> NetworkFile.read(file)).getErrors())
        .map(error -> error.replace(directory + "/", "").replaceAll(";.*", ""))
        .containsExactlyInAnyOrder(
            "n.yaml:6: components[a].colour: unknown key",
            "n.yaml:6: components[a].wcet_us: the value is \"-1\"",
            "n.yaml:6: components[a].inputs: unknown component or substation x",
            "n.yaml:6: components[a].inputs: loop through a, b",
            "n.yaml:7: components[b].artifact: cannot read no.jar: no such file",
            "n.yaml:7: components[b].version: the value is missing",
            "n.yaml:7: components[b].nodes: lists 1 nodes for replicas=3",
            "n.yaml:8: components[s].inputs: the value is \"a\"",
            "n.yaml:8: components[s].name: duplicate name s");
  }

  @Test
  void parseLeavesGraphErrorsToTheValidator() throws IOException {
    Network network = NetworkFile.parse(writeFile("n.yaml", YAML.replace("[s]", "[a]"))).network();

    assertThat(NetworkValidator.validate(network))
        .singleElement()
        .asString()
        .startsWith("components[a].inputs: loop through a;");
  }

  @Test
  void refusesUnreadableDocuments() throws IOException {
    assertRefused("n.yaml", "", "the file is empty");
    assertRefused("n.yaml", "a: 1\na: 2", "n.yaml:2: duplicate key a");
    assertRefused("n.yaml", "a: 1\nb: \1", "n.yaml:2: YAML does not allow the character U+0001");
    assertRefused("n.yaml", "[".repeat(100_000), "32 levels");
    assertRefused("n.yaml", "a: 1\nb: [", "n.yaml:2: ");
    assertRefused("n.yaml", "a: &a [*a]", "expands to more than");
    assertRefused("n.json", "{\"a\": 1, \"a\": 2}", "Duplicate field");
    assertRefused("n.json", "{} {}", "text follows");
    assertRefused("n.json", "{\n\"a\": [", "start marker at [line: 2");
    assertRefused("n.json", "[".repeat(1000), "nesting depth");
  }

  @Test
  void ignoresWindows1252InACommentAndRefusesItInAValue() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("n.yaml"), "# Süd\n" + YAML, StandardCharsets.ISO_8859_1);
    assertThat(NetworkFile.read(file).network().components()).hasSize(1);

    Files.writeString(file, YAML.replace("1.10", "Süd"), StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> NetworkFile.read(file))
        .hasMessageEndingWith("n.yaml:6: the value is not UTF-8 text; save the file as UTF-8");
  }

  @Test
  void convertsYamlNumbersInListsToJson() throws IOException {
    Path file =
        writeFile("n.yaml", YAML.replace("n: 8", "n: [.5, -.5e1, +1, 2., 132_000, 007, '.5', ~]"));

    assertThat(NetworkFile.read(file).network().components().getFirst().definition().params())
        .containsEntry("n", "[0.5,-5,1,2,132000,\"007\",\".5\",null]");
  }

  @Test
  void readsAScalarOf32MiB() throws IOException {
    // The size is so large that a reader with quadratic time needs minutes, and a linear one a
    // second.
    String scalar = "x".repeat(32 << 20);
    Path file = writeFile("n.yaml", YAML.replace("n: 8", "n: " + scalar));

    Network network =
        assertTimeoutPreemptively(Duration.ofMinutes(1), () -> NetworkFile.read(file).network());

    assertThat(network.components().getFirst().definition().params().get("n"))
        .hasSameSizeAs(scalar);
  }

  @Test
  void readsADirectoryAsOneNetwork() throws IOException {
    Network expected = NetworkFile.read(writeFile(".whole.yaml", YAML)).network();
    Files.createDirectory(directory.resolve("north"));
    writeFile("north/a.YML", "components:\n" + YAML.substring(HEAD.length()));
    writeFile("settings.yaml", HEAD.replace("components:", ""));
    writeFile("README.md", "[");
    assertThat(NetworkFile.read(directory).network()).isEqualTo(expected);

    writeFile("south.yaml", "replicas: 2\n" + HEAD.substring(HEAD.indexOf("substations")));
    assertThatThrownBy(() -> NetworkFile.read(directory))
        .hasMessageContainingAll(
            "south.yaml:1: replicas: this applies to the whole network",
            "south.yaml:2: substations[s].name: duplicate name s",
            "south.yaml:3: components: the value is missing");
  }

  @Test
  void refusesATagThatItWouldIgnore() throws IOException {
    assertRefused("n.yaml", YAML.replace("n: 8", "n: !include model.m"), "!include");
  }

  @Test
  void quotedMergeKeyIsAnOrdinaryKey() throws IOException {
    Network network =
        NetworkFile.read(writeFile("n.yaml", YAML.replace("n: 8", "'<<': 8"))).network();

    assertThat(network.components().getFirst().definition().params()).containsEntry("<<", "8");
  }

  private void assertRefused(String name, String text, String cause) throws IOException {
    Path file = writeFile(name, text);
    assertThatThrownBy(() -> NetworkFile.read(file))
        .isInstanceOf(InvalidFileException.class)
        .hasMessageContaining(cause);
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}

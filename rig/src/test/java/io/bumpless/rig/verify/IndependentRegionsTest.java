package io.bumpless.rig.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Interpreter;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Network;
import io.bumpless.model.file.NetworkFile;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.history.ChangeRecord;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndependentRegionsTest {
  private static final String NETWORK =
      """
      rate_hz: 20
      deadline_ms: 100
      input_wait_ms: 40
      substations: [{name: north, command_from: a}, {name: south, command_from: b}]
      components:
        - {name: a, type: probe, version: a1, inputs: [north], delayed_inputs: [b], wcet_us: 50, params: {busy_us: 10}}
        - {name: b, type: probe, version: b1, inputs: [south], wcet_us: 50}
      """;

  @TempDir Path directory;

  @Test
  void changesOfDifferentRegionsActivateInAnyOrderAndAreMerged() throws IOException {
    Violations violations = new Violations();

    List<Activation> activations = checkReversedActivations("b1", "b2", violations);

    assertThat(violations.getByKind()).isEmpty();
    assertThat(activations)
        .extracting(
            activation ->
                activation.network().components().stream()
                    .map(component -> component.definition().version())
                    .collect(Collectors.joining(" ")))
        .containsExactly("a1 b1", "a1 b2", "a2 b2");
  }

  @Test
  void changesOfOneComponentMustActivateInOrder() throws IOException {
    Violations violations = new Violations();

    ComponentDefinition merged =
        checkReversedActivations("busy_us: 10", "busy_us: 20", violations)
            .getLast()
            .network()
            .components()
            .getFirst()
            .definition();

    assertThat(violations.getByKind()).containsOnlyKeys("change_order");
    assertThat(merged.version()).isEqualTo("a2");
    assertThat(merged.params()).containsEntry("busy_us", "20");
  }

  @ParameterizedTest
  @CsvSource({"relay, 3, 2, true", "relay, 2, 3, false", "control, 3, 2, false"})
  void anEditOvertakesInOneRegionOnlyIfNoNeighborIsSharedAndNoEpochFalls(
      String name, long firstEpoch, long secondEpoch, boolean isAllowed) throws IOException {
    String chain =
        NETWORK
            + """
              - {name: filter, type: probe, version: filter1, inputs: [a], wcet_us: 50}
              - {name: control, type: probe, version: control1, inputs: [filter], wcet_us: 50}
              - {name: relay, type: probe, version: relay1, inputs: [control], wcet_us: 50}
            """;
    Violations violations = new Violations();

    checkActivations(
        chain,
        chain.replace(name + "1", name + "2"),
        List.of(
            createRecord("first", firstEpoch, 30, "north"),
            createRecord("second", secondEpoch, 20, "north")),
        violations);

    assertThat(violations.getByKind().keySet())
        .isEqualTo(isAllowed ? Set.of() : Set.of("change_order"));
  }

  @Test
  void shardsComputeTheCommandsOfOneInterpreter() throws IOException {
    List<Network> networks =
        List.of(
            NetworkFile.read(writeFile("base.yaml", NETWORK)).network(),
            NetworkFile.read(
                    writeFile(
                        "linked.yaml", NETWORK.replace("[south]", "[south], delayed_inputs: [a]")))
                .network());
    Map<String, byte[]> payloads = Map.of("north", new byte[] {1}, "south", new byte[] {2});
    try (Interpreter expected = new Interpreter(_ -> ComponentCode.getBuiltIn());
        ShardedInterpreter actual =
            new ShardedInterpreter(networks, 2, _ -> ComponentCode.getBuiltIn())) {
      for (int tick = 0; tick < 6; tick++) {
        expected.switchNetwork(networks.get(tick / 3));
        actual.switchNetwork(networks.get(tick / 3));
        expected.runTick(tick, payloads::get, (_, _) -> false);
        actual.runTick(tick, payloads, (_, _) -> false);

        for (String substation : payloads.keySet()) {
          assertThat(actual.getCommand(substation).copyPayload())
              .isNotEmpty()
              .isEqualTo(expected.getCommand(substation).copyPayload());
        }
      }
    }
  }

  private List<Activation> checkReversedActivations(
      String oldText, String newText, Violations violations) throws IOException {
    return checkActivations(
        NETWORK,
        NETWORK.replace(oldText, newText),
        List.of(createRecord("first", 2, 30), createRecord("second", 3, 20)),
        violations);
  }

  private List<Activation> checkActivations(
      String base, String second, List<ChangeRecord> records, Violations violations)
      throws IOException {
    writeFile("base.yaml", base);
    writeFile("first.yaml", base.replace("a1", "a2"));
    writeFile("second.yaml", second);
    Scenario scenario =
        ScenarioReader.readScenario(
            writeFile(
                "scenario.yaml",
                """
                network: base.yaml
                duration_s: 5
                events:
                  - {at_s: 1, apply: first.yaml, base: base.yaml, id: first}
                  - {at_s: 2, apply: second.yaml, base: base.yaml, id: second}
                """));
    return new ChangeChecker(scenario, violations)
        .checkChanges(
            Stream.concat(Stream.of(createRecord("initial", 1, 10)), records.stream()).toList());
  }

  private static ChangeRecord createRecord(
      String id, long epoch, long activationTick, String... substations) {
    return new ChangeRecord(
        id,
        ChangeState.APPLIED,
        0,
        0L,
        10_000_000,
        epoch,
        activationTick,
        List.of(substations),
        null);
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}

package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RestoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An unchanged consumer is checked on the outputs of its changed producer. */
class ConsumerRehearsalTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(FixedSizeType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);

  @ParameterizedTest
  @CsvSource({"24, 16, ROLLED_BACK", "24, 32, APPLIED", "8, 16, APPLIED", "8, 24, APPLIED"})
  void rollsBackOnlyAnEditThatMakesTheConsumerFail(
      int oldBytes, int newBytes, ChangeState expected) {
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    // A restore is not rehearsed, so the consumer may fail from the start.
    fixture.callStateService(
        service -> service.startRestore(new RestoreRequest("change-1", List.of(), List.of())));
    assertThat(fixture.applyNetwork(createNetwork(oldBytes)).state())
        .isEqualTo(ChangeState.APPLIED);
    fixture.simulation.runFor(Duration.ofSeconds(3));

    ChangeStatus change = fixture.applyNetwork(createNetwork(newBytes));

    assertThat(change.state()).as(change.reason()).isEqualTo(expected);
    if (expected == ChangeState.ROLLED_BACK) {
      assertThat(change.reason()).contains("consumer on worker-", "changed producers");
    }
  }

  @ParameterizedTest
  @CsvSource({"16, ROLLED_BACK", "32, APPLIED"})
  void checksAnIndirectConsumer(int newBytes, ChangeState expected) {
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    fixture.applyNetwork(createChain(24));
    fixture.simulation.runFor(Duration.ofSeconds(3));

    ChangeStatus change = fixture.applyNetwork(createChain(newBytes));

    assertThat(change.state()).as(change.reason()).isEqualTo(expected);
    assertThat(change.reason().contains("consumer on worker-"))
        .isEqualTo(expected == ChangeState.ROLLED_BACK);
  }

  /** With one of the parities, the relay rejects the only tick of the screening. */
  @ParameterizedTest
  @CsvSource({"0, 16, ROLLED_BACK", "1, 16, ROLLED_BACK", "0, 32, APPLIED", "1, 32, APPLIED"})
  void checksAConsumerBehindOneThatRejectsSomeTicks(
      int parity, int newBytes, ChangeState expected) {
    SavedStateFixture fixture = new SavedStateFixture(1, 4);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    fixture.callStateService(
        service -> service.startRestore(new RestoreRequest("change-1", List.of(), List.of())));
    assertThat(fixture.applyNetwork(createFailingChain(parity, 24)).state())
        .isEqualTo(ChangeState.APPLIED);
    fixture.simulation.runFor(Duration.ofSeconds(3));

    ChangeStatus change = fixture.applyNetwork(createFailingChain(parity, newBytes));

    assertThat(change.state()).as(change.reason()).isEqualTo(expected);
  }

  @Test
  void checksAConsumerWhoseSubstationIsSilent() {
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    fixture.applyNetwork(createNetwork(24));
    fixture.feed.setSubstations(List.of());
    fixture.simulation.runFor(Duration.ofSeconds(10));

    assertThat(fixture.applyNetwork(createNetwork(16)).state()).isEqualTo(ChangeState.ROLLED_BACK);
  }

  @Test
  void appliesAnEditWhoseConsumerRequiresInputsOfOneTick() {
    byte[] jar = DefectiveArtifact.createJar(StampType.class);
    String sha256 = Sha256.computeHex(jar);
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(sha256, jar));
    fixture.callStateService(
        service -> service.startRestore(new RestoreRequest("change-1", List.of(), List.of())));
    fixture.applyNetwork(createStampNetwork(sha256, "1"));
    fixture.simulation.runFor(Duration.ofSeconds(3));

    ChangeStatus change = fixture.applyNetwork(createStampNetwork(sha256, "2"));

    assertThat(change.state()).as(change.reason()).isEqualTo(ChangeState.APPLIED);
  }

  @ParameterizedTest
  @CsvSource({
    "output_bytes, 16, ROLLED_BACK",
    "output_bytes, 32, APPLIED",
    "copies, true, APPLIED"
  })
  void checksAConsumerThatRequiresAnInputOfItsOwnTick(
      String parameter, String value, ChangeState expected) {
    byte[] jar = DefectiveArtifact.createJar(TickCheckType.class);
    String sha256 = Sha256.computeHex(jar);
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(sha256, jar));
    fixture.applyNetwork(createTickCheckNetwork(sha256, Map.of()));
    fixture.simulation.runFor(Duration.ofSeconds(3));

    ChangeStatus change =
        fixture.applyNetwork(createTickCheckNetwork(sha256, Map.of(parameter, value)));

    assertThat(change.state()).as(change.reason()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "north, false, 16, ROLLED_BACK",
    "north, false, 32, APPLIED",
    "south, false, 16, ROLLED_BACK",
    "south, false, 32, APPLIED",
    "south, true, 16, ROLLED_BACK",
    "south, true, 32, APPLIED"
  })
  void checksTheConsumerOfADelayedInput(
      String producerInput, boolean isSilent, int newBytes, ChangeState expected) {
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    fixture.applyNetwork(createDelayedNetwork(producerInput, 24));
    if (isSilent) {
      fixture.feed.setSubstations(List.of());
    }
    fixture.simulation.runFor(Duration.ofSeconds(5));

    ChangeStatus change = fixture.applyNetwork(createDelayedNetwork(producerInput, newBytes));

    assertThat(change.state()).as(change.reason()).isEqualTo(expected);
    assertThat(change.reason().contains("consumer on worker-"))
        .isEqualTo(expected == ChangeState.ROLLED_BACK);
    assertThat(change.finishedUs() - change.submittedUs()).isLessThan(2_000_000);
  }

  @Test
  void appliesAnEditWhoseDelayedConsumerAlsoReadsADerivedValue() {
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    fixture.applyNetwork(createDerivedNetwork(8));
    fixture.simulation.runFor(Duration.ofSeconds(3));

    ChangeStatus change = fixture.applyNetwork(createDerivedNetwork(16));

    assertThat(change.state()).as(change.reason()).isEqualTo(ChangeState.APPLIED);
  }

  /** With the input {@code consumer}, the producer closes a loop. */
  @ParameterizedTest
  @CsvSource({
    "south, false, 16, ROLLED_BACK",
    "south, false, 32, APPLIED",
    "south, true, 16, ROLLED_BACK",
    "south, true, 32, APPLIED",
    "consumer, false, 16, ROLLED_BACK",
    "consumer, false, 32, APPLIED"
  })
  void checksAComponentDownstreamOfADelayedConsumer(
      String producerInput, boolean isSilent, int newBytes, ChangeState expected) {
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    assertThat(fixture.applyNetwork(createDelayedChain(producerInput, 24)).state())
        .isEqualTo(ChangeState.APPLIED);
    if (isSilent) {
      fixture.feed.setSubstations(List.of());
    }
    fixture.simulation.runFor(Duration.ofSeconds(5));

    ChangeStatus change = fixture.applyNetwork(createDelayedChain(producerInput, newBytes));

    assertThat(change.state()).as(change.reason()).isEqualTo(expected);
    assertThat(change.reason().contains("consumer on worker-"))
        .isEqualTo(expected == ChangeState.ROLLED_BACK);
    assertThat(change.finishedUs() - change.submittedUs()).isLessThan(2_000_000);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 146: the check ends at a second delayed input",
      withExceptions = AssertionError.class)
  void checksAComponentBehindTwoDelayedInputs() {
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    fixture.applyNetwork(createTwoDelayedInputs(24));
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.applyNetwork(createTwoDelayedInputs(16)).state())
        .isEqualTo(ChangeState.ROLLED_BACK);
  }

  /** The new version copies the size of its input, and the default sample has 8 bytes. */
  @ParameterizedTest
  @CsvSource({"false, APPLIED", "true, ROLLED_BACK"})
  void namesTheSamplesIfOnlyTheirOutputsAreRejected(boolean isSilent, ChangeState expected) {
    SavedStateFixture fixture = new SavedStateFixture(1);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    fixture.applyNetwork(createWideInputNetwork(24));
    if (isSilent) {
      fixture.feed.setSubstations(List.of());
    }
    fixture.simulation.runFor(Duration.ofSeconds(5));

    ChangeStatus change = fixture.applyNetwork(createWideInputNetwork(FixedSizeType.INPUT_SIZE));

    assertThat(change.state()).as(change.reason()).isEqualTo(expected);
    assertThat(change.reason().contains("computed from writeSampleInput")).isEqualTo(isSilent);
  }

  private static Network createWideInputNetwork(int producerBytes) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", "consumer", null)),
        List.of(
            createComponent("consumer", "producer", 24, 8),
            createComponent("producer", "source", 0, producerBytes),
            createComponent("source", "north", 0, 24)));
  }

  private static Network createTwoDelayedInputs(int producerBytes) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(
            new SubstationSpec("north", "consumer", null),
            new SubstationSpec("south", "relay", null)),
        List.of(
            createDelayedComponent("consumer", "north", "relay", 24, "follows_size"),
            createDelayedComponent("relay", "south", "producer", 0, "follows_size"),
            createComponent("producer", "south", 0, producerBytes)));
  }

  private static Network createDelayedChain(String producerInput, int producerBytes) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(
            new SubstationSpec("north", "consumer", null),
            new SubstationSpec("south", "other", null)),
        List.of(
            createComponent("consumer", "filter", 24, 8),
            createComponent("filter", "relay", 0, FixedSizeType.INPUT_SIZE),
            createDelayedComponent("relay", "north", "producer", 0, "follows_size"),
            createComponent("other", "south", 0, 8),
            createComponent("producer", producerInput, 0, producerBytes)));
  }

  private static Network createDerivedNetwork(int producerBytes) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(
            new SubstationSpec("north", "consumer", null),
            new SubstationSpec("south", "producer", null)),
        List.of(
            createDelayedComponent("estimator", "north", "producer", 0, "follows_size"),
            createDelayedComponent("consumer", "estimator", "producer", 0, "compares_sizes"),
            createComponent("producer", "south", 0, producerBytes)));
  }

  private static ComponentSpec createDelayedComponent(
      String name, String input, String delayedInput, int inputBytes, String option) {
    return new ComponentSpec(
        new ComponentDefinition(
            name,
            FixedSizeType.NAME,
            SHA256,
            "1",
            List.of(input),
            List.of(delayedInput),
            200,
            new TreeMap<>(
                Map.of(
                    "input_bytes",
                    Integer.toString(inputBytes),
                    "output_bytes",
                    "24",
                    option,
                    "true")),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false),
        3,
        List.of());
  }

  private static Network createDelayedNetwork(String producerInput, int producerBytes) {
    ComponentDefinition consumer =
        new ComponentDefinition(
            "consumer",
            FixedSizeType.NAME,
            SHA256,
            "1",
            List.of("north"),
            List.of("producer"),
            200,
            new TreeMap<>(Map.of("input_bytes", "24", "output_bytes", "8")),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return new Network(
        NetworkGenerator.TIMING,
        List.of(
            new SubstationSpec("north", "consumer", null),
            new SubstationSpec("south", "other", null)),
        List.of(
            new ComponentSpec(consumer, 3, List.of()),
            createComponent("other", "south", 0, 8),
            createComponent("producer", producerInput, 0, producerBytes)));
  }

  private static Network createTickCheckNetwork(String sha256, Map<String, String> producerParams) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", "consumer", null)),
        Stream.of(
                Probes.createDefinition("source", "1", "north", 200, Map.of()),
                Probes.createDefinition("producer", "1", "source", 200, producerParams),
                Probes.createDefinition(
                    "consumer", "1", "producer", 200, Map.of("input_bytes", "24")))
            .map(definition -> new ComponentSpec(definition.withArtifact(sha256), 3, List.of()))
            .toList());
  }

  private static Network createStampNetwork(String sha256, String version) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", "consumer", null)),
        Stream.of(
                Probes.createDefinition("left", version, "north", 200, Map.of()),
                Probes.createDefinition("right", "1", "north", 200, Map.of()),
                new ComponentDefinition(
                    "consumer",
                    "probe",
                    null,
                    "1",
                    List.of("left", "right"),
                    List.of(),
                    200,
                    new TreeMap<>(Map.of("compares", "true")),
                    ComponentDefinition.FailedInputPolicy.FAIL,
                    false))
            .map(definition -> new ComponentSpec(definition.withArtifact(sha256), 3, List.of()))
            .toList());
  }

  /** The consumer shares no worker with its producers. */
  private static Network createFailingChain(int failingTickParity, int producerBytes) {
    List<ComponentSpec> components = new ArrayList<>();
    for (ComponentSpec spec : createChain(producerBytes).components()) {
      SortedMap<String, String> params = new TreeMap<>(spec.definition().params());
      if (spec.name().equals("relay")) {
        params.put("failing_tick_parity", Integer.toString(failingTickParity));
      }
      List<String> nodes =
          spec.name().equals("consumer")
              ? List.of("worker-0", "worker-1")
              : List.of("worker-2", "worker-3");
      components.add(new ComponentSpec(spec.definition().withParams(params), 2, nodes));
    }
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", "consumer", null)),
        components);
  }

  private static Network createChain(int producerBytes) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", "consumer", null)),
        List.of(
            createComponent("consumer", "relay", 24, 8),
            createComponent("relay", "producer", 0, FixedSizeType.INPUT_SIZE),
            createComponent("producer", "north", 0, producerBytes)));
  }

  private static Network createNetwork(int producerBytes) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", "consumer", null)),
        List.of(
            createComponent("consumer", "producer", 24, 8),
            createComponent("producer", "north", 0, producerBytes)));
  }

  private static ComponentSpec createComponent(
      String name, String input, int inputBytes, int outputBytes) {
    return new ComponentSpec(
        new ComponentDefinition(
            name,
            FixedSizeType.NAME,
            SHA256,
            "1",
            List.of(input),
            List.of(),
            200,
            new TreeMap<>(
                Map.of(
                    "input_bytes",
                    Integer.toString(inputBytes),
                    "output_bytes",
                    Integer.toString(outputBytes))),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false),
        3,
        List.of());
  }
}

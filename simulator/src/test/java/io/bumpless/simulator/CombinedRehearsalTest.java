package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two independent changes, each of which passes its rehearsal alone: one shortens the producer's
 * output, and the other makes a distant consumer require the old size.
 */
class CombinedRehearsalTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(FixedSizeType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);
  private static final int OLD_BYTES = 24;

  /** How the consumer gets the producer's size. */
  enum Route {
    SAME_TICK,
    DELAYED,
    DELAYED_THEN_SAME_TICK
  }

  private final SavedStateFixture fixture = new SavedStateFixture(1);

  static Stream<Arguments> listCases() {
    return Stream.of(Route.values())
        .flatMap(
            route ->
                Stream.of(false, true)
                    .flatMap(
                        isConsumerFirst ->
                            Stream.of(16, 32)
                                .map(bytes -> Arguments.of(route, isConsumerFirst, bytes))));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void theSecondIsRehearsedWithTheFirstBeforeThatRuns(
      Route route, boolean isConsumerFirst, int newBytes) {
    List<ChangeRequest> requests = startNetwork(route, isConsumerFirst, newBytes, false);

    requests.forEach(this::fetchStatus);
    fixture.simulation.runFor(Duration.ofSeconds(2));

    ChangeStatus first = fetchStatus(requests.getFirst());
    assertThat(first.state()).as(first.reason()).isEqualTo(ChangeState.APPLIED);
    checkResult(requests.getLast(), newBytes);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void anOvertakenChangeIsRehearsedAgain(Route route, boolean isConsumerFirst, int newBytes) {
    List<ChangeRequest> requests = startNetwork(route, isConsumerFirst, newBytes, true);
    fixture.waitUntil(
        () -> fetchStatus(requests.getFirst()).state() == ChangeState.HELD, "the first is held");
    fixture.waitUntil(
        () -> fetchStatus(requests.getLast()).state() == ChangeState.APPLIED,
        "the second is applied");

    fixture.callLeader(
        service ->
            service
                .commitChange("operator", requests.getFirst().id())
                .exceptionallyCompose(_ -> service.submitChange("operator", requests.getFirst())));
    fixture.simulation.runFor(Duration.ofSeconds(2));

    checkResult(requests.getFirst(), newBytes);
  }

  /** The workers load the added component long before they are asked to rehearse it. */
  @Test
  void anAddedComponentIsRehearsedAfterThePredecessorThatAltersItsDelayedInput() {
    Route route = Route.DELAYED_THEN_SAME_TICK;
    ChangeRequest first = startNetwork(route, false, 32, false).getFirst();
    Network base = createNetwork(route, OLD_BYTES, 0);
    List<ComponentSpec> components = new ArrayList<>(base.components());
    ComponentSpec added = createComponent("added", "consumer", null, 0, Long.BYTES);
    components.add(new ComponentSpec(added.definition(), 2, List.of("worker-0", "worker-1")));
    ChangeRequest second =
        new ChangeRequest("second", base.withComponents(components), null, false, "")
            .withBase(base);

    List.of(first, second).forEach(this::fetchStatus);
    fixture.simulation.runFor(Duration.ofSeconds(2));

    assertThat(List.of(first, second))
        .allMatch(request -> fetchStatus(request).state() == ChangeState.APPLIED);
  }

  private void checkResult(ChangeRequest request, int newBytes) {
    ChangeStatus status = fetchStatus(request);
    assertThat(status.state())
        .as(status.reason())
        .isEqualTo(newBytes < OLD_BYTES ? ChangeState.ROLLED_BACK : ChangeState.APPLIED);
    assertThat(status.reason().startsWith("consumer on worker-")).isEqualTo(newBytes < OLD_BYTES);
  }

  /** Returns the two changes, in the order of their submission. */
  private List<ChangeRequest> startNetwork(
      Route route, boolean isConsumerFirst, int newBytes, boolean holdsFirst) {
    Network base = createNetwork(route, OLD_BYTES, 0);
    fixture.callLeader(service -> service.storeArtifact(SHA256, JAR));
    fixture.applyNetwork(base);
    fixture.simulation.runFor(Duration.ofSeconds(3));
    List<Network> networks =
        List.of(createNetwork(route, newBytes, 0), createNetwork(route, OLD_BYTES, OLD_BYTES));
    networks = isConsumerFirst ? networks.reversed() : networks;
    return List.of(
        new ChangeRequest("first", networks.getFirst(), null, holdsFirst, "").withBase(base),
        new ChangeRequest("second", networks.getLast(), null, false, "").withBase(base));
  }

  /** The first call submits the change. */
  private ChangeStatus fetchStatus(ChangeRequest request) {
    return fixture.callLeader(service -> service.submitChange("operator", request));
  }

  private static Network createNetwork(Route route, int producerBytes, int requiredBytes) {
    return new Network(
        NetworkGenerator.TIMING,
        List.of(new SubstationSpec("north", "source", null)),
        List.of(
            createComponent("producer", "north", null, 0, producerBytes),
            createComponent("relay-1", "producer", null, 0, FixedSizeType.INPUT_SIZE),
            createComponent("source", "north", null, 0, OLD_BYTES),
            route == Route.DELAYED_THEN_SAME_TICK
                ? createComponent("relay-2", "source", "relay-1", 0, FixedSizeType.INPUT_SIZE)
                : createComponent("relay-2", "relay-1", null, 0, FixedSizeType.INPUT_SIZE),
            route == Route.DELAYED
                ? createComponent("consumer", "source", "relay-2", requiredBytes, Long.BYTES)
                : createComponent("consumer", "relay-2", null, requiredBytes, Long.BYTES)));
  }

  private static ComponentSpec createComponent(
      String name, String input, @Nullable String delayedInput, int inputBytes, int outputBytes) {
    Map<String, String> params =
        Map.of(
            "input_bytes", Integer.toString(inputBytes),
            "output_bytes", Integer.toString(outputBytes),
            "follows_size", Boolean.toString(outputBytes == FixedSizeType.INPUT_SIZE));
    return new ComponentSpec(
        new ComponentDefinition(
            name,
            FixedSizeType.NAME,
            SHA256,
            "1",
            List.of(input),
            Stream.ofNullable(delayedInput).toList(),
            200,
            new TreeMap<>(params),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false),
        3,
        List.of());
  }
}

package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.api.Problem;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delayed input loses the copies of ticks without a quorum, and passes on the later ticks. */
class SkippedDisputeTest {
  private static final byte[] JAR = DefectiveArtifact.createJar(SporadicType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;
  private Runnable onDefect = () -> {};

  /** The delayed input reads the differing component, or one that counts its outputs. */
  @ParameterizedTest
  @ValueSource(strings = {"a-relay", "summary"})
  void failureKeepsTheStepsThatAnotherRegionHasRead(String producer) {
    skipDisputedTicks(producer, testbed.getNames(NodeRole.GATEWAY));

    checkStepCounts(producer);
    assertThat(testbed.isHealthy()).isTrue();
  }

  /** Only the seal records tell the other gateways what was read. */
  @ParameterizedTest
  @ValueSource(strings = {"gateway-0", "gateway-1", "gateway-2"})
  void failureKeepsTheStepsThatADeadGatewayHasPassedOn(String gateway) {
    onDefect = () -> fixture.crashNodes(NodeRole.MANAGER);
    skipDisputedTicks("a-relay", List.of(gateway));
    fixture.runSeconds(2);
    fixture.simulation.getNode(gateway).crash();
    fixture.startNodes(NodeRole.MANAGER);
    fixture.runSeconds(5);

    checkStepCounts("a-relay");
  }

  @Test
  void failureKeepsTheStepsThatAllWorkersReplay() {
    onDefect = () -> fixture.crashNodes(NodeRole.MANAGER);
    skipDisputedTicks("a-relay", testbed.getNames(NodeRole.GATEWAY));
    fixture.runSeconds(2);
    fixture.restartNodes(testbed.getNames(NodeRole.WORKER));
    fixture.startNodes(NodeRole.MANAGER);
    fixture.runSeconds(5);

    checkStepCounts("a-relay");
  }

  @Test
  void powerLossOfAllWorkersLeavesNoFailedStepInTheState() {
    failureKeepsTheStepsThatAllWorkersReplay();

    checkLastCommandCountsAllUnfailedInputs();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10, 20, 40})
  void gatewayRestartLeavesNoFailedStepInTheState(int downtimeTicks) {
    List<String> gateways = testbed.getNames(NodeRole.GATEWAY);
    skipDisputedTicks("a-relay", gateways);
    fixture.runUntilJustBefore(testbed.getCurrentTick() + 3);
    fixture.simulation.getNode(gateways.getFirst()).crash();
    fixture.runUntilJustBefore(testbed.getCurrentTick() + downtimeTicks);
    fixture.simulation.getNode(gateways.getFirst()).start();

    checkStepCounts("a-relay");
    checkLastCommandCountsAllUnfailedInputs();
  }

  private void checkLastCommandCountsAllUnfailedInputs() {
    testbed.feed.drainCycles();
    List<Long> counts = listCommandValues("a");
    assertThat(counts.getLast())
        .isEqualTo(
            testbed.feed.getResults().values().stream()
                .filter(
                    result ->
                        result.substation().equals("a")
                            && result.input() == InputAnswer.ACCEPTED
                            && !result.hasFailed())
                .count());
  }

  private void skipDisputedTicks(String producer, List<String> gateways) {
    testbed.callLeader(service -> service.storeArtifact(SHA256, JAR));
    long defectTick = testbed.getCurrentTick() + 120;
    fixture.applyNetwork(createNetwork("1", defectTick, producer));
    fixture.runUntilJustBefore(defectTick);
    onDefect.run();
    Runnable removeFilter =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (_, receiver, message) ->
                    !(gateways.contains(receiver) && message instanceof StreamMessage.Entries));
    fixture.runUntilJustBefore(defectTick + 2);
    removeFilter.run();
  }

  /** Corrects the component, and checks that the other region never reads a lower step count. */
  private void checkStepCounts(String producer) {
    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    fixture.runSeconds(3);
    fixture.applyNetwork(createNetwork("2", 1L << 60, producer));
    fixture.runSeconds(2);

    List<Long> counts = listCommandValues("b");
    assertThat(counts).hasSizeGreaterThan(100).isSorted();
    assertThat(counts.getLast()).isGreaterThan(counts.get(counts.size() - 20));
  }

  private List<Long> listCommandValues(String substation) {
    return testbed.feed.getResults().values().stream()
        .filter(result -> result.substation().equals(substation) && result.command() != null)
        .sorted(Comparator.comparingLong(CycleResult::tick))
        .map(result -> ByteBuffer.wrap(requireNonNull(result.command()).payload()))
        .map(payload -> payload.order(ByteOrder.LITTLE_ENDIAN).getLong())
        .toList();
  }

  private static Network createNetwork(String version, long defectTick, String producer) {
    ComponentDefinition counter =
        Probes.createDefinition(
            "a-relay", version, "a", 200, Map.of("defect_tick", Long.toString(defectTick)));
    ComponentDefinition summary = Probes.createDefinition("summary", "1", "a-relay", 200, Map.of());
    ComponentDefinition reader =
        new ComponentDefinition(
            "b-relay",
            "probe",
            SHA256,
            "1",
            List.of("b"),
            List.of(producer),
            200,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return Probes.createNetwork(
        new ComponentSpec(counter.withArtifact(SHA256), 3, List.of()),
        new ComponentSpec(summary.withArtifact(SHA256), 3, List.of()),
        new ComponentSpec(reader, 3, List.of()));
  }
}

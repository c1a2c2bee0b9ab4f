package io.bumpless.simulator;

import static io.bumpless.simulator.Probes.createDefectiveRelay;
import static io.bumpless.simulator.Probes.createNetwork;
import static io.bumpless.simulator.Probes.createProbe;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.simulator.DefectiveType.Defect;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A change replaces a component and gives it new readers, in the ticks in which its replicas start
 * to differ. The new version continues from a state that the resolution selects.
 */
class ChangeDuringDisputeTest {
  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;
  private final HistoryChecker checker = new HistoryChecker(testbed);
  private Runnable onActivation = () -> {};

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 8})
  void newlyConnectedGroupGetsNoCommandFromUnselectedSteps(int leadTicks) {
    checkChange(
        leadTicks,
        (defect, tick) ->
            createNetwork(createDefectiveRelay(1, defect, tick), createProbe("b-relay", 1, "b")),
        createNetwork(
            createDefectiveRelay(2, Defect.NONE, 0), createProbe("b-relay", 1, "a-relay")));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 8})
  void newDelayedInputGetsNoValueFromUnselectedSteps(int leadTicks) {
    checkChange(
        leadTicks,
        (defect, tick) ->
            createNetwork(createDefectiveRelay(1, defect, tick), createProbe("b-relay", 1, "b")),
        createNetwork(
            createDefectiveRelay(2, Defect.NONE, 0),
            createProbe("summary", 1, "a-relay"),
            createDelayedConsumer("summary")));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 8})
  void formerDelayedProducerGivesNoCommandFromUnselectedSteps(int leadTicks) {
    checkChange(
        leadTicks,
        (defect, tick) ->
            createNetwork(
                createSource(1, defect, tick),
                createProbe("a-relay", 1, "a"),
                createDelayedConsumer("source")),
        createNetwork(
            createSource(2, Defect.NONE, 0),
            createProbe("a-relay", 1, "source"),
            createDelayedConsumer("source")));
  }

  @Test
  void formerDelayedProducerGivesCommandsWhileItsReadersGatewaysAreDown() {
    FaultFixture large =
        new FaultFixture(
            1, SimulatedCluster.createTopology(6, 3, 3, 0), SimulatedCluster.MANAGER_SETTINGS);
    Map<String, List<String>> gatewaysByGroup = new TreeMap<>();
    large
        .simulation
        .getNetwork()
        .addFilter(
            new AssignmentFilter()
                .observeGateways(
                    (_, assignment) ->
                        assignment
                            .groups()
                            .forEach(
                                group -> gatewaysByGroup.put(group.name(), group.gateways()))));
    ComponentSpec source = createProbe("source", 1, "a");
    large.applyNetwork(
        createNetwork(source, createProbe("a-relay", 1, "a"), createDelayedConsumer("source")));
    large.runSeconds(1);
    assertThat(gatewaysByGroup.get("b-group"))
        .doesNotContainAnyElementsOf(gatewaysByGroup.get("a-group"));
    gatewaysByGroup.get("b-group").forEach(gateway -> large.simulation.getNode(gateway).crash());
    large.runSeconds(2);
    long firstTick = large.testbed.getCurrentTick();

    large.applyNetwork(
        createNetwork(
            source, createProbe("a-relay", 1, "source"), createDelayedConsumer("source")));
    large.runSeconds(4);

    assertThat(large.testbed.feed.getResults().values())
        .filteredOn(result -> result.substation().equals("a") && result.tick() >= firstTick)
        .hasSizeGreaterThan(30)
        .noneMatch(SubstationFeed::isMissed);
  }

  /** No gateway reads the source before the change, so only its consumer's states differ. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 8})
  void formerlyUnreadComponentKeepsTheStateOfItsDeliveredCommands(int leadTicks) {
    ComponentSpec monitor = createProbe("monitor", 1, "source");
    checkChange(
        leadTicks,
        (defect, tick) ->
            createNetwork(createSource(1, defect, tick), createProbe("a-relay", 1, "a"), monitor),
        createNetwork(
            createSource(2, Defect.NONE, 0), createProbe("a-relay", 1, "source"), monitor));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 8})
  void inputOfARemovedDelayedProducerKeepsTheStateOfItsDeliveredCommands(int leadTicks) {
    checkChange(
        leadTicks,
        (defect, tick) ->
            createNetwork(
                createSource(1, defect, tick),
                createProbe("summary", 1, "source"),
                createProbe("a-relay", 1, "a"),
                createDelayedConsumer("summary")),
        createNetwork(
            createSource(2, Defect.NONE, 0),
            createProbe("a-relay", 1, "source"),
            createProbe("b-relay", 1, "b")));
  }

  /** The restarted gateway's link subscribes after the disputed ticks, and before the fence. */
  @ParameterizedTest
  @CsvSource({"gateway-0, true", "gateway-1, true", "gateway-0, false", "gateway-1, false"})
  void restartedLinkPassesNoValueFromUnselectedSteps(String gateway, boolean isCommanding) {
    checker.allowDisputeDelay(Duration.ofSeconds(3));
    onActivation =
        () -> {
          fixture.crashNodes(NodeRole.MANAGER);
          fixture.restartNodes(List.of(gateway));
          fixture.runSeconds(3);
          fixture.startNodes(NodeRole.MANAGER);
          fixture.runSeconds(5);
        };
    checkLinkedChange(isCommanding);
  }

  @Test
  void resolutionKeepsTheStepsThatOnlyARestartedLinkHasRead() {
    onActivation = () -> fixture.restartNodes(List.of("gateway-0"));
    checkLinkedChange(false);
  }

  private void checkLinkedChange(boolean isCommanding) {
    ComponentSpec relay = createProbe("a-relay", 1, isCommanding ? "source" : "a");
    checkChange(
        2,
        (defect, tick) ->
            createNetwork(createSource(1, defect, tick), relay, createDelayedConsumer("source")),
        createNetwork(createSource(2, Defect.NONE, 0), relay, createDelayedConsumer("source")));
  }

  private void checkChange(
      int leadTicks, BiFunction<Defect, Long, Network> oldNetwork, Network newNetwork) {
    DefectiveArtifact.uploadJar(testbed);
    long defectTick = testbed.getCurrentTick() + 120;
    fixture.applyNetwork(oldNetwork.apply(Defect.DIVERGE_IN_OUTPUT, defectTick));
    testbed.waitUntil(
        () -> testbed.getCurrentTick() >= defectTick - leadTicks, () -> "time has stopped");
    fixture.applyNetwork(newNetwork);
    onActivation.run();
    fixture.runSeconds(5);
    long recoveredTick = testbed.getCurrentTick();
    fixture.runSeconds(1);

    checker.checkHistory(fixture.activations);
    testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
  }

  private static ComponentSpec createSource(int version, Defect defect, long defectTick) {
    return new ComponentSpec(
        DefectiveArtifact.createDefinition(
            createProbe("source", version, "a").definition(), version, defect, defectTick),
        3,
        List.of());
  }

  private static ComponentSpec createDelayedConsumer(String producer) {
    ComponentDefinition probe = createProbe("b-relay", 1, "b").definition();
    return new ComponentSpec(
        new ComponentDefinition(
            probe.name(),
            probe.type(),
            null,
            probe.version(),
            probe.inputs(),
            List.of(producer),
            probe.wcetUs(),
            probe.params(),
            probe.onFailedInput(),
            probe.stepWhenAbsent()),
        3,
        List.of());
  }
}

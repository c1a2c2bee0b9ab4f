package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.ComponentStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twenty edits a second in one connected grid leave time for everything else that managers do. */
class ChangeStreamTest {
  private static final int RELAY_COUNT = 24;
  private static final long INTERVAL_NS = 50_000_000;
  private static final long MANAGER_DELAY_NS = 60_000_000;

  private final FaultFixture fixture =
      new FaultFixture(
          1, SimulatedCluster.createTopology(4, 5, 3, 2000), SimulatedCluster.MANAGER_SETTINGS);
  private final Testbed testbed = fixture.testbed;
  private final Map<String, ComponentSpec> components = new LinkedHashMap<>();
  private int editCount;

  @BeforeEach
  void startStream() {
    DefectiveArtifact.uploadJar(testbed);
    addComponent(Probes.createProbe("hub", 1, "s0"));
    for (int index = 0; index < RELAY_COUNT; index++) {
      addComponent(Probes.createProbe("control-" + index, 1, "hub"));
      addComponent(Probes.createProbe("relay-" + index, 1, "control-" + index));
    }
    addComponent(Probes.createProbe("monitor-input", 1, "hub"));
    addComponent(createMonitor(1, DefectiveType.Defect.NONE, 0));
    fixture.applyNetwork(createNetwork());
    submitEdits();
    fixture.runSeconds(2);
  }

  @Test
  void everyEditIsAppliedPromptlyAndCutsGoOn() {
    fixture.runSeconds(3);
    long tick = testbed.getCurrentTick();
    int startedCount = editCount;
    fixture.runSeconds(6);

    assertThat(fixture.fetchCutTick()).isGreaterThan(tick);
    assertThat(
            testbed.<List<ChangeStatus>>callLeader(service -> service.listChanges(1, startedCount)))
        .hasSize(startedCount)
        .allMatch(
            change ->
                change.state() == ChangeState.APPLIED
                    && change.finishedUs() - change.submittedUs() < 1_000_000);
    testbed.checkDeadlines(_ -> true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150})
  void committedEditsActivateWithoutManagers(int offsetMs) {
    fixture.simulation.runFor(Duration.ofMillis(offsetMs));

    fixture.crashNodes(NodeRole.MANAGER);
    fixture.runSeconds(3);

    testbed.checkDeadlines(_ -> true);
  }

  /** The workers' stored assignments lack the ticks of several activations. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150})
  void restartedWorkersLearnTheActivationsWithoutManagers(int offsetMs) {
    fixture.simulation.runFor(Duration.ofMillis(offsetMs));
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.crashNodes(NodeRole.WORKER);
    fixture.runSeconds(1);

    testbed.getNames(NodeRole.WORKER).forEach(name -> fixture.simulation.getNode(name).start());
    fixture.runSeconds(8);
    long recoveredTick = testbed.getCurrentTick();
    fixture.runSeconds(3);

    testbed.checkDeadlines(cycle -> cycle.tick() > recoveredTick);
  }

  @Test
  void aLostWorkerIsReplaced() {
    String lost = fetchHosts("hub").getFirst();

    fixture.simulation.getNode(lost).crash();
    fixture.runSeconds(15);

    assertThat(fetchHosts("hub")).hasSize(3).doesNotContain(lost);
    testbed.checkDeadlines(_ -> true);
  }

  @Test
  void cutsAndRepairsCompleteAlthoughEveryReportIsOutdated() {
    fixture
        .simulation
        .getNetwork()
        .setLinkDelaysNs(
            (sender, receiver) ->
                sender.startsWith("manager") == receiver.startsWith("manager")
                    ? 0
                    : MANAGER_DELAY_NS);
    String drained = fetchHosts("hub").getFirst();
    fixture.runSeconds(2);
    long tick = testbed.getCurrentTick();

    testbed.callLeader(service -> service.setDrained("operator", drained, true));
    fixture.runSeconds(25);

    assertThat(fixture.fetchCutTick()).isGreaterThan(tick);
    assertThat(fetchHosts("hub")).hasSize(3).doesNotContain(drained);
    testbed.checkDeadlines(_ -> true);
  }

  @Test
  void aDrainedGatewayLeavesItsGroups() {
    testbed.callLeader(service -> service.setDrained("operator", "gateway-0", true));
    fixture.runSeconds(15);

    assertThat(testbed.fetchStatus().nodes())
        .filteredOn(ClusterStatus.Node::isDrained)
        .extracting(ClusterStatus.Node::replicaCount)
        .containsExactly(0);
  }

  @Test
  void aDisputeIsResolved() {
    submitEdit(
        "defect",
        createMonitor(2, DefectiveType.Defect.DIVERGE_IN_OUTPUT, testbed.getCurrentTick() + 60));

    fixture.runSeconds(15);

    assertThat(fixture.simulation.getPathCount(Resolution.Kind.SELECTION_LOGGED)).isPositive();
  }

  private static ComponentSpec createMonitor(
      int version, DefectiveType.Defect defect, long defectTick) {
    ComponentDefinition probe =
        Probes.createProbe("monitor", version, "monitor-input").definition();
    return new ComponentSpec(
        DefectiveArtifact.createDefinition(probe, version, defect, defectTick), 3, List.of());
  }

  private void submitEdits() {
    int index = editCount % RELAY_COUNT;
    submitEdit(
        "edit-" + editCount,
        Probes.createProbe("relay-" + index, 2 + editCount / RELAY_COUNT, "control-" + index));
    editCount++;
    fixture.simulation.schedule(INTERVAL_NS, this::submitEdits);
  }

  private void submitEdit(String id, ComponentSpec edited) {
    Network base = createNetwork();
    addComponent(edited);
    ChangeRequest request = new ChangeRequest(id, createNetwork(), null, false, "").withBase(base);
    testbed.cluster.callManagers(
        service -> {
          var _ = service.submitChange("operator", request);
        });
  }

  private List<String> fetchHosts(String name) {
    String region = testbed.fetchStatus().regions().getFirst().name();
    return testbed
        .<List<ComponentStatus>>callLeader(service -> service.listComponents(region))
        .stream()
        .filter(component -> component.name().equals(name))
        .findFirst()
        .orElseThrow()
        .nodes();
  }

  private void addComponent(ComponentSpec component) {
    components.put(component.name(), component);
  }

  private Network createNetwork() {
    List<SubstationSpec> substations =
        new ArrayList<>(List.of(new SubstationSpec("s0", "monitor", "north")));
    for (int index = 1; index <= 2; index++) {
      substations.add(new SubstationSpec("s" + index, "relay-" + index, "south"));
    }
    return new Network(NetworkGenerator.TIMING, substations, List.copyOf(components.values()));
  }
}

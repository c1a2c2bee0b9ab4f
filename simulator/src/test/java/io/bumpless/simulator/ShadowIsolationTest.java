package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.ShadowReport;
import io.bumpless.model.Topology;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.simulator.DefectiveType.Defect;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shadow run costs the live network nothing, whatever the held change does. */
class ShadowIsolationTest {
  private static final String COMPONENT = "r0-estimator";
  private static final Duration RUN_TIME = Duration.ofSeconds(8);
  private static final int STATE_BYTES = 1 << 20;
  private static final Network GRID =
      new RegionalNetwork(2, 1, 0).createNetwork(probe -> new ComponentSpec(probe, 3, List.of()));

  @Test
  void reportsTheExceptionOfAFailingVersion() {
    ShadowReport report = holdDefectiveVersion(Defect.THROW);

    ShadowReport.Steps steps = report.components().getFirst();
    assertThat(steps.failureCount()).isPositive().isLessThan(steps.stepCount());
    assertThat(steps.lastFailure()).contains("injected defect");
  }

  @Test
  void errorOfTheJvmStopsOnlyTheRun() {
    assertThat(holdDefectiveVersion(Defect.CRASH).stopReason()).contains("OutOfMemoryError");
  }

  @Test
  void errorOfTheJvmInTheRehearsalRollsTheChangeBack() {
    Testbed testbed = createTestbed(1);
    DefectiveArtifact.uploadJar(testbed);
    Network initial = createDefectiveNetwork(1, Defect.NONE, 0);
    testbed.operator.applyNetwork(initial);

    holdChange(testbed, initial, createDefectiveNetwork(2, Defect.CRASH, 0));

    assertThat(fetchChange(testbed, "held").state()).isEqualTo(ChangeState.ROLLED_BACK);
    checkLiveNetwork(testbed);
  }

  @Test
  void releasesMemoryThatALaterChangeNeeds() {
    Topology topology = SimulatedCluster.createTopology(3, 3, 3, 0);
    Testbed testbed =
        new Testbed(
            new Simulation(1),
            new Topology(
                topology.nodes().stream()
                    .map(
                        node ->
                            new Topology.Node(
                                node.name(), node.role(), node.zone(), 4L * STATE_BYTES))
                    .toList(),
                List.of()));
    Network initial =
        editComponent(
            editComponent(GRID, COMPONENT, setParameter("state_bytes", STATE_BYTES)),
            "r1-estimator",
            setParameter("state_bytes", STATE_BYTES));
    testbed.operator.applyNetwork(initial);
    holdChange(
        testbed, initial, editComponent(initial, COMPONENT, setParameter("writes_per_tick", 1)));
    assertThat(fetchRuns(testbed).getFirst().report().stopReason()).isEmpty();

    // Each worker has room for three states, and a migrating one counts twice.
    ChangeRequest migration =
        new ChangeRequest(
                "migration",
                editComponent(initial, "r1-estimator", setParameter("state_format", 1)),
                null,
                true,
                "")
            .withBase(initial);
    testbed.callLeader(service -> service.submitChange("operator", migration));
    testbed.simulation.runFor(RUN_TIME);

    assertThat(fetchChange(testbed, "migration").state()).isEqualTo(ChangeState.HELD);
    assertThat(fetchRuns(testbed).getFirst().report().stopReason()).contains("no worker has");
    testbed.callLeader(service -> service.cancelChange("operator", "migration"));
    testbed.simulation.runFor(RUN_TIME);
    assertThat(fetchRuns(testbed).getFirst().report().stopReason()).isEmpty();
  }

  /** Outputs do not depend on the state format, so any differing command is the run's own error. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void reproducesTheCommandsOfARandomNetwork(long seed) {
    Testbed testbed = createTestbed(seed);
    testbed.operator.submitChange(
        new NetworkGenerator(
            testbed.simulation.splitRandom(), testbed.getNames(NodeRole.WORKER), 2),
        false);
    testbed.operator.awaitActivation();
    Network initial = testbed.operator.getActivations().getLast().network();
    Network migrated = initial;
    for (int index = 0; index < initial.components().size(); index += 2) {
      migrated =
          editComponent(
              migrated, initial.components().get(index).name(), setParameter("state_format", 9));
    }

    holdChange(testbed, initial, migrated);

    assertThat(fetchRuns(testbed))
        .map(ChangeStatus.ShadowRun::report)
        .anyMatch(report -> report.commandCount() > 0)
        .allSatisfy(
            report -> {
              assertThat(report.tickCount()).isGreaterThan(100);
              assertThat(report.differingCommandCounts()).isEmpty();
            });
    checkLiveNetwork(testbed);
  }

  private static ShadowReport holdDefectiveVersion(Defect defect) {
    Testbed testbed = createTestbed(1);
    DefectiveArtifact.uploadJar(testbed);
    Network initial = createDefectiveNetwork(1, Defect.NONE, 0);
    testbed.operator.applyNetwork(initial);
    long defectTick = testbed.getCurrentTick() + 100;
    holdChange(testbed, initial, createDefectiveNetwork(2, defect, defectTick));
    ShadowReport report = fetchRuns(testbed).getFirst().report();
    checkLiveNetwork(testbed);
    return report;
  }

  private static Network createDefectiveNetwork(int version, Defect defect, long defectTick) {
    return editComponent(
        GRID,
        COMPONENT,
        probe -> DefectiveArtifact.createDefinition(probe, version, defect, defectTick));
  }

  private static ChangeStatus fetchChange(Testbed testbed, String id) {
    return testbed.callLeader(service -> service.awaitChange(id, null, 0));
  }

  private static Testbed createTestbed(long seed) {
    return new Testbed(new Simulation(seed), SimulatedCluster.createTopology(3, 4, 3, 0));
  }

  private static void holdChange(Testbed testbed, Network base, Network network) {
    ChangeRequest request = new ChangeRequest("held", network, null, true, "").withBase(base);
    testbed.callLeader(service -> service.submitChange("operator", request));
    testbed.simulation.runFor(RUN_TIME);
  }

  private static List<ChangeStatus.ShadowRun> fetchRuns(Testbed testbed) {
    return fetchChange(testbed, "held").shadowRuns();
  }

  private static void checkLiveNetwork(Testbed testbed) {
    assertThat(testbed.isHealthy()).isTrue();
    testbed.checkHistory();
    testbed.checkDeadlines(_ -> true);
  }

  private static UnaryOperator<ComponentDefinition> setParameter(String key, long value) {
    return old -> {
      SortedMap<String, String> params = new TreeMap<>(old.params());
      params.put(key, Long.toString(value));
      return old.withParams(params);
    };
  }

  private static Network editComponent(
      Network network, String name, UnaryOperator<ComponentDefinition> edit) {
    return network.withComponents(
        network.components().stream()
            .map(
                spec ->
                    spec.name().equals(name)
                        ? new ComponentSpec(
                            edit.apply(spec.definition()), spec.replicas(), spec.nodes())
                        : spec)
            .toList());
  }
}

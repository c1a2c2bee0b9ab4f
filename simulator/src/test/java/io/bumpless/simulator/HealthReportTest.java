package io.bumpless.simulator;

import static io.bumpless.simulator.Probes.createNetwork;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every node is up, but a region gets no useful command. The status must give the cause. */
class HealthReportTest {
  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;

  @BeforeEach
  void startHealthyRegion() {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(createNetwork(Probes.createDefectiveRelay(1, Defect.NONE, 0)));
    fixture.runSeconds(4);
    assertThat(fetchRegion().health()).isEqualTo(ClusterStatus.Health.HEALTHY);
  }

  @Test
  void everyStepFails() {
    fixture.applyNetwork(
        createNetwork(Probes.createDefectiveRelay(2, Defect.THROW, testbed.getCurrentTick() + 40)));
    fixture.runSeconds(8);

    assertUnhealthy(Problem.Kind.STEPS_FAILING, "a-relay", "injected defect");
    assertThat(
            testbed
                .callLeader(service -> service.listSubstations("a-group"))
                .getFirst()
                .recentMissedCount())
        .isGreaterThan(100);
  }

  @Test
  void everyCommandIsLate() {
    fixture
        .simulation
        .getNetwork()
        .setLinkDelaysNs((sender, receiver) -> isCommandLink(sender, receiver) ? 150_000_000 : 0);
    fixture.runSeconds(6);

    assertUnhealthy(Problem.Kind.COMMANDS_STOPPED, "a-group");
  }

  @Test
  void recentMissesSurviveTheRestartOfTwoGatewaysAndEndAfterAMinute() {
    List<String> workers = testbed.getNames(NodeRole.WORKER);
    workers.forEach(worker -> fixture.simulation.getNode(worker).setPaused(true));
    fixture.runSeconds(1);
    workers.forEach(worker -> fixture.simulation.getNode(worker).setPaused(false));
    for (String gateway : List.of("gateway-0", "gateway-1")) {
      fixture.runSeconds(5);
      fixture.restartProcesses(List.of(gateway));
    }
    fixture.runSeconds(5);
    long missedCount =
        testbed.feed.getResults().values().stream().filter(SubstationFeed::isMissed).count();

    assertThat(fetchRegion().recentMissedCount()).isPositive().isEqualTo(missedCount);
    assertThat(
            testbed
                .callLeader(service -> service.listSubstations("a-group"))
                .getFirst()
                .recentMissedCount())
        .isEqualTo(missedCount);
    fixture.runSeconds(50);
    assertThat(fetchRegion().recentMissedCount()).isZero();
  }

  @Test
  void noCommandArrives() {
    fixture
        .simulation
        .getNetwork()
        .addFilter((sender, receiver, _) -> !isCommandLink(sender, receiver));
    fixture.runSeconds(6);

    assertThat(fetchRegion().latencyUs()).isGreaterThan(NetworkGenerator.TIMING.deadlineUs());
    assertUnhealthy(Problem.Kind.COMMANDS_STOPPED, "a-group");
  }

  @Test
  void everyGatewayDiskHangsAndNoClientReportsIt() {
    fixture
        .simulation
        .getNetwork()
        .addFilter((_, _, message) -> !(message instanceof SubstationRequest.ReportLate));
    testbed
        .getNames(NodeRole.GATEWAY)
        .forEach(name -> fixture.simulation.getNode(name).setMaxTaskNs(600_000_000_000L));
    fixture.runSeconds(6);

    assertUnhealthy(Problem.Kind.COMMANDS_STOPPED, "a-group", "sealed no tick", "clocks");
  }

  @Test
  void everySubstationIsSilent() {
    testbed.feed.setSubstations(List.of());
    fixture.runSeconds(6);

    assertUnhealthy(Problem.Kind.SUBSTATION_SILENT, "no input of a ");
  }

  private void assertUnhealthy(Problem.Kind expectedKind, String... expectedTexts) {
    assertThat(fetchRegion().health()).isNotEqualTo(ClusterStatus.Health.HEALTHY);
    assertThat(testbed.fetchStatus().problems())
        .filteredOn(problem -> problem.kind() == expectedKind)
        .singleElement()
        .satisfies(problem -> assertThat(problem.description()).contains(expectedTexts));
  }

  private ClusterStatus.Region fetchRegion() {
    return testbed.fetchStatus().regions().getFirst();
  }

  private static boolean isCommandLink(String sender, String receiver) {
    return sender.startsWith("worker") && receiver.startsWith("gateway");
  }
}

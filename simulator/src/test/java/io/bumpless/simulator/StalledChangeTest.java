package io.bumpless.simulator;

import static io.bumpless.simulator.Probes.createNetwork;
import static io.bumpless.simulator.Probes.createProbe;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change that cannot finish harms nothing that runs. */
class StalledChangeTest {

  @ParameterizedTest
  @ValueSource(strings = {"gateway-0", "gateway-1", "gateway-2"})
  void changeActivatesWhileNoManagerReachesOneGateway(String gateway) {
    FaultFixture fixture = new FaultFixture(1, 3);
    fixture.applyNetwork(createNetwork(createProbe("a-relay", 1, "a")));
    Runnable heal =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, _) ->
                    !(sender.startsWith("manager") && receiver.equals(gateway))
                        && !(sender.equals(gateway) && receiver.startsWith("manager")));
    fixture.runSeconds(2);

    fixture.applyNetwork(createNetwork(createProbe("a-relay", 2, "a")));
    fixture.runSeconds(3);

    heal.run();
    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
    fixture.testbed.checkDeadlines(_ -> true);
  }

  @Test
  void aMoveToWorkersThatReachNoGatewayIsRolledBack() {
    FaultFixture fixture = new FaultFixture(1, 6);
    Testbed testbed = fixture.testbed;
    testbed.operator.applyNetwork(createNetwork(createProbe("a-relay", 1, "a", 0, 1, 2)));
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, _) ->
                !(sender + receiver).matches("gateway-.worker-[345]|worker-[345]gateway-."));
    fixture.runSeconds(5);
    ChangeRequest move =
        new ChangeRequest(
            "move", createNetwork(createProbe("a-relay", 1, "a", 3, 4, 5)), null, false, "");

    assertThat(testbed.awaitChange(service -> service.submitChange("operator", move)).state())
        .isEqualTo(ChangeState.ROLLED_BACK);
    fixture.runSeconds(3);
    testbed.checkHistory();
    testbed.checkDeadlines(_ -> true);
  }

  @Test
  void aHostThatARepairAddsRehearsesThePendingVersion() {
    FaultFixture fixture = new FaultFixture(1, 3);
    ComponentDefinition relay = Probes.createRelay("a", "1", 200, Map.of()).definition();
    ComponentDefinition hanging =
        Probes.createRelay("a", "2", 200, Map.of("fault", "hang")).definition();
    List<String> hosts = List.of("worker-0");
    fixture.testbed.operator.applyNetwork(createNetwork(new ComponentSpec(relay, 1, hosts)));
    fixture.waitForCutAfter(0);
    fixture.simulation.getNode("worker-0").crash();

    ChangeRequest upgrade =
        new ChangeRequest(
            "upgrade", createNetwork(new ComponentSpec(hanging, 1, hosts)), null, false, "");
    ChangeStatus status =
        fixture.testbed.awaitChange(service -> service.submitChange("operator", upgrade));

    assertThat(status.state()).isEqualTo(ChangeState.ROLLED_BACK);
    assertThat(status.reason()).contains("execution budget exhausted");
  }

  @Test
  void aCommittedChangeStopsNoCutOfAnotherRegion() {
    FaultFixture fixture =
        new FaultFixture(
            1, SimulatedCluster.createTopology(6, 3, 3, 0), SimulatedCluster.MANAGER_SETTINGS);
    Testbed testbed = fixture.testbed;
    ComponentSpec other = createProbe("b-relay", 1, "b");
    testbed.operator.applyNetwork(createNetwork(createProbe("a-relay", 1, "a"), other));
    fixture.runSeconds(5);
    Set<String> decidingGateways = new TreeSet<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (message instanceof GatewayCommand.Activate) {
                decidingGateways.add(receiver);
              }
              return true;
            });
    ChangeRequest upgrade =
        new ChangeRequest(
            "upgrade", createNetwork(createProbe("a-relay", 2, "a"), other), null, false, "");
    testbed.callLeader(service -> service.submitChange("operator", upgrade));
    assertThat(
            fixture.simulation.runUntil(() -> decidingGateways.size() == 3, Duration.ofSeconds(20)))
        .isTrue();
    decidingGateways.stream().limit(2).forEach(name -> fixture.simulation.getNode(name).crash());
    fixture.runSeconds(5);

    fixture.waitForCutAfter(testbed.getCurrentTick());
    assertThat(testbed.callLeader(service -> service.submitChange("operator", upgrade)).state())
        .isEqualTo(ChangeState.COMMITTED);
  }
}

package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code safe-to-stop} refuses a gateway on which cycles or history depend. */
class GatewayStopTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheGatewayThatMasksASlowDiskOrBrokenLink(boolean isLinkBroken) {
    FaultFixture fixture = new FaultFixture(1, 3);
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    List<String> linkEnds = isLinkBroken ? List.of("gateway-0", "gateway-1") : List.of();
    Runnable heal =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, _) ->
                    !linkEnds.contains(sender) || !linkEnds.contains(receiver));
    fixture.simulation.getNode("gateway-0").setMaxTaskNs(isLinkBroken ? 1_000_000 : 600_000_000);
    fixture.runSeconds(10);

    assertThat(listRefusals(fixture, "gateway-2"))
        .singleElement()
        .asString()
        .contains("the votes of");
    if (isLinkBroken) {
      assertThat(linkEnds).anyMatch(gateway -> listRefusals(fixture, gateway).isEmpty());
    }

    heal.run();
    fixture.simulation.getNode("gateway-0").setMaxTaskNs(1_000_000);
    fixture.runSeconds(3);
    assertThat(listRefusals(fixture, "gateway-2")).isEmpty();
  }

  @Test
  void refusesWhileAPeerCopiesTheHistoryOfARemovedGroup() {
    FaultFixture fixture =
        new FaultFixture(
            1, SimulatedCluster.createTopology(6, 3, 3, 0), SimulatedCluster.MANAGER_SETTINGS);
    Set<String> idleGateways = new TreeSet<>();
    fixture.applyNetwork(
        Probes.createNetwork(
            Probes.createProbe("a-relay", 1, "a"), Probes.createProbe("b-relay", 1, "b")));
    fixture.runSeconds(2);
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.runSeconds(8);
    Runnable heal =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (sender, _, message) -> {
                  if (message instanceof GatewayReport.Status status && status.groups().isEmpty()) {
                    idleGateways.add(sender);
                  }
                  return !(message instanceof ResultPeerMessage.FetchedHistory);
                });
    fixture.runSeconds(1);
    List<String> members = List.copyOf(idleGateways);
    assertThat(members).hasSize(3);
    SimulatedNode wiped = fixture.simulation.getNode(members.getFirst());
    wiped.crash();
    wiped.setStorage(new MemoryStorage());
    wiped.start();
    fixture.runSeconds(2);

    assertThat(listRefusals(fixture, members.getLast()))
        .singleElement()
        .asString()
        .contains("left to copy");
    assertThat(fixture.testbed.fetchStatus().problems())
        .anyMatch(problem -> problem.subjects().contains(wiped.getName()));

    heal.run();
    fixture.testbed.waitUntil(
        () -> listRefusals(fixture, members.getLast()).isEmpty(),
        () -> "the history is not copied");
  }

  private static List<String> listRefusals(FaultFixture fixture, String gateway) {
    return fixture.testbed.callLeader(service -> service.checkSafeToStop(gateway)).reasons();
  }
}

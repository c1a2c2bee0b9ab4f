package io.bumpless.gateway.delivery;

import static io.bumpless.gateway.delivery.DeliveryFixture.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.Command;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.CycleStatus;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.protocol.GatewayAssignment.GroupLocation;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSessionTest {
  private final DeliveryFixture fixture = new DeliveryFixture(1);

  @Test
  void inputThatIsRepeatedAfterItsResultStartsNoSecondCycle() {
    fixture.runForSeconds(1);
    List<CycleResult> results = fixture.drainResults();
    int resultCount = results.size();
    long tick = results.getLast().tick();

    fixture.executeOnClient(
        client -> client.sendInput(new SensorInput("a", tick, new byte[] {(byte) tick})));
    fixture.runForSeconds(5);

    assertThat(results).hasSize(resultCount);
  }

  @Test
  void removedSubstationReceivesItsCommandsInFlight() {
    fixture.runForSeconds(1);
    fixture.simulation.runFor(Duration.ofMillis(10));
    var removal = new SubstationReply.Locations(Long.MAX_VALUE, List.of(), List.of("a"));

    fixture.executeOnClient(client -> client.handleMessage("gateway-0", removal));

    assertThat(fixture.drainResults())
        .extracting(CycleResult::status)
        .containsOnly(CycleStatus.ON_TIME);
  }

  @Test
  void groupCountsLateReportsOnlyForItsOwnSubstations() {
    fixture.runForSeconds(1);
    Delivery delivery = fixture.deliveries.get("gateway-0");
    var bindings =
        List.of(
            new SubstationRequest.Binding(0, GROUP_ID, "a"),
            new SubstationRequest.Binding(1, GROUP_ID, "foreign"));

    fixture
        .simulation
        .getNode("gateway-0")
        .execute(
            () -> {
              delivery.handleRequest("client", new SubstationRequest.Attach(9, 1, bindings));
              delivery.handleRequest(
                  "client", new SubstationRequest.ReportLate(9, new int[] {0, 1, 1}));
            });
    fixture.runForSeconds(3);

    assertThat(delivery.getStatistics(GROUP_ID).lateCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void locatesASubstationAfterTheClusterHasRestartedWithLowerVersions(boolean hasRemovedGateways) {
    DeliveryFixture restarted = new DeliveryFixture(1);
    restarted.version = 50;
    restarted.addRevision(DeliveryFixture.TIMING, Map.of("a", 0, "b", 1));
    restarted.fedSubstations.add("c");
    restarted.runForSeconds(2);
    if (hasRemovedGateways) {
      var group =
          new GroupLocation(6, List.of("removed-0", "removed-1", "removed-2"), List.of("c"));
      var locations = new SubstationReply.Locations(60, List.of(group), List.of());
      restarted.executeOnClient(client -> client.handleMessage("gateway-0", locations));
      restarted.runForSeconds(1);
    }

    restarted.version = 20;
    for (String gateway : DeliveryFixture.GATEWAYS) {
      restarted.simulation.getNode(gateway).crash();
      restarted.simulation.getNode(gateway).start();
    }
    restarted.runForSeconds(2);
    restarted.addRevision(DeliveryFixture.TIMING, Map.of("a", 0, "b", 1, "c", 2));
    restarted.runForSeconds(3);

    assertThat(restarted.executedCommands).extracting(Command::substation).contains("c");
  }

  @Test
  void keepsItsLocationsWhileGatewaysRestartOneAfterAnother() {
    List<SubstationRequest.Locate> requests = new ArrayList<>();
    fixture.runForSeconds(3);
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof SubstationRequest.Locate locate) {
                requests.add(locate);
              }
              return true;
            });

    for (String gateway : DeliveryFixture.GATEWAYS) {
      fixture.simulation.getNode(gateway).crash();
      fixture.simulation.getNode(gateway).start();
      fixture.runForSeconds(3);
    }
    assertThat(requests).isEmpty();
  }
}

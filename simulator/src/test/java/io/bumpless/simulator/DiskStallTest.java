package io.bumpless.simulator;

import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cycle waits for the fsyncs of a majority of its gateways, and for no other disk. */
class DiskStallTest {
  private static final Duration STALL_DURATION = Duration.ofMillis(500);

  @ParameterizedTest
  @ValueSource(strings = {"gateway-0", "gateway-1", "gateway-2"})
  void staysOnTimeWhileTheDisksOfOneGatewayAndAllWorkersStall(String gateway) {
    checkDeadlinesDuringStall(gateway, "worker-0", "worker-1", "worker-2");
  }

  @Test
  @ExpectedToFail(
      value = "Bug 16: a stall of a disk that a group's gateways share delays every seal",
      withExceptions = AssertionError.class)
  void staysOnTimeWhileADiskThatAllGatewaysShareStalls() {
    checkDeadlinesDuringStall("gateway-0", "gateway-1", "gateway-2");
  }

  private static void checkDeadlinesDuringStall(String... nodeNames) {
    FaultFixture fixture = new FaultFixture(1, 3);
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 3, "a")));
    fixture.runSeconds(2);
    long firstTick = fixture.testbed.getCurrentTick();
    List<SimulatedNode> nodes = Stream.of(nodeNames).map(fixture.simulation::getNode).toList();

    nodes.forEach(node -> node.setMaxTaskNs(STALL_DURATION.toNanos()));
    fixture.simulation.runFor(STALL_DURATION);
    nodes.forEach(node -> node.setMaxTaskNs(1_000_000));
    fixture.runSeconds(2);

    fixture.testbed.checkDeadlines(result -> result.tick() >= firstTick);
  }
}

package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Topology;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The gateways 0, 1 and 2 are 0, 2 and 9 ms away from worker-0. */
class GatewaySelectionTest {
  private static final long TICK_COUNT = 200;

  private final LatencyRun run =
      new LatencyRun(
          1,
          new Topology(
              SimulatedCluster.createTopology(3, 3, 3, 0).nodes(),
              List.of(
                  new Topology.Link("zone-0", "zone-1", 2_000),
                  new Topology.Link("zone-0", "zone-2", 9_000),
                  new Topology.Link("zone-1", "zone-2", 9_000))),
          Probes.createNetwork(Probes.createRelay("a", "1", 200, Map.of())),
          new LatencyRun.CpuCosts(1, 0));
  private final Simulation simulation = run.testbed.simulation;

  @Test
  void workerTakesSealedInputsFromItsTwoNearestGateways() {
    assertNearestGatewaysAreSelected();
  }

  @Test
  void workerReplacesADeadGatewayAndReturnsToIt() {
    simulation.getNode("gateway-0").crash();
    simulation.runFor(Duration.ofMillis(500));
    assertThat(countBatches().get("gateway-2")).isGreaterThanOrEqualTo(TICK_COUNT);

    simulation.getNode("gateway-0").start();
    simulation.runFor(Duration.ofSeconds(20));

    assertNearestGatewaysAreSelected();
    run.testbed.checkDeadlines(_ -> true);
  }

  private void assertNearestGatewaysAreSelected() {
    Map<String, Long> counts = countBatches();
    assertThat(counts.get("gateway-0")).isGreaterThanOrEqualTo(TICK_COUNT);
    assertThat(counts.get("gateway-1")).isGreaterThanOrEqualTo(TICK_COUNT);
    assertThat(counts.getOrDefault("gateway-2", 0L)).isLessThan(TICK_COUNT / 10);
  }

  /** Returns the batches to worker-0 by sender, in at least {@link #TICK_COUNT} ticks. */
  private Map<String, Long> countBatches() {
    Map<String, Long> counts = new TreeMap<>();
    Runnable stopCounting =
        simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, message) -> {
                  if (message instanceof StreamMessage.Entries && receiver.equals("worker-0")) {
                    counts.merge(sender, 1L, Long::sum);
                  }
                  return true;
                });
    simulation.runFor(Duration.ofMillis(50 * (TICK_COUNT + 1)));
    stopCounting.run();
    return counts;
  }
}

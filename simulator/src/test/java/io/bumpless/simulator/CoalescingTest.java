package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.protocol.StreamMessage;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three workers each run 40 regions of one step, which fills a slice. */
class CoalescingTest {
  private static final int REGION_COUNT = 40;

  @Test
  void busyWorkerSendsEachGatewayOneBatchPerInterval() {
    ComponentSpec[] relays =
        IntStream.range(0, REGION_COUNT)
            .mapToObj(index -> Probes.createRelay("s" + index, "1", 200, Map.of()))
            .toArray(ComponentSpec[]::new);
    LatencyRun run =
        new LatencyRun(
            1,
            SimulatedCluster.createTopology(3, 3, 3, 0),
            Probes.createNetwork(relays),
            new LatencyRun.CpuCosts(1, 0));
    long[] batchCount = {0};
    run.testbed
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              if (message instanceof StreamMessage.Entries
                  && sender.equals("worker-0")
                  && receiver.equals("gateway-0")) {
                batchCount[0]++;
              }
              return true;
            });

    run.testbed.simulation.runFor(Duration.ofSeconds(1));

    // Each of 20 ticks takes 10 ms. The first and the last batch are not delayed.
    assertThat(batchCount[0]).isBetween(20L, 20L * (10 / 2 + 2));
    assertThat(run.measureCycles(Disturbance.NONE, Duration.ofSeconds(1)).missedCount()).isZero();
  }
}

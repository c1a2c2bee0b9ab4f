package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Three stages on nine workers, whose three pipelines are in sites that are 5 ms apart. */
class StalledWorkersTest {
  private static final long STALL_NS = 150_000_000;

  @Test
  void stallsOfDifferentStagesInTwoPipelinesCostNoCycle() {
    LatencyRun run =
        new LatencyRun(
            1,
            SimulatedCluster.createTopology(3, 9, 3, 5_000),
            Probes.createNetwork(
                Probes.createProbe("filter", 1, "a", 0, 1, 2),
                Probes.createProbe("estimator", 1, "filter", 3, 4, 5),
                Probes.createProbe("a-relay", 1, "estimator", 6, 7, 8)),
            new LatencyRun.CpuCosts(1, 0));
    Simulation simulation = run.testbed.simulation;
    simulation.schedule(
        Duration.ofSeconds(1).toNanos(),
        () -> {
          simulation.getNode("worker-0").stallProcess(STALL_NS);
          simulation.getNode("worker-4").stallProcess(STALL_NS);
        });

    LatencyRun.Result result = run.measureCycles(Disturbance.NONE, Duration.ofSeconds(2));

    assertThat(result.missedCount()).isZero();
    assertThat(result.getQuantileUs(1)).isGreaterThan(result.getQuantileUs(0.5) + 5_000);
  }
}

package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Failure detection in a cluster so large that a worker is polled only in every third round. */
class HeartbeatTest {
  private static final int WORKER_COUNT = 130;
  private static final String WORKER = "worker-7";

  private final FaultFixture fixture = new FaultFixture(1, WORKER_COUNT);
  private final SimulatedNetwork network = fixture.simulation.getNetwork();

  @BeforeEach
  void startNetwork() {
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a", 0, 1, 2)));
    fixture.runSeconds(2);
  }

  @Test
  void workersStayUpWithAThirdOfThePolls() {
    AtomicInteger pollCount = new AtomicInteger();
    network.addFilter(
        (_, _, message) -> {
          pollCount.addAndGet(message instanceof WorkerCommand.Poll ? 1 : 0);
          return true;
        });
    long startNs = fixture.simulation.getNowNs();

    assertNoNodeIsDownFor(Duration.ofSeconds(3));

    long roundCount = (fixture.simulation.getNowNs() - startNs) / WorkerCommand.Poll.INTERVAL_NS;
    assertThat(pollCount.longValue()).isLessThanOrEqualTo((roundCount + 3) * WORKER_COUNT / 3);
  }

  @Test
  void lostHeartbeatsDoNotMakeAWorkerDown() {
    AtomicInteger deltaCount = new AtomicInteger();
    network.addFilter(
        (sender, _, message) ->
            !sender.equals(WORKER)
                || !(message instanceof WorkerReport.StatusDelta)
                || deltaCount.incrementAndGet() % 4 != 0);

    assertNoNodeIsDownFor(Duration.ofSeconds(5));

    assertThat(deltaCount).hasValueGreaterThan(12);
  }

  @Test
  void crashedWorkerIsDownAfterTheFailureTimeout() {
    fixture.simulation.getNode(WORKER).crash();
    fixture.simulation.runFor(Duration.ofMillis(900));

    assertThat(listDownNodes()).containsExactly(WORKER);
  }

  @Test
  void workerThatReceivesNothingIsDownAfterItsHeartbeats() {
    network.addFilter((_, receiver, _) -> !receiver.equals(WORKER));
    fixture.simulation.runFor(Duration.ofMillis(900 + 2 * 200));

    assertThat(listDownNodes()).containsExactly(WORKER);
  }

  private void assertNoNodeIsDownFor(Duration duration) {
    long endNs = fixture.simulation.getNowNs() + duration.toNanos();
    while (fixture.simulation.getNowNs() < endNs) {
      fixture.simulation.runFor(Duration.ofMillis(50));
      assertThat(listDownNodes()).isEmpty();
    }
  }

  private List<String> listDownNodes() {
    return fixture.testbed.fetchStatus().nodes().stream()
        .filter(node -> !node.isUp())
        .map(ClusterStatus.Node::name)
        .toList();
  }
}

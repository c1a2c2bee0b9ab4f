package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.api.ClusterStatus;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica moves from worker-2 to worker-3 while gateway-2 lacks links to workers. */
class MoveWithIsolatedGatewayTest {
  private final FaultFixture fixture = new FaultFixture(1, 4);
  private final Testbed testbed = fixture.testbed;

  @BeforeEach
  void startRelay() {
    applyRelay(0, 1, 2);
    fixture.waitForCutAfter(0);
  }

  @Test
  void finishesIfTheGatewayReachesNoWorker() {
    moveWithoutLinksTo(node -> node.startsWith("worker"));

    assertThat(listHosts()).containsExactly("worker-0", "worker-1", "worker-3");
    assertThat(testbed.isHealthy()).isFalse();
    testbed.checkHistory();
    testbed.checkDeadlines(_ -> true);
  }

  @Test
  void keepsTheFormerHostIfTheGatewayReachesItButNotTheTarget() {
    moveWithoutLinksTo("worker-3"::equals);

    assertThat(listHosts()).containsExactly("worker-0", "worker-1", "worker-2", "worker-3");
  }

  private void moveWithoutLinksTo(Predicate<String> isDisconnected) {
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, _) ->
                !(sender.equals("gateway-2") && isDisconnected.test(receiver))
                    && !(receiver.equals("gateway-2") && isDisconnected.test(sender)));
    fixture.runSeconds(5);
    applyRelay(0, 1, 3);
    fixture.runSeconds(20);
  }

  private void applyRelay(int... workerIndexes) {
    testbed.operator.applyNetwork(
        Probes.createNetwork(Probes.createProbe("a-relay", 1, "a", workerIndexes)));
  }

  private List<String> listHosts() {
    return testbed.fetchStatus().nodes().stream()
        .filter(node -> node.name().startsWith("worker") && node.replicaCount() > 0)
        .map(ClusterStatus.Node::name)
        .toList();
  }
}

package io.bumpless.simulator;

import io.bumpless.manager.maintenance.Resolution;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IsolatedWorkersTest {
  @Test
  void thirdReplicaContinuesWhileTwoReachOnlyTheManagers() {
    FaultFixture fixture = new FaultFixture(1, 3);
    Testbed testbed = fixture.testbed;
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.runSeconds(1);
    Set<String> isolated = Set.of("worker-0", "worker-1");
    Runnable heal =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, _) ->
                    sender.equals(receiver)
                        || sender.startsWith("manager")
                        || receiver.startsWith("manager")
                        || !(isolated.contains(sender) || isolated.contains(receiver)));
    fixture.runSeconds(6);
    long resumedTick = testbed.getCurrentTick();
    fixture.runSeconds(5);
    heal.run();
    testbed.waitUntil(
        () -> fixture.simulation.getPathCount(Resolution.Kind.QUORUM_RESTORED) > 0,
        () -> "the quorum was not lowered and restored");

    new HistoryChecker(testbed.feed).checkHistory(fixture.activations);
    testbed.checkDeadlines(result -> result.tick() >= resumedTick);
  }
}

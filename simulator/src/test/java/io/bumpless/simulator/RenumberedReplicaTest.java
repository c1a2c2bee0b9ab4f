package io.bumpless.simulator;

import io.bumpless.model.Network;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.api.ChangeRequest;
import org.junit.jupiter.api.Test;

/** A second move gives a host of an unfinished move another replica index. */
class RenumberedReplicaTest {
  private final FaultFixture fixture = new FaultFixture(1, 7);

  @Test
  void twoHostsOfOnePipelineHaveOneVote() {
    fixture.testbed.operator.applyNetwork(createChain(0, 1, 2));
    fixture.waitForCutAfter(0);
    var network = fixture.simulation.getNetwork();
    // The first move cannot finish, so worker-0 and worker-3 both run in the pipeline of worker-6.
    network.addFilter(
        (sender, receiver, _) -> !(sender.equals("worker-2") && receiver.equals("gateway-2")));
    fixture.runSeconds(3);
    fixture.testbed.operator.applyNetwork(createChain(3, 1, 2));
    fixture.runSeconds(3);

    network.addFilter(
        (_, receiver, message) ->
            !(receiver.equals("worker-0") && message instanceof AssignmentMessage.Update));
    ChangeRequest request = new ChangeRequest("move", createChain(3, 0, 2), null, true, "");
    fixture.testbed.callLeader(service -> service.submitChange("operator", request));
    network.setLinkDelaysNs((sender, _) -> sender.matches("worker-[12]") ? 3_000_000 : 0);
    fixture.runSeconds(1);
    fixture.corruptInput("worker-6");
    fixture.runSeconds(1);

    fixture.testbed.checkHistory();
  }

  private static Network createChain(int... relayWorkerIndexes) {
    return Probes.createNetwork(
        Probes.createProbe("estimator", 1, "a", 4, 5, 6),
        Probes.createProbe("a-relay", 1, "estimator", relayWorkerIndexes));
  }
}

package io.bumpless.simulator;

import static io.bumpless.simulator.SavedStateFixture.COMPONENT;
import static io.bumpless.simulator.SavedStateFixture.createNetwork;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.StopVerdict;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore point survives the faults and the maintenance that a cut survives. */
class RestorePointDurabilityTest {
  private static final Network SUCCESSOR = createNetwork("successor", 1, 0, 8, 3);
  private final SavedStateFixture fixture = new SavedStateFixture(1, 4);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void savesARemovedComponentWhoseWorkersWereDownAtTheActivation(int replicaCount) {
    // Nothing reads the component, so no consumer asks for a replay.
    Network network =
        new Network(
            SUCCESSOR.timing(),
            SUCCESSOR.substations(),
            List.of(
                SUCCESSOR.components().getFirst(),
                createNetwork(COMPONENT, 1, 0, 8192, replicaCount).components().getFirst()));
    fixture.applyNetwork(network);
    fixture.waitForNextCut();
    List<SimulatedNode> workers = fixture.getNodes(NodeRole.WORKER);

    ChangeStatus removal =
        fixture.applyHeldNetwork(SUCCESSOR, () -> {}, () -> workers.forEach(SimulatedNode::crash));
    // Without a stored assignment, a worker learns of the removal before it loads any state.
    workers.forEach(worker -> worker.getStorage().delete("assignment"));
    workers.forEach(SimulatedNode::start);
    fixture.waitForNextCut();

    checkRestoration(removal, network);
  }

  @Test
  void recomputesItOnAReplicaThatSkippedTheActivation() {
    Network network = startNetwork(2);
    List<SimulatedNode> hosts = fixture.fetchHosts();

    ChangeStatus swap =
        fixture.applyHeldNetwork(
            createNetwork(COMPONENT, 2, 9, 8192, 2),
            () -> {},
            () -> {
              fixture.simulation.runFor(Duration.ofMillis(20));
              fixture.getNodes(NodeRole.MANAGER).forEach(SimulatedNode::crash);
              hosts.getLast().crash();
              runSeconds(3);
              hosts.getLast().start();
              runSeconds(5);
              reimageWorker(hosts.getFirst());
              fixture.getNodes(NodeRole.MANAGER).forEach(SimulatedNode::start);
            });
    fixture.waitForNextCut();

    checkRestoration(swap, network);
  }

  @Test
  void savesAComponentThatWasDrainedWhileItsRemovalWasHeld() {
    Network network = startNetwork(2);
    List<SimulatedNode> hosts = fixture.fetchHosts();

    ChangeStatus removal =
        fixture.applyHeldNetwork(
            SUCCESSOR,
            () -> {
              hosts.forEach(this::drainWorker);
              fixture.waitUntil(
                  () -> Collections.disjoint(hosts, fixture.fetchHosts()), "the replicas move");
            },
            () -> {});

    checkRestoration(removal, network);
  }

  @Test
  void copiesItOffDrainedWorkers() {
    Network network = startNetwork(2);
    List<SimulatedNode> hosts = fixture.fetchHosts();
    ChangeStatus removal = fixture.applyNetwork(createNetwork("successor", 1, 0, 8, 2));
    fixture.waitForNextCut();

    for (SimulatedNode host : hosts) {
      drainWorker(host);
      fixture.waitUntil(() -> checkSafeToStop(host).isSafe(), "the worker is safe to stop");
      host.crash();
    }

    checkRestoration(removal, network);
  }

  @Test
  void refusesToStopItsLastHolder() {
    Network network = startNetwork(2);
    List<SimulatedNode> hosts = fixture.fetchHosts();
    ChangeStatus removal = fixture.applyNetwork(SUCCESSOR);
    fixture.waitForNextCut();
    Runnable allowCopies =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (_, _, message) ->
                    !(message instanceof TransferMessage.OpenStored open
                        && SavedStateId.isReserved(open.selectors().getFirst().streamId())));

    reimageWorker(hosts.getFirst());
    runSeconds(8);

    assertThat(checkSafeToStop(hosts.getLast()).reasons())
        .containsExactly("the state of estimator before change change-2 is on no other worker");
    assertThat(fixture.fetchStatus().problems())
        .extracting(Problem::description)
        .containsExactly(
            hosts.getFirst().getName()
                + " has not stored the state of estimator before change change-2");
    allowCopies.run();
    fixture.waitUntil(
        () -> checkSafeToStop(hosts.getLast()).isSafe(), "the worker is safe to stop");
    reimageWorker(hosts.getLast());
    checkRestoration(removal, network);
  }

  private Network startNetwork(int replicaCount) {
    Network network = createNetwork(COMPONENT, 1, 0, 8192, replicaCount);
    fixture.applyNetwork(network);
    fixture.waitForNextCut();
    return network;
  }

  private void checkRestoration(ChangeStatus change, Network previous) {
    CompletableFuture<byte[]> snapshot = fixture.captureState(change.activationTick());
    fixture.expectState(fixture.restoreState(change, previous), COMPONENT, snapshot::join);
    fixture.checkHistory();
  }

  private StopVerdict checkSafeToStop(SimulatedNode worker) {
    return fixture.callLeader(service -> service.checkSafeToStop(worker.getName()));
  }

  private void drainWorker(SimulatedNode worker) {
    fixture.callLeader(service -> service.setDrained("operator", worker.getName(), true));
  }

  private static void reimageWorker(SimulatedNode worker) {
    worker.crash();
    worker.setStorage(new MemoryStorage());
    worker.start();
  }

  private void runSeconds(int secondCount) {
    fixture.simulation.runFor(Duration.ofSeconds(secondCount));
  }
}

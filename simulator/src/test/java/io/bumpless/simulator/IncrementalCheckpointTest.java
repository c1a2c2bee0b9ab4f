package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.snapshot.SnapshotPath;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A state of many blocks on three workers, whose snapshots are deltas. */
class IncrementalCheckpointTest {
  private static final long STATE_BYTES = 1 << 20;

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final List<String> workers = fixture.testbed.getNames(NodeRole.WORKER);

  @BeforeEach
  void startNetwork() {
    fixture.applyNetwork(
        Probes.createNetwork(
            Probes.createRelay(
                "a",
                "1",
                200,
                Map.of("state_bytes", Long.toString(STATE_BYTES), "writes_per_tick", "8"))));
    fixture.waitForCutAfter(0);
  }

  @Test
  void everyInputIsAppliedOnceThroughPowerLossesAtAnyPointOfAChain() {
    for (int count = 0; count < 8; count++) {
      fixture.simulation.runFor(Duration.ofMillis(3000 + 1370 * count));
      fixture.restartAllNodes();
    }
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
    fixture.runSeconds(2);

    assertThat(fixture.simulation.getPathCount(RecoveryPath.LOADED_FROM_CUT)).isGreaterThan(8);
    assertThat(fixture.simulation.getPathCount(SnapshotPath.DELTAS_COMPACTED)).isPositive();
    assertThat(fixture.simulation.getPathCount(RecoveryPath.DIVERGED)).isZero();
    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
  }

  @Test
  void compactionRepairsAFlippedBitThatNoStepReadsOrWrites() {
    String worker = workers.getFirst();
    fixture
        .simulation
        .getNode(worker)
        .execute(
            () ->
                fixture
                    .testbed
                    .cluster
                    .getWorker(worker)
                    .listIdleStates()
                    .getFirst()
                    .flipBit(Byte.SIZE * STATE_BYTES / 2));

    fixture.runSeconds(25);

    assertThat(fixture.simulation.getPathCount(SnapshotPath.CORRUPT_MEMORY_FOUND)).isEqualTo(1);
    assertThat(fixture.simulation.getPathCount(RecoveryPath.DIVERGED)).isEqualTo(1);
    assertThat(fixture.testbed.feed.getResults().values()).noneMatch(SubstationFeed::isMissed);
    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
  }

  @Test
  void workerWithAnEmptyDiskHoldsTheNextCuts() {
    fixture.replaceDisk(workers.getFirst());
    fixture.testbed.waitUntil(
        () -> fixture.testbed.isSafeToStop(workers.get(1)), () -> "the worker has not recovered");
    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());

    // That leaves only the disk of the first worker.
    fixture.replaceDisk(workers.get(1));
    fixture.simulation.getNode(workers.getLast()).crash();
    fixture.restartNodes(workers.subList(0, 2));

    fixture.waitForCutAfter(fixture.testbed.getCurrentTick());
    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
  }
}

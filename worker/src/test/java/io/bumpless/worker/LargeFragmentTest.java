package io.bumpless.worker;

import static io.bumpless.worker.ScriptedEdge.FIRST_TICK;
import static io.bumpless.worker.ScriptedEdge.GROUP;
import static io.bumpless.worker.ScriptedEdge.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.protocol.WorkerAssignment.FragmentPlan;
import io.bumpless.protocol.WorkerReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One fragment whose steps and snapshots take several slices. */
class LargeFragmentTest {
  private static final String WORKER = "a";
  private static final Epoch EPOCH = new Epoch(1, FIRST_TICK);
  private static final List<Integer> STREAM_IDS = IntStream.range(10, 160).boxed().toList();
  private static final long END_TICK = FIRST_TICK + ScriptedEdge.SNAPSHOT_INTERVAL_TICKS + 5;

  @Test
  void storesTheSameSnapshotsWhetherOrNotTheNextTickIsWaiting() {
    List<WorkerReport.Checkpoint> paced = runTicks(Duration.ofMillis(50)).checkpoints();
    List<WorkerReport.Checkpoint> backlogged = runTicks(Duration.ZERO).checkpoints();

    assertThat(paced).hasSize(1);
    assertThat(paced.getFirst().streamIds()).hasSameSizeAs(STREAM_IDS);
    assertThat(backlogged).usingRecursiveComparison().isEqualTo(paced);
  }

  @Test
  void reportsTheProgressOfSteadyReplicas() {
    ReplicaReport report = runTicks(Duration.ofMillis(50)).replicas();

    assertThat(report.laggingStreamIds()).isEmpty();
    assertThat(report.regions())
        .containsExactly(new ReplicaReport.Progress(GROUP, END_TICK, Long.MAX_VALUE));
  }

  private static WorkerReport.Status runTicks(Duration interval) {
    WorkerFixture fixture = new WorkerFixture();
    runOnEdge(fixture, () -> fixture.getEdge().sendAssignment(WORKER, createAssignment()));
    fixture.simulation.runFor(Duration.ofSeconds(1));
    for (long tick = FIRST_TICK; tick < END_TICK; tick++) {
      long inputTick = tick;
      runOnEdge(fixture, () -> fixture.getEdge().publishInput(inputTick, EPOCH));
      fixture.simulation.runFor(interval);
    }
    fixture.simulation.runFor(Duration.ofSeconds(3));
    return fixture.pollWorker(WORKER);
  }

  private static WorkerAssignment createAssignment() {
    var region =
        new WorkerAssignment.RegionPlan(
            GROUP,
            WorkerFixture.CHECKPOINTS,
            0,
            STREAM_IDS.stream().map(LargeFragmentTest::createPlan).toList(),
            List.of(new FragmentPlan(1, Long.MAX_VALUE, 0, STREAM_IDS)),
            List.of(),
            List.of());
    List<StreamRoute> routes =
        List.of(
            StreamRoute.createUnvoted(List.of(ScriptedEdge.NAME), List.of(INPUT, GROUP)),
            new StreamRoute(List.of(WORKER), List.of(0), 1, false, 0, STREAM_IDS));
    return new WorkerAssignment(
        WorkerFixture.TIMING, 1, List.of(EPOCH), List.of(region), routes, List.of());
  }

  private static ComponentPlan createPlan(int streamId) {
    var revisions = List.of(WorkerFixture.createRevision(streamId, 1, List.of(INPUT), Map.of()));
    return new ComponentPlan(
        streamId,
        List.of(WORKER),
        List.of(),
        null,
        false,
        revisions,
        0,
        null,
        List.of(),
        0,
        0,
        null);
  }

  private static void runOnEdge(WorkerFixture fixture, Runnable action) {
    fixture.simulation.getNode(ScriptedEdge.NAME).execute(action);
  }
}

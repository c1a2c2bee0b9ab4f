package io.bumpless.worker;

import static io.bumpless.worker.ScriptedEdge.DOWNSTREAM;
import static io.bumpless.worker.ScriptedEdge.FIRST_TICK;
import static io.bumpless.worker.ScriptedEdge.GROUP;
import static io.bumpless.worker.ScriptedEdge.INPUT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.protocol.WorkerAssignment.FragmentPlan;
import io.bumpless.protocol.WorkerAssignment.Preparation;
import io.bumpless.protocol.WorkerAssignment.Revision;
import io.bumpless.protocol.WorkerReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Epochs 2 and 3 each edit one producer of a common consumer, in one region on one worker. */
class ConcurrentPreparationTest {
  private static final List<String> HOSTS = List.of("a");
  private static final Epoch RUNNING = new Epoch(1, FIRST_TICK);
  private static final int LEFT = 10;
  private static final int RIGHT = 11;

  private final WorkerFixture fixture = new WorkerFixture();
  private long nextTick = FIRST_TICK;

  @Test
  void preparesBothEpochsAtOnce() {
    WorkerReport.Status status = prepareEpochs("none");

    assertThat(status.failures()).isEmpty();
    assertThat(getReadyIds(status, 2)).containsExactlyInAnyOrder(LEFT, DOWNSTREAM);
    assertThat(getReadyIds(status, 3)).containsExactlyInAnyOrder(RIGHT, DOWNSTREAM);
  }

  @Test
  void aDefectOfOneEpochDoesNotDelayTheOther() {
    WorkerReport.Status status = prepareEpochs("throw");

    assertThat(status.failures())
        .singleElement()
        .matches(failure -> failure.epoch() == 2 && failure.streamId() == LEFT);
    assertThat(getReadyIds(status, 2)).isEmpty();
    assertThat(getReadyIds(status, 3)).containsExactlyInAnyOrder(RIGHT, DOWNSTREAM);
  }

  private WorkerReport.Status prepareEpochs(String leftFault) {
    sendAssignment(List.of(), List.of());
    runTicks(10);
    sendAssignment(
        List.of(createRevision(LEFT, 2, leftFault, INPUT)),
        List.of(createRevision(RIGHT, 3, "none", INPUT)));
    runTicks(4);
    assertThat(fixture.getEdge().getOutputs(DOWNSTREAM)).hasSize(14);
    return fixture.pollWorker("a");
  }

  private static int[] getReadyIds(WorkerReport.Status status, long epoch) {
    return requireNonNull(status.findPreparation(epoch)).readyStreamIds();
  }

  private void sendAssignment(List<Revision> leftEdits, List<Revision> rightEdits) {
    List<ComponentPlan> components =
        List.of(
            createComponent(LEFT, leftEdits, INPUT),
            createComponent(RIGHT, rightEdits, INPUT),
            createComponent(DOWNSTREAM, List.of(), LEFT, RIGHT));
    List<Epoch> epochs = new ArrayList<>(List.of(RUNNING));
    List<FragmentPlan> fragments = new ArrayList<>();
    List<Preparation> preparations = new ArrayList<>();
    for (ComponentPlan component : components) {
      List<Integer> ids = List.of(component.streamId());
      long epoch = component.revisions().getLast().epoch();
      fragments.add(new FragmentPlan(epoch, Long.MAX_VALUE, 0, ids));
      if (epoch != RUNNING.number()) {
        epochs.add(new Epoch(epoch, Epoch.NOT_ACTIVATED));
        fragments.add(new FragmentPlan(RUNNING.number(), epoch, 0, ids));
        preparations.add(
            new Preparation(
                epoch,
                List.of(GROUP),
                List.of(component.streamId(), DOWNSTREAM),
                List.of(DOWNSTREAM),
                0));
      }
    }
    var region =
        new WorkerAssignment.RegionPlan(
            GROUP, WorkerFixture.CHECKPOINTS, 0, components, fragments, preparations, List.of());
    List<StreamRoute> routes =
        List.of(
            StreamRoute.createUnvoted(List.of(ScriptedEdge.NAME), List.of(INPUT, GROUP)),
            StreamRoute.createUnvoted(HOSTS, List.of(LEFT, RIGHT, DOWNSTREAM)));
    var assignment =
        new WorkerAssignment(
            WorkerFixture.TIMING, epochs.size(), epochs, List.of(region), routes, List.of());
    runOnEdge(() -> fixture.getEdge().sendAssignment("a", assignment));
  }

  private static ComponentPlan createComponent(
      int streamId, List<Revision> edits, Integer... inputIds) {
    List<Revision> revisions =
        Stream.concat(Stream.of(createRevision(streamId, 1, "none", inputIds)), edits.stream())
            .toList();
    return new ComponentPlan(
        streamId, HOSTS, List.of(), null, true, revisions, 0, null, List.of(), 0, 0, null);
  }

  private static Revision createRevision(
      int streamId, long epoch, String fault, Integer... inputIds) {
    return WorkerFixture.createRevision(streamId, epoch, List.of(inputIds), Map.of("fault", fault));
  }

  private void runTicks(int count) {
    for (int index = 0; index < count; index++) {
      long tick = nextTick++;
      runOnEdge(() -> fixture.getEdge().publishInput(tick, RUNNING));
    }
  }

  private void runOnEdge(Runnable action) {
    fixture.simulation.getNode(ScriptedEdge.NAME).execute(action);
    fixture.simulation.runFor(Duration.ofMillis(100));
  }
}

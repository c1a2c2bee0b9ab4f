package io.bumpless.worker;

import static io.bumpless.worker.ScriptedEdge.DOWNSTREAM;
import static io.bumpless.worker.ScriptedEdge.FIRST_TICK;
import static io.bumpless.worker.ScriptedEdge.GROUP;
import static io.bumpless.worker.ScriptedEdge.INPUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.protocol.WorkerAssignment.FragmentPlan;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A worker starts after a change that removed components, so its fragments run in pieces. */
class SplitFragmentTest {
  private static final List<String> HOSTS = List.of("a");
  private static final List<Epoch> EPOCHS =
      List.of(new Epoch(1, FIRST_TICK), new Epoch(2, FIRST_TICK + 5));
  private static final int TICK_COUNT = 60;
  private static final int FIRST_REMOVED = 10;
  private static final int SECOND_REMOVED = 11;
  private static final int PRODUCER = 12;
  private static final int DELAYED_PRODUCER = 13;
  private static final int INDEPENDENT = 14;

  private final WorkerFixture fixture = new WorkerFixture();
  private final List<ComponentPlan> components = new ArrayList<>();

  @Test
  void replaysTwoComponentsAroundALivePieceThatReadsOneAndFeedsTheOther() {
    addComponent(FIRST_REMOVED, true, List.of(INPUT), List.of());
    addComponent(PRODUCER, true, List.of(INPUT), List.of(INPUT));
    addComponent(DOWNSTREAM, true, List.of(FIRST_REMOVED), List.of(INPUT));
    addComponent(SECOND_REMOVED, true, List.of(PRODUCER), List.of());
    startRegion(
        new FragmentPlan(1, 2, 0, List.of(FIRST_REMOVED, PRODUCER, DOWNSTREAM, SECOND_REMOVED)),
        new FragmentPlan(2, Long.MAX_VALUE, 0, List.of(PRODUCER, DOWNSTREAM)));

    // It arrives before the worker's first timeout check, which would request only FIRST_REMOVED.
    requestReplay(FIRST_REMOVED, SECOND_REMOVED);

    assertAllTicksAreComputed();
  }

  @Test
  void replaysAWaitingProducerWhoseLogHasExpiredWithAnotherReplica() {
    addComponent(FIRST_REMOVED, false, List.of(INPUT), List.of());
    addComponent(DELAYED_PRODUCER, true, List.of(FIRST_REMOVED), List.of(INPUT));
    addComponent(INDEPENDENT, false, List.of(INPUT), List.of(INPUT));
    addComponent(PRODUCER, false, List.of(INPUT), List.of(INPUT));
    addComponent(SECOND_REMOVED, false, List.of(INPUT), List.of());
    addComponent(DOWNSTREAM, true, List.of(PRODUCER, DELAYED_PRODUCER), List.of(PRODUCER));

    startRegion(
        new FragmentPlan(1, 2, 1, List.of(FIRST_REMOVED, DELAYED_PRODUCER)),
        new FragmentPlan(1, 2, 0, List.of(INDEPENDENT, PRODUCER, SECOND_REMOVED, DOWNSTREAM)),
        new FragmentPlan(2, Long.MAX_VALUE, 0, List.of(INDEPENDENT)),
        new FragmentPlan(2, Long.MAX_VALUE, 0, List.of(DELAYED_PRODUCER)),
        new FragmentPlan(2, Long.MAX_VALUE, 0, List.of(PRODUCER, DOWNSTREAM)));

    assertAllTicksAreComputed();
  }

  /** Epoch 2 removes the component if {@code newInputIds} is empty. */
  private void addComponent(
      int streamId, boolean isExported, List<Integer> oldInputIds, List<Integer> newInputIds) {
    List<Revision> revisions =
        List.of(
            WorkerFixture.createRevision(streamId, 1, oldInputIds, Map.of()),
            WorkerFixture.createRevision(streamId, 2, newInputIds, Map.of()));
    components.add(
        new ComponentPlan(
            streamId,
            HOSTS,
            List.of(),
            null,
            isExported,
            revisions,
            0,
            null,
            List.of(),
            0,
            0,
            null));
  }

  private void startRegion(FragmentPlan... fragments) {
    var region =
        new WorkerAssignment.RegionPlan(
            GROUP,
            WorkerFixture.CHECKPOINTS,
            0,
            components,
            List.of(fragments),
            List.of(),
            List.of());
    List<Integer> streamIds = components.stream().map(ComponentPlan::streamId).toList();
    List<StreamRoute> routes =
        List.of(
            StreamRoute.createUnvoted(List.of(ScriptedEdge.NAME), List.of(INPUT, GROUP)),
            new StreamRoute(HOSTS, List.of(0), 1, false, 0, streamIds));
    var assignment =
        new WorkerAssignment(WorkerFixture.TIMING, 2, EPOCHS, List.of(region), routes, List.of());
    runOnEdge(
        () -> {
          for (long tick = FIRST_TICK; tick < FIRST_TICK + TICK_COUNT; tick++) {
            boolean isActivated = tick >= EPOCHS.getLast().activationTick();
            fixture.getEdge().publishInput(tick, EPOCHS.get(isActivated ? 1 : 0));
          }
          fixture.getEdge().sendAssignment(HOSTS.getFirst(), assignment);
        });
    fixture.simulation.runFor(Duration.ofMillis(100));
  }

  private void requestReplay(int... streamIds) {
    var request =
        new StreamMessage.Subscribe(0, streamIds, FIRST_TICK, 0, Long.MAX_VALUE, 0, true, false);
    runOnEdge(
        () ->
            fixture
                .getEdge()
                .sendMessage(HOSTS.getFirst(), new StreamMessage.Controls(List.of(request), 0)));
  }

  private void runOnEdge(Runnable action) {
    fixture.simulation.getNode(ScriptedEdge.NAME).execute(action);
  }

  private void assertAllTicksAreComputed() {
    fixture.simulation.runFor(Duration.ofSeconds(20));
    assertThat(fixture.getEdge().getOutputs(DOWNSTREAM)).hasSize(TICK_COUNT);
  }
}

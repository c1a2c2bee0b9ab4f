package io.bumpless.worker.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.protocol.WorkerAssignment.FragmentPlan;
import io.bumpless.protocol.WorkerAssignment.Revision;
import io.bumpless.stream.RouteIndex;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The event loop visits only what an update lists. Component i reads stream 100 + i. */
class AssignmentUpdateTest {
  private static final List<String> HOSTS = List.of("a");

  private final AssignmentUpdate.Factory factory = new AssignmentUpdate.Factory("a");
  private final List<FragmentPlan> fragments =
      new ArrayList<>(
          List.of(
              new FragmentPlan(0, Long.MAX_VALUE, 0, List.of(1, 2)),
              new FragmentPlan(0, Long.MAX_VALUE, 0, List.of(3, 4))));
  private final Set<Integer> revisedIds = new HashSet<>();
  private final Set<Integer> haltedIds = new HashSet<>();
  private List<Integer> streamIds = List.of(1, 2, 3, 4);
  private List<Epoch> epochs = List.of();
  private String lastInputHost = "gateway";
  private long cutTick;

  @BeforeEach
  void applyFirstAssignment() {
    assertThat(createUpdate().interruptedIds()).containsExactly(1, 2, 3, 4);
  }

  @Test
  void anEqualAssignmentTouchesNothing() {
    RegionUpdate update = createUpdate();

    assertThat(update.replannedIds()).isEmpty();
    assertThat(update.regroupedIds()).isEmpty();
  }

  @Test
  void aCutRebuildsNoFragment() {
    cutTick = 100;

    RegionUpdate update = createUpdate();

    assertThat(update.replannedIds()).containsExactly(1, 2, 3, 4);
    assertThat(update.regroupedIds()).isEmpty();
    assertThat(update.interruptedIds()).isEmpty();
  }

  @Test
  void aSwapAndItsActivationRebuildOneGroupAndStopNone() {
    revisedIds.add(4);
    fragments.set(1, new FragmentPlan(0, 2, 0, List.of(3, 4)));
    fragments.add(new FragmentPlan(2, Long.MAX_VALUE, 0, List.of(3, 4)));
    epochs = List.of(new Epoch(2, Epoch.NOT_ACTIVATED));
    RegionUpdate swap = createUpdate();
    epochs = List.of(new Epoch(2, 500));
    RegionUpdate activation = createUpdate();

    assertThat(swap.replannedIds()).containsExactly(4);
    assertThat(swap.regroupedIds()).containsExactly(3);
    assertThat(swap.interruptedIds()).isEmpty();
    assertThat(activation.replannedIds()).isEmpty();
    assertThat(activation.regroupedIds()).containsExactly(3);
  }

  @Test
  void aNewRouteRebuildsOnlyItsReaders() {
    lastInputHost = "other-gateway";

    assertThat(createUpdate().regroupedIds()).containsExactly(3);
  }

  @Test
  void aHaltAndItsEndInterruptTheReplica() {
    haltedIds.add(2);
    assertThat(createUpdate().interruptedIds()).containsExactly(2);

    haltedIds.clear();
    assertThat(createUpdate().interruptedIds()).containsExactly(2);
  }

  @Test
  void listsAReplicaThatHasLeft() {
    streamIds = List.of(1, 2, 3);
    fragments.set(1, new FragmentPlan(0, Long.MAX_VALUE, 0, List.of(3)));

    RegionUpdate update = createUpdate();

    assertThat(update.removedIds()).containsExactly(4);
    assertThat(update.regroupedIds()).containsExactly(3);
  }

  private RegionUpdate createUpdate() {
    var region =
        new WorkerAssignment.RegionPlan(
            1,
            new WorkerAssignment.CheckpointSchedule(100, 0, 5_000_000),
            0,
            streamIds.stream().map(this::createComponent).toList(),
            List.copyOf(fragments),
            List.of(),
            List.of());
    List<StreamRoute> routes =
        List.of(
            StreamRoute.createUnvoted(List.of("gateway"), List.of(101, 102, 103)),
            StreamRoute.createUnvoted(List.of(lastInputHost), List.of(104)));
    var assignment =
        new WorkerAssignment(Timing.NONE, 2, epochs, List.of(region), routes, List.of());
    return factory.createUpdate(assignment, new RouteIndex(routes)).regions.getFirst();
  }

  private ComponentPlan createComponent(int streamId) {
    List<Revision> revisions =
        LongStream.rangeClosed(1, revisedIds.contains(streamId) ? 2 : 1)
            .mapToObj(epoch -> new Revision(epoch, null, List.of(100 + streamId)))
            .toList();
    var halt = haltedIds.contains(streamId) ? WorkerAssignment.Halt.stopAfter(7) : null;
    return new ComponentPlan(
        streamId, HOSTS, List.of(), null, true, revisions, cutTick, null, List.of(), 0, 0, halt);
  }
}

package io.bumpless.manager.cluster;

import io.bumpless.manager.assignment.AssignmentBuilder;
import io.bumpless.manager.assignment.AssignmentDelta;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.model.Topology;
import io.bumpless.runtime.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives the layout of the newest desired state, and the changes of the assignments, off the event
 * loop. It skips the states that pass meanwhile.
 */
final class LayoutTracker {
  private record Derived(Layout layout, Map<String, AssignmentDelta> deltasByNode) {}

  private final Scheduler scheduler;
  private final Topology topology;
  private final Duration checkpointInterval;

  /** Only {@link Scheduler.Executor#CONTROL} uses it. */
  private final AssignmentBuilder assignments;

  private @Nullable Layout layout;
  private boolean isDeriving;

  LayoutTracker(Scheduler scheduler, Topology topology, Duration checkpointInterval) {
    this.scheduler = scheduler;
    this.topology = topology;
    this.checkpointInterval = checkpointInterval;
    assignments = new AssignmentBuilder(topology);
  }

  /**
   * Returns the layout of {@code desired}, or null while it is being derived. {@code onDerived}
   * then gets it, with the change of each node's assignment.
   */
  @Nullable Layout updateLayout(
      DesiredState desired, BiConsumer<Layout, Map<String, AssignmentDelta>> onDerived) {
    if (layout != null && layout.getDesired().version() == desired.version()) {
      return layout;
    }
    if (!isDeriving) {
      isDeriving = true;
      Layout previous = layout;
      scheduler.submit(
          Scheduler.Executor.CONTROL,
          () -> deriveLayout(desired, previous),
          derived -> {
            isDeriving = false;
            layout = derived.layout();
            onDerived.accept(derived.layout(), derived.deltasByNode());
          });
    }
    return null;
  }

  /** Passes on the whole assignment of {@code node} as of the last layout before that call. */
  void encodeAssignment(Topology.Node node, Consumer<byte[]> onEncoded) {
    scheduler.submit(
        Scheduler.Executor.CONTROL, () -> assignments.encodeAssignment(node), onEncoded);
  }

  private Derived deriveLayout(DesiredState desired, @Nullable Layout previous) {
    Layout derived = new Layout(desired, topology, checkpointInterval, previous);
    Map<String, AssignmentDelta> deltasByNode = assignments.applyLayout(derived);
    // The simulator and the tests enable assertions.
    assert assignments.findDivergentNodes().isEmpty()
        : "the incremental assignments of %s differ from those derived from version=%d alone"
            .formatted(assignments.findDivergentNodes(), desired.version());
    return new Derived(derived, deltasByNode);
  }
}

package io.bumpless.manager.change;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.LogEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The moves that make room for a queued change. Each step is logged and ended like a repair, so it
 * changes no epoch, and a new leader or a cancellation leaves nothing to undo.
 */
final class EarlyMoves {
  private enum StepState {
    UNLOGGED,
    MOVING
  }

  /** The remaining steps, each with the new hosts by stream. */
  private final Queue<Map<Integer, List<String>>> steps;

  /** The newest epoch number when the steps were admitted. */
  private final long lastEpoch;

  private StepState state = StepState.UNLOGGED;

  EarlyMoves(List<Map<Integer, List<String>>> steps, long lastEpoch) {
    this.steps = new ArrayDeque<>(steps);
    this.lastEpoch = lastEpoch;
  }

  /**
   * Follows the steps in {@code desired}. Returns true once all have ended, or once the remaining
   * ones are no longer admitted because another change has started.
   */
  boolean haveEnded(DesiredState desired) {
    if (state == StepState.UNLOGGED && listUnmoved(desired).findAny().isEmpty()) {
      state = StepState.MOVING;
    }
    if (state == StepState.MOVING && listComponents(desired).noneMatch(EarlyMoves::isMoving)) {
      steps.remove();
      state = StepState.UNLOGGED;
    }
    return steps.isEmpty() || (state == StepState.UNLOGGED && desired.lastEpoch() != lastEpoch);
  }

  /** Returns the entry that starts the current step, unless it is logged. */
  Optional<LogEntry> createEntry(DesiredState desired) {
    if (state == StepState.MOVING) {
      return Optional.empty();
    }
    Map<Integer, Hosting> hostings = new TreeMap<>();
    listUnmoved(desired)
        .forEach(
            component ->
                hostings.put(
                    component.streamId(), component.hosting().addTargets(getHosts(component))));
    return Optional.of(new LogEntry.Maintain(desired.version(), hostings, List.of(), List.of()));
  }

  String describeWait() {
    return "%d components are moving to make room for the change"
        .formatted(steps.stream().mapToInt(Map::size).sum());
  }

  private Stream<DeployedComponent> listComponents(DesiredState desired) {
    return steps.element().keySet().stream()
        .flatMap(streamId -> Stream.ofNullable(desired.deployment().components().get(streamId)));
  }

  private Stream<DeployedComponent> listUnmoved(DesiredState desired) {
    return listComponents(desired)
        .filter(component -> !component.hosting().targets().equals(getHosts(component)));
  }

  private List<String> getHosts(DeployedComponent component) {
    return steps.element().getOrDefault(component.streamId(), List.of());
  }

  private static boolean isMoving(DeployedComponent component) {
    return !component.hosting().targets().containsAll(component.hosting().hosts());
  }
}

package io.bumpless.manager.relocation;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.relocation.SlowNodeDetector.SlowNode;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.tracing.NodeDelay;
import io.bumpless.protocol.api.Relocation;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The workers that may take the replicas of a slow one. Each takes those of one at most. */
final class Receivers {
  private final Map<String, NodeDelay> delays;
  private final Set<String> flaggedNodes;
  private final List<String> idleWorkers;
  private final List<String> busyWorkers;
  private final Set<String> takenWorkers = new HashSet<>();

  /**
   * @param candidates workers that are up, undrained and in {@code delays}
   * @param flaggedNodes those that status calls slow, and that rebalancing therefore does not fill
   */
  Receivers(
      Set<String> candidates,
      Deployment overlap,
      Map<String, NodeDelay> delays,
      Set<String> flaggedNodes) {
    this.delays = delays;
    this.flaggedNodes = flaggedNodes;
    Set<String> usedWorkers = new HashSet<>();
    Set<String> unsettledWorkers = new HashSet<>();
    for (DeployedComponent component : overlap.components().values()) {
      usedWorkers.addAll(component.hosting().hosts());
      usedWorkers.addAll(component.spec().nodes());
      unsettledWorkers.addAll(component.hosting().formerIndexes().keySet());
      // Repair is about to return a pinned replica to such a worker.
      component.spec().nodes().stream()
          .filter(node -> !component.hosting().hosts().contains(node))
          .forEach(unsettledWorkers::add);
    }
    List<String> sorted =
        candidates.stream()
            .filter(worker -> !unsettledWorkers.contains(worker))
            .sorted(
                Comparator.<String>comparingLong(worker -> getDelay(worker).computeUpperBoundUs())
                    .thenComparing(Comparator.naturalOrder()))
            .toList();
    idleWorkers = sorted.stream().filter(worker -> !usedWorkers.contains(worker)).toList();
    busyWorkers =
        sorted.stream()
            .filter(worker -> usedWorkers.contains(worker) && !flaggedNodes.contains(worker))
            .toList();
  }

  /**
   * Returns the receivers that are faster than {@code slow}: the idle ones, and then the busy ones,
   * each with the fastest first. Busy ones count only while rebalancing would not undo the move.
   */
  Stream<String> listFasterThan(SlowNode slow) {
    boolean mayShare =
        slow.cause() == Relocation.Cause.DELAYS && flaggedNodes.contains(slow.name());
    return Stream.concat(idleWorkers.stream(), mayShare ? busyWorkers.stream() : Stream.empty())
        .filter(worker -> !takenWorkers.contains(worker) && slow.gainsFrom(getDelay(worker)));
  }

  /** Excludes {@code worker}, which gains or loses replicas in this batch. */
  void removeWorker(String worker) {
    takenWorkers.add(worker);
  }

  boolean isRemoved(String worker) {
    return takenWorkers.contains(worker);
  }

  private NodeDelay getDelay(String worker) {
    return requireNonNull(delays.get(worker));
  }
}

package io.bumpless.manager.cluster;

import io.bumpless.model.NodeRole;
import io.bumpless.runtime.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Decides from the times of their answers which nodes are up, and which are lost and to be
 * replaced.
 */
final class FailureDetector {
  /**
   * A node is up if it has answered a poll this recent. A congested link therefore counts as down.
   */
  private static final long FAILURE_TIMEOUT_NS = 900_000_000;

  /**
   * Multiplies the repair delay while most workers of the cluster or of a zone are down. That is
   * usually an outage or a partition that will end, and the remaining workers might not carry the
   * load.
   */
  private static final int OUTAGE_DELAY_FACTOR = 12;

  /**
   * Multiplies the repair delay of workers that failed together and are a third of the cluster.
   * Their repair would compete with their restart.
   */
  private static final int CORRELATED_DELAY_FACTOR = 3;

  /** Fewer workers down in one zone are machine failures, and cheap to repair. */
  private static final int MIN_ZONE_OUTAGE_WORKERS = 3;

  private final Clock clock;
  private final Collection<NodeState> nodes;
  private final long repairDelayNs;
  private final long startNs;

  FailureDetector(Clock clock, Collection<NodeState> nodes, Duration repairDelay) {
    this.clock = clock;
    this.nodes = nodes;
    repairDelayNs = repairDelay.toNanos();
    startNs = clock.getMonotonicNs();
  }

  boolean isInGracePeriod() {
    return clock.getMonotonicNs() - startNs < 2 * FAILURE_TIMEOUT_NS
        && !nodes.stream().allMatch(state -> isUp(state) || state.isRetired);
  }

  boolean hasUndecidedNodes() {
    return nodes.stream().anyMatch(this::isUndecided);
  }

  boolean hasUndecidedWorkers() {
    return nodes.stream().anyMatch(state -> isWorkerInService(state) && isUndecided(state));
  }

  /** Records which workers are down together with others. */
  void recordOutages() {
    List<NodeState> workers = nodes.stream().filter(this::isWorkerInService).toList();
    workers.stream()
        .filter(state -> !isUp(state) && isCorrelatedFailure(state, workers))
        .forEach(state -> state.lastCorrelatedFailureNs = clock.getMonotonicNs());
    recordOutage(workers, 1);
    workers.stream()
        .collect(Collectors.groupingBy(state -> state.node.zone()))
        .values()
        .forEach(zoneWorkers -> recordOutage(zoneWorkers, MIN_ZONE_OUTAGE_WORKERS));
  }

  boolean isUp(NodeState state) {
    return clock.getMonotonicNs() - state.answeredPollNs < FAILURE_TIMEOUT_NS;
  }

  /** The repair delay starts again after an outage, because its nodes return one by one. */
  boolean isLost(NodeState state) {
    long silenceNs = getSilenceNs(state);
    if (silenceNs <= CORRELATED_DELAY_FACTOR * repairDelayNs
        && clock.getMonotonicNs() - state.lastCorrelatedFailureNs <= repairDelayNs) {
      return false;
    }
    return Math.min(silenceNs, clock.getMonotonicNs() - state.lastOutageNs) > repairDelayNs
        || silenceNs > OUTAGE_DELAY_FACTOR * repairDelayNs;
  }

  private boolean isUndecided(NodeState state) {
    return !isUp(state) && getSilenceNs(state) <= repairDelayNs;
  }

  /** A worker that is retired, or has outlasted the longest repair delay, is in no outage. */
  private boolean isWorkerInService(NodeState state) {
    return state.node.role() == NodeRole.WORKER
        && !state.isRetired
        && getSilenceNs(state) <= OUTAGE_DELAY_FACTOR * repairDelayNs;
  }

  private boolean isCorrelatedFailure(NodeState failed, List<NodeState> workers) {
    long failureCount =
        workers.stream()
            .filter(state -> state.workerStatus != null && !isUp(state))
            .filter(
                state ->
                    Math.abs(state.answeredPollNs - failed.answeredPollNs) < FAILURE_TIMEOUT_NS)
            .count();
    return failureCount > 1 && 3 * failureCount >= workers.size();
  }

  private void recordOutage(List<NodeState> workers, int minDownCount) {
    long downCount = workers.stream().filter(state -> !isUp(state)).count();
    if (downCount >= minDownCount && 2 * downCount > workers.size()) {
      workers.forEach(state -> state.lastOutageNs = clock.getMonotonicNs());
    }
  }

  private long getSilenceNs(NodeState state) {
    return clock.getMonotonicNs() - Math.max(startNs, state.answeredPollNs);
  }
}

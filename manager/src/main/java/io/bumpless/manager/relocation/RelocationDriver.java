package io.bumpless.manager.relocation;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.relocation.SlowNodeDetector.SlowNode;
import io.bumpless.manager.state.AdministrationLog;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.tracing.NodeDelay;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.Relocation;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the replicas of slow workers move to spares, and logs those relocations. */
public final class RelocationDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelocationDriver.class);

  /** A region has no cut in a round that ends a move, so batches must leave rounds between them. */
  private static final long BATCH_INTERVAL_NS = 1_900_000_000;

  /** New assignments would make a change wait, so relocations wait this long for it to end. */
  private static final long MAX_DEFERRAL_NS = 3_000_000_000L;

  private enum RarePath {
    SLOW_WORKER_LEFT
  }

  private final LeaderContext context;
  private final SlowNodeDetector detector = new SlowNodeDetector();
  private boolean isPlanning;
  private long nextBatchNs;

  /** When no change was in progress, or a batch was started regardless. */
  private long lastUndeferredNs;

  public RelocationDriver(LeaderContext context) {
    this.context = context;
    nextBatchNs = getMonotonicNs();
    lastUndeferredNs = nextBatchNs;
  }

  /** Under a freeze, slow nodes are left only as a repair: while cycles are late. */
  public static boolean isPermitted(LeaderContext context) {
    AdministrationLog administration = context.getState().getAdministration();
    return !administration.isEnabled(Safeguard.NO_RELOCATION)
        && (!administration.isEnabled(Safeguard.FREEZE) || context.traces().hasLateCycles());
  }

  /** Call it once a second. */
  public void advance() {
    DesiredState desired = context.getState().getDesired();
    DeadlineRisk risk =
        new DeadlineRisk(context.traces().getDelays(), desired.getTiming().deadlineUs());
    List<SlowNode> slowWorkers = findSlowWorkers(desired.deployment(), risk);
    boolean isDeferred = checkDeferral();
    if (slowWorkers.isEmpty()
        || isPlanning
        || getMonotonicNs() < nextBatchNs
        || isDeferred
        || !isPermitted(context)) {
      return;
    }
    isPlanning = true;
    RelocationPlanner planner =
        new RelocationPlanner(
            context.topology(),
            desired,
            context.monitor().observe(),
            risk,
            new RelocationHistory(
                context.getState().getAdministration().listRelocations(),
                context.environment().clock().getUnixUs()));
    context
        .environment()
        .scheduler()
        .submit(
            Scheduler.Executor.BULK,
            () -> planner.planBatch(slowWorkers, context.traces().getSlowNodes()),
            this::proposeBatch);
  }

  /** Returns the busy workers that are slow and endanger deadlines, the slowest first. */
  private List<SlowNode> findSlowWorkers(Deployment deployment, DeadlineRisk risk) {
    // Finding the busy workers visits every component, which a quiet cluster is spared.
    boolean isQuiet =
        risk.delays().values().stream()
            .noneMatch(delay -> SlowNodeDetector.mayBeSlow(delay, risk.deadlineUs()));
    List<List<String>> hostLists =
        isQuiet
            ? List.of()
            : deployment.components().values().stream()
                .map(component -> component.hosting().targets())
                .distinct()
                .toList();
    Map<String, NodeDelay> busyDelays = new HashMap<>();
    hostLists.stream()
        .flatMap(List::stream)
        .forEach(worker -> busyDelays.computeIfAbsent(worker, risk.delays()::get));
    return detector.findSlowNodes(busyDelays, risk.deadlineUs()).stream()
        .filter(worker -> risk.isAtRiskFrom(worker, hostLists))
        .toList();
  }

  private boolean checkDeferral() {
    ClusterState state = context.getState();
    boolean isChanging =
        state.getChanges().getUnfinished().stream()
            .anyMatch(
                change ->
                    change.state() == ChangeState.QUEUED
                        ? state.getOrder().findBlocker(change) == null
                        : change.state() == ChangeState.PREPARING || change.isCommitted());
    if (!isChanging) {
      lastUndeferredNs = getMonotonicNs();
    }
    return isChanging && getMonotonicNs() - lastUndeferredNs < MAX_DEFERRAL_NS;
  }

  private void proposeBatch(Optional<LogEntry.Relocate> batch) {
    isPlanning = false;
    batch.ifPresent(this::proposeEntry);
  }

  private void proposeEntry(LogEntry.Relocate entry) {
    nextBatchNs = getMonotonicNs() + BATCH_INTERVAL_NS;
    lastUndeferredNs = getMonotonicNs();
    for (Relocation relocation : entry.relocations()) {
      LOGGER.info(
          "Proposing to move {} replicas from the slow {} to {}: cause={}, lateness_us={}",
          relocation.replicaCount(),
          relocation.worker(),
          relocation.spare(),
          relocation.cause(),
          relocation.latenessUs());
      context.environment().pathCounter().countPath(RarePath.SLOW_WORKER_LEFT);
    }
    context.propose(entry);
  }

  private long getMonotonicNs() {
    return context.environment().clock().getMonotonicNs();
  }
}

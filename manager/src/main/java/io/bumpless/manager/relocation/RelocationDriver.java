package io.bumpless.manager.relocation;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.relocation.SlowNodeDetector.SlowNode;
import io.bumpless.manager.state.AdministrationLog;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.manager.tracing.NodeDelay;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.Relocation;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.runtime.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    ClusterState state = context.getState();
    DesiredState desired = state.getDesired();
    Map<String, NodeDelay> delays = context.traces().getDelays();
    long deadlineUs = desired.getTiming().deadlineUs();
    // Finding the busy workers visits every component, which a quiet cluster is spared.
    boolean isQuiet =
        delays.values().stream().noneMatch(delay -> SlowNodeDetector.mayBeSlow(delay, deadlineUs));
    List<SlowNode> slowWorkers =
        detector.findSlowNodes(isQuiet ? Map.of() : selectBusyWorkers(delays), deadlineUs);
    boolean isDeferred = checkDeferral();
    if (slowWorkers.isEmpty()
        || isPlanning
        || getMonotonicNs() < nextBatchNs
        || isDeferred
        || !isPermitted(context)) {
      return;
    }
    isPlanning = true;
    long changeSequence = state.getChanges().getLastSequence();
    RelocationPlanner planner =
        new RelocationPlanner(
            context.topology(),
            desired,
            context.monitor().observe(),
            delays,
            new RelocationHistory(
                state.getAdministration().listRelocations(),
                context.environment().clock().getUnixUs()),
            collectReservedStreamIds());
    context
        .environment()
        .scheduler()
        .submit(
            Scheduler.Lane.BULK,
            () -> planner.planBatch(slowWorkers, context.traces().getSlowNodes()),
            batch -> proposeBatch(batch, desired.version(), changeSequence));
  }

  private Map<String, NodeDelay> selectBusyWorkers(Map<String, NodeDelay> delays) {
    Map<String, NodeDelay> busyDelays = new HashMap<>();
    context.getState().getDesired().deployment().components().values().stream()
        .map(component -> component.hosting().targets())
        .distinct()
        .flatMap(List::stream)
        .forEach(worker -> busyDelays.computeIfAbsent(worker, delays::get));
    return busyDelays;
  }

  /** A change that is being placed counts on the present hosts, so it always defers relocations. */
  private boolean checkDeferral() {
    ClusterState state = context.getState();
    boolean isChanging = false;
    for (Change change : state.getChanges().getUnfinished()) {
      if (change.state() == ChangeState.QUEUED && state.getOrder().findBlocker(change) == null) {
        return true;
      }
      isChanging |= change.state() == ChangeState.PREPARING || change.isCommitted();
    }
    if (!isChanging) {
      lastUndeferredNs = getMonotonicNs();
    }
    return isChanging && getMonotonicNs() - lastUndeferredNs < MAX_DEFERRAL_NS;
  }

  /** A preparation would wait for the new host of any component that it rehearses. */
  private Set<Integer> collectReservedStreamIds() {
    Set<Integer> streamIds = new HashSet<>();
    for (Transition transition : context.getState().getDesired().transitions()) {
      transition.edits().forEach(edit -> streamIds.add(edit.streamId()));
      Change change = requireNonNull(context.getState().getChanges().find(transition.changeId()));
      if (change.state() == ChangeState.PREPARING) {
        streamIds.addAll(transition.rehearsedStreamIds());
      }
    }
    return streamIds;
  }

  private void proposeBatch(RelocationPlanner.Batch batch, long baseVersion, long changeSequence) {
    isPlanning = false;
    if (batch.relocations().isEmpty() || baseVersion != context.getState().getDesired().version()) {
      return;
    }
    nextBatchNs = getMonotonicNs() + BATCH_INTERVAL_NS;
    lastUndeferredNs = getMonotonicNs();
    for (Relocation relocation : batch.relocations()) {
      LOGGER.info(
          "Proposing to move {} replicas from the slow {} to {}: cause={}, lateness_us={}",
          relocation.replicaCount(),
          relocation.worker(),
          relocation.spare(),
          relocation.cause(),
          relocation.latenessUs());
      context.environment().pathCounter().countPath(RarePath.SLOW_WORKER_LEFT);
    }
    context.propose(
        new LogEntry.Relocate(baseVersion, changeSequence, batch.hostings(), batch.relocations()));
  }

  private long getMonotonicNs() {
    return context.environment().clock().getMonotonicNs();
  }
}

package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.State;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.snapshot.LiveSnapshot;
import io.bumpless.worker.snapshot.ReadableSnapshot;
import io.bumpless.worker.statistics.ReplicaStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One component on one worker: its state, and the life cycle of that state. Fragments step it
 * without visiting this object.
 */
public final class Replica {
  /** The next tick of a replica that does not know yet where it will start. */
  public static final long UNKNOWN_TICK = Epoch.NOT_ACTIVATED;

  private static final long MIN_REPORTED_STATE_BYTES = 1 << 20;

  final TickPosition position = new TickPosition();
  final Suspicion suspicion = new Suspicion();

  private final ReplicaServices services;
  private final @Nullable ReplicaStatistics statistics;
  private final RevisionChain revisions;
  private final ReplicaOutputs outputs;
  private final HaltReporter haltReporter;
  private final SnapshotRequests snapshotRequests = new SnapshotRequests(this);
  private final StepHistory history = new StepHistory();
  private WorkerAssignment.ComponentPlan plan;
  private Runnable onChange = () -> {};
  private ReplicaState replicaState = ReplicaState.EMPTY;

  /** The state that follows the running tick, if its outputs were withdrawn. */
  private ReplicaState abandonedState = ReplicaState.DIVERGED;

  /** False for a temporary replica, and for one that has left this worker. */
  private boolean isAssigned;

  /** The state after the tick before the next one. */
  private @Nullable State state;

  /** The first tick stepped since the state was loaded. */
  private long startTick;

  /** The tick for whose step the current state was last migrated, or 0. */
  private long migrationTick;

  private long loadStartNs;
  private long loadDurationNs;

  /** Whether peers have failed to supply a state, and the cut's snapshot was missing. */
  private boolean isAwaitingCut;

  /** The cut at which no copy from its peers was confirmed, or -1. */
  private long unconfirmedCopyCutTick = -1;

  /** A temporary replica has no {@code statistics}. */
  public Replica(
      WorkerAssignment.ComponentPlan plan,
      ReplicaServices services,
      @Nullable ReplicaStatistics statistics) {
    this.statistics = statistics;
    this.plan = plan;
    this.services = services;
    revisions = new RevisionChain(this, services);
    outputs = new ReplicaOutputs(this, services.outputLogs());
    haltReporter = new HaltReporter(this, services.writer());
    isAssigned = statistics != null;
    position.recordComputedTicks(
        services.epochs().getTiming().getTickAt(services.environment().clock().getUnixUs()) + 1);
    addToWatchList();
  }

  /** {@code newOnChange} runs whenever background work for this replica has ended. */
  public void setChangeListener(Runnable newOnChange) {
    onChange = newOnChange;
  }

  /**
   * Takes a new plan.
   *
   * @return false if the state that is being loaded belongs to a revision that the plan has retired
   */
  public boolean applyPlan(WorkerAssignment.ComponentPlan newPlan) {
    boolean isFirstRevisionKept =
        newPlan.revisions().getFirst().preparedEpoch()
            == plan.revisions().getFirst().preparedEpoch();
    plan = newPlan;
    history.discardUpTo(newPlan.cutTick());
    if (newPlan.halt() != null) {
      addToWatchList();
    }
    if (!revisions.applyPlans(newPlan.revisions())) {
      discardState(ReplicaState.EMPTY);
    }
    return replicaState != ReplicaState.LOADING
        || isFirstRevisionKept
        || (getNextTick() != UNKNOWN_TICK && getNextTick() > revisions.getFirstTick());
  }

  /** Starts whatever background work the revisions need next. */
  public void prepareRevisions() {
    startIfActivated();
    endIdleSuspicion();
    if (state != null
        && getNextTick() != UNKNOWN_TICK
        && getNextTick() >= revisions.getRemovalTick()) {
      saveRestorePoint(revisions.getNewest());
      retire();
    }
    if (revisions.updateCode(getNextTick())) {
      addToWatchList();
    }
    if (state != null) {
      revisions.prepareHandoff(state);
      observeTicksIfNeeded();
    }
  }

  /**
   * Gives the state to {@code revision} for the step of {@code tick}. Returns false if that is not
   * possible yet.
   */
  public boolean enterRevision(ReplicaRevision revision, long tick) {
    startIfActivated();
    if (state == null
        || isStepping()
        || getNextTick() != tick
        || revision.getInstance() == null
        || !revision.getInitialValues().isDetermined()) {
      return false;
    }
    if (revisions.isHandoffComplete(revision)) {
      saveRestorePoint(revision);
      State previous = state;
      state = revisions.finishHandoff();
      migrationTick = state.equals(previous) ? migrationTick : tick;
      reportChange();
    }
    return revisions.getCurrent() == revision;
  }

  /** Gives up any state for one whose next step is that of {@code tick}. */
  public void startLoading(long tick) {
    if (replicaState != ReplicaState.DIVERGED) {
      discardState(ReplicaState.EMPTY);
    }
    setReplicaState(ReplicaState.LOADING);
    loadStartNs = getMonotonicNs();
    position.setNextTick(tick);
  }

  /**
   * Takes over the state that was being loaded. One that waits for its activation is behind
   * nothing.
   */
  public void installState(State newState) {
    setReplicaState(getNextTick() == UNKNOWN_TICK ? ReplicaState.LIVE : ReplicaState.CATCHING_UP);
    state = newState;
    loadDurationNs = getMonotonicNs() - loadStartNs;
    migrationTick = 0;
    isAwaitingCut = false;
    revisions.handleNewState();
    startTick = getNextTick() == UNKNOWN_TICK ? 0 : getNextTick();
    if (startTick != 0) {
      history.startAfter(startTick - 1, newState.getHistoryHash());
      position.recordComputedTicks(startTick);
    }
    if (startTick <= revisions.getFirstTick()) {
      // Those of a saved state belong to the stream of another component.
      newState.setPendingOutputs(List.of());
    }
    PendingOutputs.republishOutputs(this, newState, services.outputLogs());
    prepareRevisions();
  }

  /**
   * Withdraws every output that was computed from the state, and frees it. In the middle of a tick,
   * the fragment frees it afterwards instead of publishing.
   */
  public void discardState(ReplicaState next) {
    outputs.closeLogs();
    snapshotRequests.refuseAll();
    history.clear();
    haltReporter.clear();
    if (isStepping()) {
      abandonedState = next;
    } else {
      freeState(next);
      position.setNextTick(UNKNOWN_TICK);
    }
  }

  /** Discards the state, which differs from its peers'. */
  public void markDiverged() {
    requireNonNull(revisions.getCurrent()).handleDivergence(services);
    discardState(ReplicaState.DIVERGED);
  }

  /** Frees the state of a replica that has left this worker. It must be between ticks. */
  public void release() {
    isAssigned = false;
    outputs.leaveLogs();
    discardState(ReplicaState.RETIRED);
  }

  /** Stops at the removal tick. */
  public void retire() {
    freeState(ReplicaState.RETIRED);
    position.setNextTick(revisions.getRemovalTick());
    outputs.declareEarlierTicksExpired();
  }

  /** Records that this replica's own output or snapshot has differed from its peers'. */
  public void markSuspect() {
    suspicion.recordDivergence(getNextTick());
    observeTicksIfNeeded();
    addToWatchList();
  }

  /** Returns true during a {@link Suspicion}. */
  public boolean isSuspect() {
    return suspicion.isActive(plan.cutTick());
  }

  public void awaitCut() {
    isAwaitingCut = true;
  }

  public boolean isAwaitingCut() {
    return isAwaitingCut;
  }

  public void recordUnconfirmedCopy() {
    unconfirmedCopyCutTick = plan.cutTick();
  }

  /**
   * Peers that disagree need this replica's own result, until a newer cut shows that they agree.
   */
  public boolean mustKeepState() {
    return state != null && unconfirmedCopyCutTick == plan.cutTick();
  }

  /** Returns a snapshot of the current state. */
  public ReadableSnapshot openSnapshot() {
    return new LiveSnapshot(getStreamId(), getNextTick() - 1, requireNonNull(state).openSnapshot());
  }

  public void reportChange() {
    addToWatchList();
    onChange.run();
  }

  public long getNextTick() {
    return position.getNextTick();
  }

  /**
   * Returns the first tick of a replay from the cut, or {@link #UNKNOWN_TICK} before the component
   * is activated.
   */
  public long getReplayTick() {
    return Math.max(plan.cutTick() + 1, revisions.getFirstTick());
  }

  /** This worker has computed no tick from this one on, also not before its restart. */
  public long getFirstUncomputedTick() {
    return position.getFirstUncomputedTick();
  }

  /** Returns true in the middle of a tick. Nothing else may use the state meanwhile. */
  public boolean isStepping() {
    return position.isStepping();
  }

  /** Returns true in the middle of a slow component's tick, which may last for many others. */
  public boolean isInSlowStep() {
    return isStepping() && countSlackTicks() > 0;
  }

  /** Returns true if the current state follows from this replica's own step of {@code tick}. */
  public boolean hasStepped(long tick) {
    return state != null && tick >= startTick && tick < getNextTick();
  }

  /**
   * Returns true if the state is that after {@code tick}, and neither migrated nor in use for the
   * next one.
   */
  public boolean hasStateAfter(long tick) {
    return state != null
        && !isStepping()
        && tick == getNextTick() - 1
        && migrationTick != getNextTick();
  }

  /** Returns true if the state from before the activation of {@code epoch} is gone. */
  public boolean hasPassedActivation(long epoch) {
    ReplicaRevision current = revisions.getCurrent();
    return replicaState == ReplicaState.RETIRED || (current != null && current.getEpoch() >= epoch);
  }

  /** Returns true if the manager must be told the size of the state. */
  public boolean hasReportedSize() {
    return state != null && (state.getSizeBytes() >= MIN_REPORTED_STATE_BYTES || state.hasGrown());
  }

  /** Returns true if the state lacks the current revision's format, after a failed migration. */
  public boolean hasUnmigratedState() {
    return state != null && !revisions.canRunOn(state);
  }

  /** See {@link io.bumpless.model.StepRate#countSlackTicks}. */
  public int countSlackTicks() {
    ReplicaRevision current = revisions.getCurrent();
    ComponentDefinition definition =
        (current == null ? plan.revisions().getLast().definition() : current.getDefinition());
    return definition == null ? 0 : definition.rate().countSlackTicks();
  }

  /** Returns how long the current state took to load. */
  public long getLoadDurationNs() {
    return loadDurationNs;
  }

  public int getStreamId() {
    return plan.streamId();
  }

  public WorkerAssignment.ComponentPlan getPlan() {
    return plan;
  }

  public ReplicaState getReplicaState() {
    return replicaState;
  }

  public @Nullable State getState() {
    return state;
  }

  public RevisionChain getRevisions() {
    return revisions;
  }

  public ReplicaOutputs getOutputs() {
    return outputs;
  }

  public StepHistory getHistory() {
    return history;
  }

  public HaltReporter getHaltReporter() {
    return haltReporter;
  }

  public @Nullable ReplicaStatistics getStatistics() {
    return statistics;
  }

  public SnapshotRequests getSnapshotRequests() {
    return snapshotRequests;
  }

  void setReplicaState(ReplicaState next) {
    if (!replicaState.canBecome(next)) {
      throw new IllegalStateException(
          "the replica of streamId=%d cannot go from %s to %s"
              .formatted(getStreamId(), replicaState, next));
    }
    replicaState = next;
    addToWatchList();
  }

  /**
   * Returns true if a status says nothing about this replica, except through its cursor. Its steps
   * cannot change that, and whatever else can must call {@link #addToWatchList}.
   */
  boolean isSteady() {
    if (!isAssigned) {
      return replicaState == ReplicaState.RETIRED;
    }
    if (plan.halt() != null || isSuspect() || revisions.hasLoadFailure()) {
      return false;
    }
    return replicaState == ReplicaState.RETIRED
        || (position.isReportedByCursor()
            && !hasUnmigratedState()
            && !hasReportedSize()
            && !requireNonNull(state).isGrowable());
  }

  boolean mayReportProgress() {
    return isAssigned && plan.halt() == null && countSlackTicks() == 0;
  }

  /** Makes the cursor call {@link #handleTickEnd} after the next tick, if that has any work. */
  void observeTicksIfNeeded() {
    if (revisions.getHandoff() != null
        || snapshotRequests.getFirstTick() != Long.MAX_VALUE
        || suspicion.isAwaitingOutput()) {
      position.observeTicks();
    }
  }

  void handleTickEnd() {
    snapshotRequests.serveDueRequests(getNextTick() - 1);
    StateHandoff handoff = revisions.getHandoff();
    if (handoff != null) {
      handoff.catchUp();
    }
    observeTicksIfNeeded();
  }

  /** Ends a tick whose outputs must not be published. */
  void abandonTick() {
    discardState(abandonedState);
  }

  /**
   * With its peers' state and a new instance, nothing is left of the replica that was wrong, as
   * after a restart.
   */
  private void endIdleSuspicion() {
    ReplicaRevision current = revisions.getCurrent();
    if (current != null
        && suspicion.hasWaitedTooLong(plan.cutTick(), services.epochs().getTiming())) {
      current.replaceInstance(services);
      suspicion.recordOutput(getNextTick());
    }
  }

  private long getMonotonicNs() {
    return services.environment().clock().getMonotonicNs();
  }

  private void addToWatchList() {
    services.watchList().addReplica(this);
  }

  private void startIfActivated() {
    if (state != null && getNextTick() == UNKNOWN_TICK) {
      position.setNextTick(revisions.getFirstTick());
    }
  }

  private void saveRestorePoint(ReplicaRevision successor) {
    services
        .savedStates()
        .saveIfAssigned(
            SavedStateId.ofRestorePoint(getStreamId(), successor.getEpoch()),
            requireNonNull(state));
  }

  private void freeState(ReplicaState next) {
    setReplicaState(next);
    position.leaveCursor();
    abandonedState = ReplicaState.DIVERGED;
    revisions.handleFreedState();
    snapshotRequests.refuseAll();
    if (state != null) {
      state.close();
    }
    state = null;
    reportChange();
  }
}

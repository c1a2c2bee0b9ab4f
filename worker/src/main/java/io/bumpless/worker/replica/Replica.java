package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.snapshot.LiveImage;
import io.bumpless.worker.snapshot.SnapshotImage;
import io.bumpless.worker.statistics.ReplicaStatistics;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One component on one worker: its state, its revisions and its next tick. Fragments step it.
 *
 * <p>A swap is local. After the last tick of its old revision the replica is tranquil: no
 * unfinished cycle depends on that revision. It hands the state to the next one and goes on,
 * whichever tick its neighbours are at.
 */
public final class Replica {
  /** The next tick of a replica that does not know yet where it will start. */
  public static final long UNKNOWN_TICK = Epoch.NOT_ACTIVATED;

  /** A suspect replica without any output for this long gets a new instance instead of a check. */
  private static final long MAX_IDLE_SUSPICION_US = 30_000_000;

  private static final long MIN_REPORTED_STATE_BYTES = 1 << 20;

  private final ReplicaServices services;
  private final @Nullable ReplicaStatistics statistics;
  private final ImageRequests imageRequests = new ImageRequests(this);
  private final StepHistory history = new StepHistory();
  private final List<OutputLog> outputLogs = new ArrayList<>(2);
  private WorkerAssignment.ComponentPlan plan;
  private List<ReplicaRevision> revisions = List.of();
  private Runnable onChange = () -> {};
  private ReplicaState replicaState = ReplicaState.EMPTY;

  /** The cursor of the fragment that steps this replica, or has stepped it last. */
  private @Nullable TickCursor cursor;

  private int cursorSlot;

  /** The next tick while there is no {@link #cursor}. */
  private long ownNextTick = UNKNOWN_TICK;

  /** False for a temporary replica, and for one that has left this worker. */
  private boolean isAssigned;

  /** The first tick stepped since the state was loaded. */
  private long startTick;

  /** The state that follows the running tick, if its outputs were withdrawn. */
  private ReplicaState abandonedState = ReplicaState.DIVERGED;

  /** Whether peers have failed to supply a state, and the cut's snapshot was missing. */
  private boolean isAwaitingCut;

  /** The cut at which no copy from its peers was confirmed, or -1. */
  private long unconfirmedCopyCutTick = -1;

  /** The state after the tick before the next one. */
  private @Nullable State state;

  /** The tick for whose step the current state was last migrated, or 0. */
  private long migrationTick;

  /**
   * The tick of the first live output after the last divergence: {@link Long#MAX_VALUE} until there
   * is one, and 0 without a divergence.
   */
  private long suspicionEndTick;

  private long divergenceTick;

  /** The tick of the snapshot that a dispute has taken of the current state, or 0. */
  private long haltSnapshotTick;

  /** This worker has computed no tick from this one on, also not before its restart. */
  private long firstUncomputedTick;

  /** The revision that owns the state. */
  private @Nullable ReplicaRevision current;

  private @Nullable StateHandoff handoff;

  /** A temporary replica has no {@code statistics}. */
  public Replica(
      WorkerAssignment.ComponentPlan plan,
      ReplicaServices services,
      @Nullable ReplicaStatistics statistics) {
    this.statistics = statistics;
    this.plan = plan;
    this.services = services;
    firstUncomputedTick =
        services.epochs().getTiming().getTickAt(services.environment().clock().getUnixUs()) + 1;
    isAssigned = statistics != null;
    addToWatchList();
  }

  /**
   * Takes a new plan. {@code newOnChange} runs whenever background work for this replica has ended.
   *
   * @return false if the state that is being loaded belongs to a revision that the plan has retired
   */
  public boolean applyPlan(WorkerAssignment.ComponentPlan newPlan, Runnable newOnChange) {
    boolean isFirstRevisionKept =
        newPlan.revisions().getFirst().epoch() == plan.revisions().getFirst().epoch();
    plan = newPlan;
    history.discardUpTo(newPlan.cutTick());
    onChange = newOnChange;
    if (newPlan.halt() != null) {
      addToWatchList();
    }
    List<ReplicaRevision> planned = new ArrayList<>(newPlan.revisions().size());
    for (WorkerAssignment.Revision revision : newPlan.revisions()) {
      ReplicaRevision known = revisions.isEmpty() ? null : getRevision(revision.epoch());
      planned.add(
          known != null && known.getEpoch() == revision.epoch()
              ? known
              : new ReplicaRevision(this, revision));
    }
    if (!revisions.isEmpty() && !revisions.contains(planned.getLast())) {
      revisions.forEach(ReplicaRevision::retryFailedLoad);
    }
    revisions = planned;
    if (current != null && !revisions.contains(current)) {
      discardState(ReplicaState.EMPTY);
    } else if (handoff != null && !revisions.contains(handoff.getSuccessor())) {
      cancelHandoff();
    }
    return replicaState != ReplicaState.LOADING
        || isFirstRevisionKept
        || (getNextTick() != UNKNOWN_TICK
            && getNextTick() > getActivationTick(revisions.getFirst()));
  }

  /** Starts whatever background work the revisions need next. */
  public void prepareRevisions() {
    startIfActivated();
    endIdleSuspicion();
    if (state != null && getNextTick() != UNKNOWN_TICK && getNextTick() >= getRemovalTick()) {
      saveRestorePoint(revisions.getLast());
      retire();
    }
    for (int index = 0; index < revisions.size(); index++) {
      long endTick =
          index + 1 < revisions.size() ? getActivationTick(revisions.get(index + 1)) : UNKNOWN_TICK;
      if (getNextTick() == UNKNOWN_TICK || getNextTick() <= endTick) {
        revisions.get(index).loadCode(services);
        continue;
      }
      revisions.get(index).unloadCode();
      // A loaded state belongs to the revision that computed it, which this worker may learn of
      // only afterwards.
      if (current == revisions.get(index)) {
        cancelHandoff();
        current = revisions.get(index + 1);
        addToWatchList();
      }
    }
    int nextIndex = revisions.indexOf(current) + 1;
    if (state != null
        && handoff == null
        && nextIndex < revisions.size()
        && revisions.get(nextIndex).getInstance() != null) {
      handoff =
          new StateHandoff(state, revisions.get(nextIndex), services.pacer(), this::reportChange);
      observeTicks();
    }
  }

  /**
   * Gives the state to {@code revision} for the step of {@code tick}. Returns false if that is not
   * possible yet.
   */
  public boolean enterRevision(ReplicaRevision revision, long tick) {
    startIfActivated();
    if (state == null || isStepping() || getNextTick() != tick || revision.getInstance() == null) {
      return false;
    }
    if (handoff != null && handoff.getSuccessor() == revision && handoff.isPrepared()) {
      saveRestorePoint(revision);
      State previous = state;
      state = handoff.finish();
      migrationTick = state.equals(previous) ? migrationTick : tick;
      handoff = null;
      current = revision;
      reportChange();
    }
    return current == revision;
  }

  /** Records that this replica's own output or snapshot has differed from its peers'. */
  public void markSuspect() {
    suspicionEndTick = Long.MAX_VALUE;
    divergenceTick = getNextTick();
    observeTicks();
    addToWatchList();
  }

  /** Records a live output at {@code tick} that is not absent. */
  void recordLiveOutput(long tick) {
    suspicionEndTick = Math.min(suspicionEndTick, tick);
  }

  /**
   * Returns true from a divergence until a cut covers a later output. The peers' state repairs no
   * fault outside the state, and only a cut shows that a quorum has compared that output.
   */
  public boolean isSuspect() {
    return plan.cutTick() < suspicionEndTick;
  }

  public void awaitCut() {
    isAwaitingCut = true;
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

  public boolean isAwaitingCut() {
    return isAwaitingCut;
  }

  public StepHistory getHistory() {
    return history;
  }

  public long getFirstUncomputedTick() {
    return Math.max(firstUncomputedTick, cursor == null ? 0 : cursor.getSteppedEndTick());
  }

  /**
   * Writes the state after the halt tick, if the dispute needs it. A candidate from before a
   * restart stays.
   */
  public void writeHaltSnapshot() {
    WorkerAssignment.Halt halt = requireNonNull(plan.halt());
    if (halt.needsSnapshot()
        && !(halt.tick() == halt.candidateTick()
            && services.writer().hasSnapshot(getStreamId(), halt.tick()))) {
      services.writer().write(openImage());
      haltSnapshotTick = halt.tick();
    }
  }

  /**
   * Returns what a dispute needs of a replica with a {@link WorkerAssignment.Halt}, or null until
   * that is known.
   */
  public @Nullable ReplicaHistory reportHaltedHistory() {
    WorkerAssignment.Halt halt = requireNonNull(plan.halt());
    long lastTick = getNextTick() == UNKNOWN_TICK ? 0 : getNextTick() - 1;
    if (!halt.needsSnapshot() && halt.firstReportedTick() != 0) {
      return history.createReport(getStreamId(), halt.firstReportedTick(), lastTick);
    }
    if (!halt.needsSnapshot() || (state != null && lastTick > halt.tick())) {
      return new ReplicaHistory(getStreamId(), List.of(), 0, null, lastTick);
    }
    boolean isComplete =
        replicaState == ReplicaState.RETIRED
            || (haltSnapshotTick == halt.tick()
                && !services.writer().isPending(getStreamId(), halt.tick()));
    return isComplete
        ? history.createReport(getStreamId(), halt.firstReportedTick(), halt.tick())
        : null;
  }

  /** Gives up any state for one whose next step is that of {@code tick}. */
  public void startLoading(long tick) {
    if (replicaState != ReplicaState.DIVERGED) {
      discardState(ReplicaState.EMPTY);
    }
    setReplicaState(ReplicaState.LOADING);
    setNextTick(tick);
  }

  /**
   * Takes over the state that was being loaded. One that waits for its activation is behind
   * nothing.
   */
  public void installState(State newState) {
    setReplicaState(getNextTick() == UNKNOWN_TICK ? ReplicaState.LIVE : ReplicaState.CATCHING_UP);
    state = newState;
    migrationTick = 0;
    isAwaitingCut = false;
    current = revisions.getFirst();
    startTick = getNextTick() == UNKNOWN_TICK ? 0 : getNextTick();
    if (startTick != 0) {
      history.startAfter(startTick - 1, newState.getHistoryHash());
      firstUncomputedTick = Math.max(firstUncomputedTick, startTick);
    }
    prepareRevisions();
  }

  /**
   * Withdraws every output that was computed from the state, and frees it. In the middle of a tick,
   * the fragment frees it afterwards instead of publishing.
   */
  public void discardState(ReplicaState next) {
    outputLogs.forEach(OutputLog::close);
    outputLogs.clear();
    imageRequests.refuseAll();
    history.clear();
    haltSnapshotTick = 0;
    if (isStepping()) {
      abandonedState = next;
    } else {
      freeState(next);
      setNextTick(UNKNOWN_TICK);
    }
  }

  /** Discards the state, which differs from its peers'. */
  public void markDiverged() {
    requireNonNull(current).handleDivergence(services);
    discardState(ReplicaState.DIVERGED);
  }

  /** Frees the state of a replica that has left this worker. It must be between ticks. */
  public void release() {
    isAssigned = false;
    outputLogs.forEach(log -> log.removeReplica(this));
    outputLogs.clear();
    discardState(ReplicaState.RETIRED);
  }

  /**
   * Leaves the outputs of this temporary replica to {@code original}, so that no consumer needs the
   * same replay again.
   */
  public void passOutputsTo(Replica original) {
    outputLogs.forEach(log -> log.passTo(original));
    outputLogs.clear();
  }

  /** Ends a tick whose outputs must not be published. */
  void abandonTick() {
    discardState(abandonedState);
  }

  /** Stops at the removal tick. */
  public void retire() {
    freeState(ReplicaState.RETIRED);
    setNextTick(getRemovalTick());
    declareEarlierOutputsExpired();
  }

  /**
   * A consumer that lacks earlier outputs learns that it must ask for a replay, also before this
   * replica steps again.
   */
  public void declareEarlierOutputsExpired() {
    services.outputLogs().openLog(List.of(this), getNextTick(), true).finish();
  }

  /**
   * A shared log also closes because of its other replicas. Without any log up to the next tick, a
   * consumer would wait for ticks that this replica has already stepped.
   */
  void declareLostOutputsExpired() {
    if (state != null
        && getNextTick() != UNKNOWN_TICK
        && getNextTick() > getReplayTick()
        && outputLogs.stream().noneMatch(log -> log.reachesTick(getNextTick()))) {
      declareEarlierOutputsExpired();
    }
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
   * Returns true if the state is that after {@code tick}, and not yet migrated for the next one.
   */
  boolean hasStateAfter(long tick) {
    return tick == getNextTick() - 1 && migrationTick != getNextTick();
  }

  /** Returns an image of the current state. */
  public SnapshotImage openImage() {
    return new LiveImage(getStreamId(), getNextTick() - 1, requireNonNull(state).openSnapshot());
  }

  /** Returns the revision in force in {@code epoch}, or else the first. */
  public ReplicaRevision getRevision(long epoch) {
    int index = revisions.size() - 1;
    while (index > 0 && revisions.get(index).getEpoch() > epoch) {
      index--;
    }
    return revisions.get(index);
  }

  public List<ReplicaRevision> getRevisions() {
    return revisions;
  }

  public ReplicaRevision getNewestRevision() {
    return revisions.getLast();
  }

  /** Returns true if the newest revision could step as soon as it is activated. */
  public boolean isNewestRevisionPrepared() {
    ReplicaRevision newest = revisions.getLast();
    return newest.getInstance() != null
        && newest.getFailure() == null
        && (newest == current
            || (handoff != null && handoff.getSuccessor() == newest && handoff.isPrepared()));
  }

  /**
   * Returns the first tick of a replay from the cut, or {@link #UNKNOWN_TICK} before the component
   * is activated.
   */
  public long getReplayTick() {
    return Math.max(plan.cutTick() + 1, getActivationTick(revisions.getFirst()));
  }

  /** Returns the tick at which the component is removed, or {@link Epoch#NOT_ACTIVATED}. */
  public long getRemovalTick() {
    ReplicaRevision newest = revisions.getLast();
    return newest.getDefinition() == null ? getActivationTick(newest) : Epoch.NOT_ACTIVATED;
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

  public long getNextTick() {
    return cursor == null ? ownNextTick : cursor.getNextTick();
  }

  /** Returns true if the current state follows from this replica's own step of {@code tick}. */
  public boolean hasStepped(long tick) {
    return state != null && tick >= startTick && tick < getNextTick();
  }

  /** Returns true if the state from before the activation of {@code epoch} is gone. */
  public boolean hasPassedActivation(long epoch) {
    return replicaState == ReplicaState.RETIRED || (current != null && current.getEpoch() >= epoch);
  }

  public boolean retainsOutput(long tick) {
    return outputLogs.stream().anyMatch(log -> log.contains(tick));
  }

  /** Returns true in the middle of a tick. Nothing else may use the state meanwhile. */
  public boolean isStepping() {
    return cursor != null && cursor.isStepping();
  }

  public @Nullable State getState() {
    return state;
  }

  public @Nullable ReplicaRevision getCurrentRevision() {
    return current;
  }

  public @Nullable StateHandoff getHandoff() {
    return handoff;
  }

  public @Nullable ReplicaStatistics getStatistics() {
    return statistics;
  }

  public ImageRequests getImageRequests() {
    return imageRequests;
  }

  /** Returns true if the manager must be told the size of the state. */
  public boolean hasReportedSize() {
    return state != null && (state.getSizeBytes() >= MIN_REPORTED_STATE_BYTES || state.hasGrown());
  }

  /** Returns true if the state lacks the current revision's format, after a failed migration. */
  public boolean hasUnmigratedState() {
    Instance instance = current == null ? null : current.getInstance();
    return state != null && instance != null && !instance.canRunOn(state);
  }

  public void reportChange() {
    addToWatchList();
    onChange.run();
  }

  /**
   * Returns true if a status says nothing about this replica, except through its cursor. Its steps
   * cannot change that, and whatever else can must call {@link #addToWatchList}.
   */
  boolean isSteady() {
    if (!isAssigned) {
      return replicaState == ReplicaState.RETIRED;
    }
    if (plan.halt() != null
        || isSuspect()
        || revisions.stream().anyMatch(revision -> revision.getLoadFailure() != null)) {
      return false;
    }
    return replicaState == ReplicaState.RETIRED
        || (cursor != null
            && cursor.isReportingProgress()
            && !hasUnmigratedState()
            && !hasReportedSize()
            && !requireNonNull(state).isGrowable());
  }

  boolean mayReportProgress() {
    return isAssigned && plan.halt() == null;
  }

  void joinCursor(TickCursor newCursor, int slot) {
    leaveCursor();
    cursor = newCursor;
    cursorSlot = slot;
    if (isTickObserver()) {
      observeTicks();
    }
  }

  boolean hasCursor(TickCursor expected) {
    return cursor == expected;
  }

  /** Returns true if this replica has work after each tick. */
  boolean isTickObserver() {
    return handoff != null
        || imageRequests.getFirstTick() != Long.MAX_VALUE
        || suspicionEndTick == Long.MAX_VALUE;
  }

  /** Makes the cursor call {@link #handleTickEnd}, for as long as this is a tick observer. */
  void observeTicks() {
    if (cursor != null) {
      cursor.addObserver(cursorSlot);
    }
  }

  void handleTickEnd() {
    imageRequests.serveDueRequests(getNextTick() - 1);
    if (handoff != null) {
      handoff.catchUp();
    }
  }

  void addOutputLog(OutputLog log) {
    outputLogs.removeIf(OutputLog::isClosed);
    outputLogs.add(log);
  }

  /**
   * With its peers' state and a new instance, nothing is left of the replica that was wrong, as
   * after a restart.
   */
  private void endIdleSuspicion() {
    if (suspicionEndTick == Long.MAX_VALUE
        && current != null
        && plan.cutTick() - divergenceTick
            > services.epochs().getTiming().countTicks(MAX_IDLE_SUSPICION_US)) {
      current.replaceInstance(services);
      suspicionEndTick = getNextTick();
    }
  }

  private void addToWatchList() {
    services.watchList().addReplica(this);
  }

  private void setNextTick(long tick) {
    leaveCursor();
    ownNextTick = tick;
  }

  private void leaveCursor() {
    if (cursor != null) {
      ownNextTick = cursor.getNextTick();
      firstUncomputedTick = getFirstUncomputedTick();
      cursor.close();
      cursor = null;
    }
  }

  private void startIfActivated() {
    if (state != null && getNextTick() == UNKNOWN_TICK) {
      setNextTick(getActivationTick(revisions.getFirst()));
    }
  }

  private long getActivationTick(ReplicaRevision revision) {
    return services.epochs().getActivationTick(revision.getEpoch());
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
    leaveCursor();
    abandonedState = ReplicaState.DIVERGED;
    cancelHandoff();
    imageRequests.refuseAll();
    if (state != null) {
      state.close();
    }
    state = null;
    current = null;
    reportChange();
  }

  private void cancelHandoff() {
    if (handoff != null) {
      handoff.cancel();
      handoff = null;
    }
  }
}

package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.migration.SupersededTransitions;
import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.NetworkHistory;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Applies the log entries that take a queued change from one {@link ChangeState} to the next. */
final class ChangeLifecycle {
  private final ClusterState state;
  private final ChangeQueue changes;
  private final AdministrationLog administration;

  /** The last version of the desired state that has made earlier plans void. */
  private long planningVersion;

  private List<ChangeStatus.Rehearsal> heldRehearsals;
  private NetworkHistory history;

  ChangeLifecycle(ClusterState state, ClusterState.Snapshot snapshot) {
    this.state = state;
    changes = state.getChanges();
    administration = state.getAdministration();
    planningVersion = snapshot.planningVersion();
    heldRehearsals = snapshot.heldRehearsals();
    history =
        HistoryRecorder.restoreRunningVersions(snapshot.history(), snapshot.desired().deployment());
  }

  long getPlanningVersion() {
    return planningVersion;
  }

  List<ChangeStatus.Rehearsal> getHeldRehearsals() {
    return heldRehearsals;
  }

  NetworkHistory getHistory() {
    return history;
  }

  void prepareChange(long index, LogEntry.Prepare prepare) {
    Change change = changes.find(prepare.transition().changeId());
    if (change != null
        && change.state() == ChangeState.QUEUED
        && state.isPlanValid(prepare.baseVersion())
        && state.getOrder().findBlocker(change) == null) {
      planningVersion = index;
      changes.update(change.withPreparation(prepare));
      state.setDesired(state.getDesired().withTransition(index, prepare));
    }
  }

  void requeueChange(long index, long epoch) {
    findTransition(epoch, ChangeState.PREPARING, ChangeState.HELD)
        .or(
            () ->
                findTransition(epoch, ChangeState.COMMITTED)
                    .filter(
                        committed ->
                            SupersededTransitions.isSuperseded(committed, state.getDesired())))
        .ifPresent(transition -> returnToQueue(index, state.getChange(transition)));
  }

  /** Discards the transition of {@code change}. A change that was committed keeps that decision. */
  void returnToQueue(long index, Change change) {
    changes.update(
        Change.createQueued(change.submission(), change.request())
            .withState(ChangeState.QUEUED, change.decision()));
    state.setDesired(state.getDesired().withRollback(index, getTransition(change)));
  }

  void deferChange(long index, long epoch) {
    findTransition(epoch, ChangeState.PREPARING, ChangeState.HELD)
        .filter(transition -> !transition.isDeferred() && transition.scope() != null)
        .ifPresent(
            transition -> state.setDesired(state.getDesired().withDeferral(index, transition)));
  }

  void resumeChange(long index, long epoch) {
    findTransition(epoch, ChangeState.PREPARING)
        .filter(Transition::isDeferred)
        .ifPresent(
            transition -> state.setDesired(state.getDesired().withResumption(index, transition)));
  }

  void holdChange(LogEntry.Hold hold) {
    findTransition(hold.epoch(), ChangeState.PREPARING)
        .filter(this::isNextToCommit)
        .map(state::getChange)
        .ifPresent(
            change -> {
              addHeldRehearsals(hold.rehearsals());
              changes.update(change.withState(ChangeState.HELD, change.decision()));
            });
  }

  void approveChange(long index, LogEntry.Approve approval) {
    Change change = changes.find(approval.changeId());
    Origin origin = approval.origin();
    if (change != null && change.state() == ChangeState.HELD && mayCommit(change, origin)) {
      if (isNextToCommit(getTransition(change))) {
        recordCommit(index, change.withCommit(origin, List.of()));
      } else {
        changes.update(change.withState(ChangeState.PREPARING, origin));
      }
    }
  }

  void commitChange(long index, LogEntry.Commit commit) {
    findTransition(commit.epoch(), ChangeState.PREPARING, ChangeState.HELD)
        .filter(this::isNextToCommit)
        .map(state::getChange)
        .filter(change -> mayCommit(change, commit.origin()))
        .ifPresent(
            change -> recordCommit(index, change.withCommit(commit.origin(), commit.warnings())));
  }

  void applyChanges(long index, LogEntry.Apply batch) {
    for (LogEntry.Apply apply : batch.splitByEpoch()) {
      findTransition(apply.epoch().number(), ChangeState.COMMITTED)
          .filter(transition -> state.getDesired().listPredecessors(transition).isEmpty())
          .ifPresent(transition -> applyChange(index, transition, apply));
    }
  }

  void abortChange(long index, LogEntry.Abort abort) {
    Change change = changes.find(abort.changeId());
    if (change == null || change.isCommitted() || change.state().isFinal()) {
      return;
    }
    boolean isQueued = change.state() == ChangeState.QUEUED;
    if (!isQueued) {
      state.setDesired(state.getDesired().withRollback(index, getTransition(change)));
    }
    finishChange(
        index,
        change.withState(isQueued ? ChangeState.REFUSED : ChangeState.ROLLED_BACK, abort.origin()),
        Change.Result.ofAbort(abort));
  }

  private void recordCommit(long index, Change committed) {
    changes.update(committed);
    state.setDesired(
        state.getSignals().addCommit(index, getTransition(committed), state.getDesired()));
  }

  private void applyChange(long index, Transition transition, LogEntry.Apply apply) {
    if (transition.isRewiring()) {
      planningVersion = index;
    }
    Change change = state.getChange(transition);
    DesiredState desired = state.getDesired();
    Network running = desired.deployment().network();
    Network network = requireNonNull(state.resolveNetwork(change, running));
    NetworkDiff diff = NetworkDiff.compute(running, network);
    recordActivation(change, transition, apply, diff);
    if (change.isRevert()) {
      state.getOvertaking().revertInQueuedChanges(change, running, network, state.getOrder());
    }
    state.setDesired(desired.withActivation(index, transition, apply, network));
    Change audited =
        change.isRevert() && change.getRevertRules().auditsEffects()
            ? change.withArtifactsOf(diff.createNewEntries())
            : change;
    finishChange(
        index,
        audited.withState(ChangeState.APPLIED, change.decision()),
        Change.Result.ofActivation(
            apply,
            new Change.Details(diff, transition.listSubstations(), true, apply.failingNames())));
  }

  /** Updates the signals, the audit record and the history, before the desired state changes. */
  private void recordActivation(
      Change change, Transition transition, LogEntry.Apply apply, NetworkDiff diff) {
    DesiredState desired = state.getDesired();
    long tick = apply.epoch().activationTick();
    state.getSignals().addActivation(transition, desired.deployment(), diff, tick);
    administration.addStateReplacement(change, transition, apply.unixUs());
    desired
        .findRestore(change.getId())
        .ifPresent(restore -> administration.restoreSafeguards(restore, change, apply.unixUs()));
    history =
        HistoryRecorder.addActivation(
            history,
            transition,
            tick,
            streamId ->
                !desired.deployment().components().containsKey(streamId)
                    && !desired.savedStates().originsByStream().containsKey(streamId));
  }

  private void finishChange(long index, Change change, Change.Result result) {
    DesiredState desired = state.getDesired();
    changes.update(change.withResult(result));
    changes.dropOldest(applied -> applied.mayBeWatched(desired, result.finishedUs()));
    state.setDesired(state.getImports().releaseImports(index, desired, changes.getUnfinished()));
    state.getArtifacts().deleteUnused(state::collectUsedSha256s, changes.getLastSequence());
  }

  private void addHeldRehearsals(List<ChangeStatus.Rehearsal> added) {
    Stream<ChangeStatus.Rehearsal> retained =
        state.getDesired().transitions().stream()
            .filter(transition -> state.getChange(transition).state() == ChangeState.HELD)
            .flatMap(transition -> transition.selectRehearsals(heldRehearsals).stream());
    heldRehearsals = Stream.concat(retained, added.stream()).toList();
  }

  private boolean isNextToCommit(Transition transition) {
    return !transition.isDeferred() && state.findUncommittedPredecessor(transition).isEmpty();
  }

  private boolean mayCommit(Change change, Origin origin) {
    return !administration.isFrozenFor(change)
        && administration.isApprovedBy(change, origin.user());
  }

  private Transition getTransition(Change change) {
    return requireNonNull(state.getDesired().findTransition(change.getId()));
  }

  /** Returns the transition of {@code epoch}, if its change is in one of {@code expectedStates}. */
  private Optional<Transition> findTransition(long epoch, ChangeState... expectedStates) {
    return state.getDesired().transitions().stream()
        .filter(transition -> transition.epoch() == epoch)
        .findFirst()
        .filter(
            transition -> List.of(expectedStates).contains(state.getChange(transition).state()));
  }
}

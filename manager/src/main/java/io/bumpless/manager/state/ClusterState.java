package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.migration.LogMigration;
import io.bumpless.manager.signal.SignalLog;
import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.model.Network;
import io.bumpless.model.Since;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.StateImport;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that managers replicate, and the deterministic effect of each log entry on it. */
public final class ClusterState {

  /**
   * The whole state, immutable.
   *
   * @param deletedImportIds the imports that are stored only because an unfinished change names
   *     them
   * @param maintenanceVersion the last version that maintenance or a resolution has made
   * @param planningVersion the last version that has made earlier plans void; see {@link
   *     LogEntry.Prepare}
   */
  public record Snapshot(
      DesiredState desired,
      List<Change> changes,
      List<Artifacts.Stored> artifacts,
      List<ChangeStatus.Rehearsal> heldRehearsals,
      Administration administration,
      NetworkHistory history,
      @Since(2) List<Rollout> rollouts,
      @Since(3) List<LogEntry.Part> entryParts,
      @Since(3) List<Long> deletedImportIds,
      @Since(4) long maintenanceVersion,
      @Since(4) long planningVersion,
      @Since(4) SignalLog.Snapshot signals) {
    public static final Snapshot EMPTY =
        new Snapshot(
            DesiredState.EMPTY,
            List.of(),
            List.of(),
            List.of(),
            Administration.EMPTY,
            NetworkHistory.EMPTY,
            List.of(),
            List.of(),
            List.of(),
            0,
            0,
            SignalLog.Snapshot.EMPTY);
  }

  private final ChangeQueue changes;
  private final Artifacts artifacts;
  private final AdministrationLog administration;
  private final Rollouts rollouts;
  private final EntryParts entryParts;
  private final ImportLog imports;
  private SignalLog signals;
  private final Overtaking overtaking;
  private DesiredState desired;
  private long maintenanceVersion;
  private long planningVersion;
  private NetworkHistory history;
  private List<ChangeStatus.Rehearsal> heldRehearsals;
  private @Nullable ChangeOrder order;
  private final NeighborIndex neighbors = new NeighborIndex();
  private final RegionIndex regions = new RegionIndex();

  public ClusterState(Snapshot snapshot) {
    desired = snapshot.desired();
    maintenanceVersion = snapshot.maintenanceVersion();
    planningVersion = snapshot.planningVersion();
    history =
        HistoryRecorder.restoreRunningVersions(snapshot.history(), snapshot.desired().deployment());
    rollouts = new Rollouts(snapshot.rollouts());
    entryParts = new EntryParts(snapshot.entryParts());
    changes = new ChangeQueue(snapshot.changes());
    artifacts = new Artifacts(snapshot.artifacts());
    heldRehearsals = snapshot.heldRehearsals();
    administration = new AdministrationLog(snapshot.administration());
    imports = new ImportLog(administration, snapshot.deletedImportIds());
    signals = new SignalLog(snapshot.signals());
    overtaking = new Overtaking(changes, administration);
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        desired,
        changes.getAll(),
        artifacts.getAll(),
        heldRehearsals,
        administration.createSnapshot(),
        history,
        rollouts.getAll(),
        entryParts.getAll(),
        imports.getDeletedIds(),
        maintenanceVersion,
        planningVersion,
        signals.createSnapshot());
  }

  public DesiredState getDesired() {
    return desired;
  }

  /** Only the migration of an earlier format changes the state without an entry. */
  public void replaceDesired(DesiredState converted) {
    desired = converted;
    order = null;
  }

  /** Drops the deleted imports at once, as the migration of an earlier format requires. */
  public void releaseDeletedImports(long index) {
    replaceDesired(imports.releaseImports(index, desired, List.of()));
  }

  public NetworkHistory getHistory() {
    return history;
  }

  public ChangeQueue getChanges() {
    return changes;
  }

  public Rollouts getRollouts() {
    return rollouts;
  }

  public SignalLog getSignals() {
    return signals;
  }

  public Artifacts getArtifacts() {
    return artifacts;
  }

  /** Returns the hashes of the JARs that must stay stored. */
  public List<String> collectUsedSha256s() {
    return Artifacts.collectUsedSha256s(desired.deployment(), changes, rollouts);
  }

  public AdministrationLog getAdministration() {
    return administration;
  }

  /** Returns the imports that no operator has deleted. */
  public List<StateImport> listImports() {
    return imports.listImports(desired.savedStates());
  }

  public ChangeOrder getOrder() {
    if (order == null) {
      order = new ChangeOrder(changes, desired.deployment(), neighbors, regions);
    }
    return order;
  }

  public boolean canStartRestore() {
    return desired.deployment().getEpoch().number() == 0 && changes.getUnfinished().isEmpty();
  }

  /** Returns false if a plan for the desired state of {@code baseVersion} must be made again. */
  public boolean isPlanValid(long baseVersion) {
    return baseVersion >= planningVersion;
  }

  /** Returns the first transition that must be committed before {@code transition} can be. */
  public Optional<Transition> findUncommittedPredecessor(Transition transition) {
    return desired.listPredecessors(transition).stream()
        .filter(other -> !getChange(other).isCommitted())
        .findFirst();
  }

  /** Returns true if {@code revert} may send the change of {@code transition} back to the queue. */
  public boolean canRequeue(Change revert, Transition transition) {
    Change running = getChange(transition);
    return !running.isCommitted() && overtaking.canOvertake(revert, running);
  }

  public Change getChange(Transition transition) {
    return requireNonNull(changes.find(transition.changeId()));
  }

  public List<Transition> getCommittedTransitions() {
    return desired.transitions().stream()
        .filter(transition -> getChange(transition).isCommitted())
        .toList();
  }

  /** Returns the rehearsals with which the change of {@code transition} was held. */
  public List<ChangeStatus.Rehearsal> getHeldRehearsals(Transition transition) {
    return transition.selectRehearsals(heldRehearsals);
  }

  /**
   * Returns the network that {@code change} makes of {@code running}, or null if it reverts edits
   * that are no longer kept.
   */
  public @Nullable Network resolveNetwork(Change change, Network running) {
    if (change.request() != null) {
      return change.request().applyTo(running);
    }
    return changes.findDiff(change.submission().revertedId()) == null
        ? null
        : change.getRevertRules().revertIn(running, change, changes);
  }

  public void applyEntry(long index, LogEntry entry) {
    switch (entry) {
      case LogEntry.Submit(ChangeRequest request, Origin origin) ->
          submit(index, request, origin, "");
      case LogEntry.SubmitDifference difference -> submitDifference(index, difference);
      case LogEntry.StartRollout(Rollout rollout) -> rollouts.add(rollout);
      case LogEntry.StartWave wave -> startWave(index, wave);
      case LogEntry.SetRolloutState update -> setRolloutState(index, update);
      case LogEntry.Revert revert -> submitRevert(index, revert);
      case LogEntry.RecordOutage outage -> changes.addOutage(outage);
      case LogEntry.Part part ->
          entryParts.addPart(part).ifPresent(whole -> applyEntry(index, whole));
      case LogEntry.Requeue(long epoch) ->
          findTransition(epoch)
              .filter(
                  transition ->
                      desired.isSuperseded(transition) || !getChange(transition).isCommitted())
              .ifPresent(transition -> requeue(index, transition.changeId()));
      case LogEntry.Prepare prepare -> prepare(index, prepare);
      case LogEntry.Defer(long epoch) ->
          findTransition(epoch, ChangeState.PREPARING, ChangeState.HELD)
              .filter(transition -> !transition.isDeferred() && transition.scope() != null)
              .ifPresent(transition -> desired = desired.withDeferral(index, transition));
      case LogEntry.Resume(long epoch) ->
          findTransition(epoch, ChangeState.PREPARING)
              .filter(Transition::isDeferred)
              .ifPresent(transition -> desired = desired.withResumption(index, transition));
      case LogEntry.Hold hold ->
          findTransition(hold.epoch(), ChangeState.PREPARING)
              .filter(this::isNextToCommit)
              .map(this::getChange)
              .ifPresent(
                  change -> {
                    addHeldRehearsals(hold.rehearsals());
                    changes.update(change.withState(ChangeState.HELD, change.decision()));
                  });
      case LogEntry.Approve(String changeId, Origin origin) -> approve(changeId, origin);
      case LogEntry.Commit(long epoch, Origin origin, List<String> warnings) ->
          findTransition(epoch, ChangeState.PREPARING, ChangeState.HELD)
              .filter(this::isNextToCommit)
              .map(this::getChange)
              .filter(change -> mayCommit(change, origin))
              .ifPresent(change -> changes.update(change.withCommit(origin, warnings)));
      case LogEntry.Apply batch -> {
        for (LogEntry.Apply apply : batch.splitByEpoch()) {
          findTransition(apply.epoch().number(), ChangeState.COMMITTED)
              .filter(transition -> desired.listPredecessors(transition).isEmpty())
              .ifPresent(transition -> finishApplied(index, transition, apply));
        }
      }
      case LogEntry.Abort abort -> abort(index, abort);
      case LogEntry.Maintain maintain -> {
        if (maintain.baseVersion()
                >= (maintain.replacedHostings() == null ? desired.version() : maintenanceVersion)
            && !signals.needsRecordsOf(maintain.cuts())) {
          maintenanceVersion = index;
          desired = desired.withMaintenance(index, maintain);
        }
      }
      case LogEntry.Relocate relocate -> {
        if (relocate.baseVersion() >= maintenanceVersion
            && RelocationConflicts.isApplicable(relocate, desired)) {
          desired =
              desired.withDeployment(index, desired.deployment().withHostings(relocate.hostings()));
          maintenanceVersion = index;
          administration.addRelocations(relocate.relocations());
        }
      }
      case LogEntry.Resolve resolve -> {
        if (resolve.baseVersion() == desired.version()) {
          maintenanceVersion = index;
          desired =
              desired.withDeployment(
                  index,
                  desired
                      .deployment()
                      .withHostings(resolve.hostings())
                      .withTrusts(resolve.trusts())
                      .withCutTicks(resolve.cutTicks()));
          resolve
              .descriptions()
              .forEach(line -> administration.addAction(resolve.origin(), line, "resolution"));
          for (long epoch : resolve.requeuedEpochs()) {
            findTransition(epoch, ChangeState.PREPARING, ChangeState.HELD)
                .ifPresent(transition -> requeue(index, transition.changeId()));
          }
        }
      }
      case LogEntry.ChangeMembers change ->
          desired = GroupMembers.applyEdits(index, desired, change, administration);
      case LogEntry.Drain(String node, boolean isDrained, Origin origin) -> {
        if (desired.drainedNodes().contains(node) != isDrained) {
          desired = desired.withDrained(index, node, isDrained);
          administration.addAction(origin, (isDrained ? "drained " : "undrained ") + node, "");
        }
      }
      case LogEntry.SetSafeguard(SafeguardRequest request, Origin origin) ->
          administration.setSafeguard(request, origin);
      case LogEntry.SendSignal sent -> signals.addValue(sent, desired);
      case LogEntry.RefreshSignal refresh -> signals.refreshValue(index, refresh, desired);
      case LogEntry.SettleSignals answers -> signals.settleOffers(answers, desired);
      case LogEntry.AddImport addition -> desired = imports.addImport(index, desired, addition);
      case LogEntry.DeleteImport deletion ->
          desired = imports.deleteImport(index, desired, deletion, changes.getUnfinished());
      case LogEntry.Audit(String description, Origin origin) ->
          administration.addAction(origin, description, "");
      case LogEntry.RestoreAudit(AuditRecord restored, Origin origin) ->
          restoreAudit(restored, origin);
      case LogEntry.StartRestore(RestoreRequest request) -> startRestore(index, request);
      case LogEntry.StoreArtifact(var chunk) ->
          artifacts.addStored(
              new Artifacts.Stored(chunk, changes.getLastSequence(), index, false),
              this::collectUsedSha256s);
      case LogEntry.AddArtifact file ->
          artifacts.addStored(
              Artifacts.Stored.ofFile(file, changes.getLastSequence(), index),
              this::collectUsedSha256s);
    }
    order = null;
  }

  private void addHeldRehearsals(List<ChangeStatus.Rehearsal> added) {
    Stream<ChangeStatus.Rehearsal> retained =
        desired.transitions().stream()
            .filter(transition -> getChange(transition).state() == ChangeState.HELD)
            .flatMap(transition -> getHeldRehearsals(transition).stream());
    heldRehearsals = Stream.concat(retained, added.stream()).toList();
  }

  private void restoreAudit(AuditRecord restored, Origin origin) {
    if (changes.isEmpty()) {
      changes.addAll(restored.changes());
      administration.prependActions(restored.actions());
      signals = new SignalLog(restored.signals().withoutPendingValues());
      administration.addAction(origin, "restored the audit record of a backup", "");
    } else if (canStartRestore() && restored.canExtend(changes)) {
      changes.addAll(restored.changes().subList(1, restored.changes().size()));
    }
  }

  private void startRestore(long index, RestoreRequest request) {
    if (canStartRestore()) {
      desired = desired.withSavedStates(index, desired.savedStates().withRestore(request));
    }
  }

  private ChangeRequest shareComponents(ChangeRequest request) {
    return request.base() != null
        ? request
        : request.withNetworks(
            null, NetworkDiff.shareComponents(desired.deployment().network(), request.network()));
  }

  private void submitDifference(long index, LogEntry.SubmitDifference difference) {
    Deployment deployment = desired.deployment();
    if (deployment.getEpoch().number() == difference.runningEpoch()) {
      ChangeRequest edits = difference.edits();
      enqueueRequest(
          index,
          edits.withNetworks(null, edits.applyTo(deployment.network())),
          difference.contentSha256(),
          difference.origin(),
          "");
    }
  }

  private void submit(long index, ChangeRequest request, Origin origin, String rolloutId) {
    enqueueRequest(
        index, shareComponents(request), request.computeContentSha256(), origin, rolloutId);
  }

  private void enqueueRequest(
      long index, ChangeRequest request, String contentSha256, Origin origin, String rolloutId) {
    long autoRevertMs = Math.max(request.autoRevertMs(), administration.getMinAutoRevertMs());
    // Reverting the first network would leave no network.
    boolean isFirst = desired.deployment().getEpoch().number() == 0;
    enqueue(
        index,
        Change.createQueued(
            request,
            contentSha256,
            changes.getLastSequence() + 1,
            origin,
            rolloutId,
            isFirst ? 0 : autoRevertMs));
  }

  private void submitRevert(long index, LogEntry.Revert entry) {
    RevertRequest request = entry.request();
    RevertRules rules = LogMigration.getRevertRules(entry.logVersion());
    // Watching an automatic revert could alternate between two defective versions forever.
    boolean isWatched = rules.isGuarded() && !entry.origin().user().equals(Origin.MANAGER);
    SavedStates saved = desired.savedStates();
    List<String> restoredNames =
        !rules.isGuarded() || !request.restoreState()
            ? List.of()
            : Stream.concat(saved.restorePoints().stream(), saved.pendingRestorePoints().stream())
                .filter(point -> point.changeId().equals(request.revertedId()))
                .flatMap(point -> point.snapshotsByComponent().keySet().stream())
                .toList();
    enqueue(
        index,
        Change.createQueued(
            entry,
            changes.getLastSequence() + 1,
            isWatched ? administration.getMinAutoRevertMs() : 0,
            restoredNames));
  }

  private void startWave(long index, LogEntry.StartWave wave) {
    Rollout rollout = rollouts.find(wave.rolloutId());
    if (rollout == null
        || rollout.state() != RolloutState.RUNNING
        || rollout.startedWaveCount() != wave.waveIndex()
        || !changes.hasCapacity(false)) {
      return;
    }
    ChangeRequest request = rollout.createNextWave();
    if (changes.find(request.id()) != null) {
      rollouts.update(
          rollout.withState(RolloutState.FAILED, "another change has the id " + request.id()));
    } else {
      submit(index, request, new Origin(rollout.origin().user(), wave.unixUs()), rollout.id());
      rollouts.update(rollout.withNextWaveStarted());
    }
  }

  private void setRolloutState(long index, LogEntry.SetRolloutState update) {
    Rollout rollout = rollouts.find(update.rolloutId());
    if (rollout == null || rollout.state().isFinal() || rollout.state() == update.state()) {
      return;
    }
    rollouts.update(rollout.withState(update.state(), update.reason()));
    String description =
        "rollout " + rollout.id() + " " + update.state().name().toLowerCase(Locale.ROOT);
    administration.addAction(update.origin(), description, update.reason());
    if (update.state().isFinal() && rollout.startedWaveCount() > 0) {
      abort(
          index,
          new LogEntry.Abort(
              rollout.getChangeId(rollout.startedWaveCount() - 1), description, update.origin()));
    }
  }

  private void enqueue(long index, Change change) {
    if (changes.find(change.getId()) != null || !changes.hasCapacity(change.isRevert())) {
      return;
    }
    changes.add(change, other -> overtaking.canOvertake(change, other));
    for (Transition transition : desired.transitions()) {
      if (canRequeue(change, transition)
          && getOrder().isOverlappedBy(getChange(transition), change)) {
        requeue(index, transition.changeId());
      }
    }
  }

  /** A change that was committed keeps that decision. */
  private void requeue(long index, String changeId) {
    Change change = requireNonNull(changes.find(changeId));
    changes.update(
        Change.createQueued(change.submission(), change.request())
            .withState(ChangeState.QUEUED, change.decision()));
    desired = desired.withRollback(index, requireNonNull(desired.findTransition(changeId)));
  }

  private void prepare(long index, LogEntry.Prepare prepare) {
    Transition transition = prepare.transition();
    Change change = changes.find(transition.changeId());
    if (change == null || change.state() != ChangeState.QUEUED) {
      return;
    }
    boolean isValid =
        transition.scope() == null
            ? transition.epoch() == desired.lastEpoch() + 1 && !getOrder().isRegionLocked(change)
            : isPlanValid(prepare.baseVersion()) && getOrder().findBlocker(change) == null;
    if (isValid) {
      planningVersion = index;
      changes.update(change.withPreparation(prepare));
      desired = desired.withTransition(index, prepare);
    }
  }

  private void approve(String changeId, Origin origin) {
    Change change = changes.find(changeId);
    if (change != null && change.state() == ChangeState.HELD && mayCommit(change, origin)) {
      changes.update(
          isNextToCommit(requireNonNull(desired.findTransition(changeId)))
              ? change.withCommit(origin, List.of())
              : change.withState(ChangeState.PREPARING, origin));
    }
  }

  private boolean isNextToCommit(Transition transition) {
    return !transition.isDeferred() && findUncommittedPredecessor(transition).isEmpty();
  }

  private boolean mayCommit(Change change, Origin origin) {
    return !administration.isFrozenFor(change)
        && administration.isApprovedBy(change, origin.user());
  }

  private void abort(long index, LogEntry.Abort abort) {
    Change change = changes.find(abort.changeId());
    if (change == null || change.isCommitted() || change.state().isFinal()) {
      return;
    }
    boolean isUntouched = change.state() == ChangeState.QUEUED;
    if (!isUntouched) {
      desired = desired.withRollback(index, requireNonNull(desired.findTransition(change.getId())));
    }
    finish(
        index,
        change.withState(
            isUntouched ? ChangeState.REFUSED : ChangeState.ROLLED_BACK, abort.origin()),
        new Change.Result(abort.origin().unixUs(), new Epoch(0, 0), abort.reason(), null));
  }

  private void finishApplied(long index, Transition transition, LogEntry.Apply apply) {
    Change change = getChange(transition);
    if (transition.scope() == null || transition.scope().isRewiring()) {
      planningVersion = index;
    }
    Network network = requireNonNull(resolveNetwork(change, desired.deployment().network()));
    NetworkDiff diff = NetworkDiff.compute(desired.deployment().network(), network);
    signals.addActivation(transition, desired.deployment(), diff, apply.epoch().activationTick());
    administration.addStateReplacement(change, transition, apply.unixUs());
    desired
        .findRestore(change.getId())
        .ifPresent(restore -> administration.restoreSafeguards(restore, change, apply.unixUs()));
    history =
        HistoryRecorder.addActivation(
            history,
            transition,
            apply.epoch().activationTick(),
            streamId ->
                !desired.deployment().components().containsKey(streamId)
                    && !desired.savedStates().originsByStream().containsKey(streamId));

    DesiredState activated = desired.withActivation(index, transition, apply, network);
    if (change.isRevert()) {
      overtaking.revertInQueuedChanges(change, desired.deployment().network(), network, getOrder());
    }
    desired = activated;
    finish(
        index,
        (change.isRevert() && change.getRevertRules().auditsEffects()
                ? change.withArtifactsOf(diff.createNewEntries())
                : change)
            .withState(ChangeState.APPLIED, change.decision()),
        new Change.Result(
            apply.unixUs(),
            apply.epoch(),
            "",
            new Change.Details(diff, transition.listSubstations(), true, apply.failingNames()),
            0,
            apply.epoch().activationTick(),
            false));
  }

  private void finish(long index, Change change, Change.Result result) {
    changes.update(change.withResult(result));
    changes.dropOldest(applied -> applied.mayBeWatched(desired, result.finishedUs()));
    desired = imports.releaseImports(index, desired, changes.getUnfinished());
    artifacts.deleteUnused(this::collectUsedSha256s, changes.getLastSequence());
  }

  private Optional<Transition> findTransition(long epoch) {
    return desired.transitions().stream()
        .filter(transition -> transition.epoch() == epoch)
        .findFirst();
  }

  /** Returns the transition of {@code epoch}, if its change is in one of {@code states}. */
  private Optional<Transition> findTransition(long epoch, ChangeState... states) {
    return findTransition(epoch)
        .filter(transition -> List.of(states).contains(getChange(transition).state()));
  }
}

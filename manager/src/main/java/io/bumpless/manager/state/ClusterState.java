package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.migration.LogMigration;
import io.bumpless.manager.signal.SignalLog;
import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.model.Network;
import io.bumpless.model.Since;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.StateImport;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Everything that managers replicate. It passes each log entry to the part that the entry edits.
 */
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
  private final Overtaking overtaking;
  private final ChangeLifecycle lifecycle;
  private final ChangeSubmissions submissions;
  private final RolloutWaves waves;
  private final MaintenanceLog maintenance;
  private final NeighborIndex neighbors = new NeighborIndex();
  private SignalLog signals;
  private DesiredState desired;
  private @Nullable ChangeOrder order;

  public ClusterState(Snapshot snapshot) {
    desired = snapshot.desired();

    rollouts = new Rollouts(snapshot.rollouts());
    entryParts = new EntryParts(snapshot.entryParts());
    changes = new ChangeQueue(snapshot.changes());
    artifacts = new Artifacts(snapshot.artifacts());

    administration = new AdministrationLog(snapshot.administration());
    imports = new ImportLog(administration, snapshot.deletedImportIds());
    signals = new SignalLog(snapshot.signals());
    overtaking = new Overtaking(changes, administration);
    lifecycle = new ChangeLifecycle(this, snapshot);
    submissions = new ChangeSubmissions(this, lifecycle);
    waves = new RolloutWaves(this, submissions, lifecycle);
    maintenance = new MaintenanceLog(this, snapshot.maintenanceVersion());
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        desired,
        changes.getAll(),
        artifacts.getAll(),
        lifecycle.getHeldRehearsals(),
        administration.createSnapshot(),
        lifecycle.getHistory(),
        rollouts.getAll(),
        entryParts.getAll(),
        imports.getDeletedIds(),
        maintenance.getVersion(),
        lifecycle.getPlanningVersion(),
        signals.createSnapshot());
  }

  public DesiredState getDesired() {
    return desired;
  }

  /** Only a log entry, or the migration of an earlier format, may call this. */
  public void setDesired(DesiredState newDesired) {
    desired = newDesired;
    order = null;
  }

  public NetworkHistory getHistory() {
    return lifecycle.getHistory();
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

  public EntryParts getEntryParts() {
    return entryParts;
  }

  public ImportLog getImports() {
    return imports;
  }

  Overtaking getOvertaking() {
    return overtaking;
  }

  /** Returns the imports that no operator has deleted. */
  public List<StateImport> listImports() {
    return imports.listImports(desired.savedStates());
  }

  public ChangeOrder getOrder() {
    if (order == null) {
      order = new ChangeOrder(changes, desired.deployment(), neighbors);
    }
    return order;
  }

  public boolean canStartRestore() {
    return desired.deployment().getEpoch().number() == 0 && changes.getUnfinished().isEmpty();
  }

  /** Returns false if a plan for the desired state of {@code baseVersion} must be made again. */
  public boolean isPlanValid(long baseVersion) {
    return baseVersion >= lifecycle.getPlanningVersion();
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
    return transition.selectRehearsals(lifecycle.getHeldRehearsals());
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

  /**
   * Applies an entry of the current format. {@link LogMigration} converts those of earlier ones.
   */
  public void applyEntry(long index, LogEntry entry) {
    switch (entry) {
      case LogEntry.Submit(ChangeRequest request, Origin origin) ->
          submissions.submitRequest(index, request, origin, "");
      case LogEntry.SubmitDifference difference -> submissions.submitDifference(index, difference);
      case LogEntry.Revert revert -> submissions.submitRevert(index, revert);
      case LogEntry.StartRollout(Rollout rollout) -> rollouts.add(rollout);
      case LogEntry.StartWave wave -> waves.startWave(index, wave);
      case LogEntry.SetRolloutState update -> waves.setRolloutState(index, update);
      case LogEntry.Prepare prepare -> lifecycle.prepareChange(index, prepare);
      case LogEntry.Requeue(long epoch) -> lifecycle.requeueChange(index, epoch);
      case LogEntry.Defer(long epoch) -> lifecycle.deferChange(index, epoch);
      case LogEntry.Resume(long epoch) -> lifecycle.resumeChange(index, epoch);
      case LogEntry.Hold hold -> lifecycle.holdChange(hold);
      case LogEntry.Approve approval -> lifecycle.approveChange(index, approval);
      case LogEntry.Commit commit -> lifecycle.commitChange(index, commit);
      case LogEntry.Apply batch -> lifecycle.applyChanges(index, batch);
      case LogEntry.Abort abort -> lifecycle.abortChange(index, abort);
      case LogEntry.RecordOutage outage -> changes.addOutage(outage);
      case LogEntry.Maintain maintain -> maintenance.applyMaintenance(index, maintain);
      case LogEntry.Relocate relocate -> maintenance.applyRelocation(index, relocate);
      case LogEntry.Resolve resolve -> maintenance.applyResolution(index, resolve);
      case LogEntry.Drain drain -> maintenance.applyDrain(index, drain);
      case LogEntry.ChangeMembers change ->
          setDesired(GroupMembers.applyEdits(index, desired, change, administration));
      case LogEntry.SendSignal sent -> signals.addValue(sent, desired);
      case LogEntry.RefreshSignal refresh -> signals.refreshValue(index, refresh, desired);
      case LogEntry.SettleSignals answers ->
          setDesired(signals.settleOffers(index, answers, desired));
      case LogEntry.AddImport addition -> setDesired(imports.addImport(index, desired, addition));
      case LogEntry.DeleteImport deletion ->
          setDesired(imports.deleteImport(index, desired, deletion, changes.getUnfinished()));
      case LogEntry.SetSafeguard(SafeguardRequest request, Origin origin) ->
          administration.setSafeguard(request, origin);
      case LogEntry.Audit(String description, Origin origin) ->
          administration.addAction(origin, description, "");
      case LogEntry.RestoreAudit(AuditRecord restored, Origin origin) ->
          restoreAudit(restored, origin);
      case LogEntry.StartRestore(RestoreRequest request) -> startRestore(index, request);
      case LogEntry.StoreArtifact(var chunk) ->
          addArtifact(new Artifacts.Stored(chunk, changes.getLastSequence(), index, false));
      case LogEntry.AddArtifact file ->
          addArtifact(Artifacts.Stored.ofFile(file, changes.getLastSequence(), index));
      case LogEntry.Part part ->
          entryParts.addPart(part).ifPresent(whole -> applyEntry(index, whole));
    }
    order = null;
  }

  private void addArtifact(Artifacts.Stored stored) {
    artifacts.addStored(stored, this::collectUsedSha256s);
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
      setDesired(desired.withSavedStates(index, desired.savedStates().withRestore(request)));
    }
  }
}

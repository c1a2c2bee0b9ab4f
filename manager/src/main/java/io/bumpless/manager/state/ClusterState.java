package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.model.Network;
import io.bumpless.model.Since;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.StateImport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that managers replicate, and the deterministic effect of each log entry on it. */
public final class ClusterState {

  private static final long SAFEGUARD_AUTO_REVERT_MS = Duration.ofMinutes(10).toMillis();

  /** The whole state, immutable. */
  public record Snapshot(
      DesiredState desired,
      List<Change> changes,
      List<Artifacts.Stored> artifacts,
      List<ChangeStatus.Rehearsal> heldRehearsals,
      Administration administration,
      NetworkHistory history,
      @Since(2) List<Rollout> rollouts) {
    public static final Snapshot EMPTY =
        new Snapshot(
            DesiredState.EMPTY,
            List.of(),
            List.of(),
            List.of(),
            Administration.EMPTY,
            NetworkHistory.EMPTY,
            List.of());
  }

  private final ChangeQueue changes;
  private final Artifacts artifacts;
  private final AdministrationLog administration;
  private final Rollouts rollouts;
  private DesiredState desired;
  private NetworkHistory history;
  private List<ChangeStatus.Rehearsal> heldRehearsals;
  private @Nullable ChangeOrder order;

  public ClusterState(Snapshot snapshot) {
    desired = snapshot.desired();
    history = snapshot.history();
    rollouts = new Rollouts(snapshot.rollouts());
    changes = new ChangeQueue(snapshot.changes());
    artifacts = new Artifacts(snapshot.artifacts());
    heldRehearsals = snapshot.heldRehearsals();
    administration = new AdministrationLog(snapshot.administration());
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        desired,
        changes.getAll(),
        artifacts.getAll(),
        heldRehearsals,
        administration.createSnapshot(),
        history,
        rollouts.getAll());
  }

  public DesiredState getDesired() {
    return desired;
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

  public Artifacts getArtifacts() {
    return artifacts;
  }

  public AdministrationLog getAdministration() {
    return administration;
  }

  public ChangeOrder getOrder() {
    if (order == null) {
      order = new ChangeOrder(changes, desired.deployment());
    }
    return order;
  }

  public boolean canStartRestore() {
    return desired.deployment().getEpoch().number() == 0 && changes.getUnfinished().isEmpty();
  }

  public List<Transition> getCommittedTransitions() {
    return desired.transitions().stream()
        .filter(transition -> requireNonNull(changes.find(transition.changeId())).isCommitted())
        .toList();
  }

  /** Returns the rehearsals with which the change of {@code transition} was held. */
  public List<ChangeStatus.Rehearsal> getHeldRehearsals(Transition transition) {
    Set<String> names = new HashSet<>();
    transition.edits().forEach(edit -> names.add(edit.spec().name()));
    transition.rehearsedStreamIds().stream()
        .flatMap(streamId -> Stream.ofNullable(desired.deployment().components().get(streamId)))
        .forEach(component -> names.add(component.spec().name()));
    return heldRehearsals.stream()
        .filter(rehearsal -> names.contains(rehearsal.component()))
        .toList();
  }

  /**
   * Returns the network that {@code change} makes of {@code running}, or null if it reverts edits
   * that are no longer kept.
   */
  public @Nullable Network resolveNetwork(Change change, Network running) {
    if (change.request() != null) {
      return change.request().applyTo(running);
    }
    NetworkDiff diff = changes.findDiff(change.submission().revertedId());
    return diff == null ? null : diff.revertIn(running);
  }

  public void applyEntry(long index, LogEntry entry) {
    switch (entry) {
      case LogEntry.Submit(ChangeRequest request, Origin origin) ->
          submit(index, request, origin, "");
      case LogEntry.StartRollout(Rollout rollout) -> rollouts.add(rollout);
      case LogEntry.StartWave wave -> startWave(index, wave);
      case LogEntry.SetRolloutState update -> setRolloutState(index, update);
      case LogEntry.Revert(RevertRequest request, Origin origin) ->
          enqueue(index, Change.createQueued(request, changes.getLastSequence() + 1, origin));
      case LogEntry.Prepare prepare -> prepare(index, prepare);
      case LogEntry.Hold hold ->
          findRunning(hold.epoch(), ChangeState.PREPARING)
              .ifPresent(
                  change -> {
                    addHeldRehearsals(hold.rehearsals());
                    changes.update(change.withState(ChangeState.HELD, change.decision()));
                  });
      case LogEntry.Commit(long epoch, Origin origin) ->
          findRunning(epoch, ChangeState.PREPARING, ChangeState.HELD)
              .filter(change -> !administration.isFrozenFor(change))
              .filter(change -> administration.isApprovedBy(change, origin.user()))
              .ifPresent(change -> changes.update(change.withState(ChangeState.COMMITTED, origin)));
      case LogEntry.Apply apply ->
          findRunning(apply.epoch().number(), ChangeState.COMMITTED)
              .ifPresent(change -> finishApplied(index, change, apply));
      case LogEntry.Abort abort -> abort(index, abort);
      case LogEntry.Maintain maintain -> {
        if (maintain.baseVersion() == desired.version()) {
          desired = desired.withMaintenance(index, maintain);
        }
      }
      case LogEntry.Resolve resolve -> {
        if (resolve.baseVersion() == desired.version()) {
          desired =
              desired.withDeployment(
                  index,
                  desired
                      .deployment()
                      .withHostings(resolve.hostings())
                      .withTrusts(resolve.trusts()));
          resolve
              .descriptions()
              .forEach(line -> administration.addAction(resolve.origin(), line, "resolution"));
        }
      }
      case LogEntry.Drain(String node, boolean isDrained, Origin origin) -> {
        if (desired.drainedNodes().contains(node) != isDrained) {
          desired = desired.withDrained(index, node, isDrained);
          administration.addAction(origin, (isDrained ? "drained " : "undrained ") + node, "");
        }
      }
      case LogEntry.SetSafeguard(SafeguardRequest request, Origin origin) ->
          administration.setSafeguard(request, origin);
      case LogEntry.AddImport addition -> addImport(index, addition);
      case LogEntry.DeleteImport(long id, Origin origin) -> deleteImport(index, id, origin);
      case LogEntry.Audit(String description, Origin origin) ->
          administration.addAction(origin, description, "");
      case LogEntry.RestoreAudit(AuditRecord restored, Origin origin) ->
          restoreAudit(restored, origin);
      case LogEntry.StartRestore(RestoreRequest request) -> startRestore(index, request);
      case LogEntry.StoreArtifact(var chunk) ->
          artifacts.add(new Artifacts.Stored(chunk, changes.getLastSequence()));
    }
    order = null;
  }

  private void addHeldRehearsals(List<ChangeStatus.Rehearsal> added) {
    Stream<ChangeStatus.Rehearsal> retained =
        desired.transitions().stream()
            .filter(transition -> findRunning(transition.epoch(), ChangeState.HELD).isPresent())
            .flatMap(transition -> getHeldRehearsals(transition).stream());
    heldRehearsals = Stream.concat(retained, added.stream()).toList();
  }

  private void restoreAudit(AuditRecord restored, Origin origin) {
    if (changes.isEmpty()) {
      changes.addAll(restored.changes());
      administration.prependActions(restored.actions());
      administration.addAction(origin, "restored the audit record of a backup", "");
    }
  }

  private void startRestore(long index, RestoreRequest request) {
    if (canStartRestore()) {
      desired = desired.withSavedStates(index, desired.savedStates().withRestore(request));
    }
  }

  private void addImport(long index, LogEntry.AddImport entry) {
    StateImport request = entry.request();
    SavedStates saved = desired.savedStates();
    if (saved.findImport(request.id()).isEmpty()
        && saved.imports().size() < SavedStates.MAX_IMPORT_COUNT) {
      SavedStates.Image image =
          new SavedStates.Image(
              request.parts().isEmpty()
                  ? SavedStateId.ofImport(index)
                  : SavedStateId.ofFirstPart(index),
              request.sizeBytes(),
              entry.holders());
      desired =
          desired.withSavedStates(index, saved.withImport(new SavedStates.Import(request, image)));
      administration.addAction(
          entry.origin(),
          "imported state %d (%d bytes, crc32c=%d)"
              .formatted(request.id(), request.sizeBytes(), request.crc32c()),
          "");
    }
  }

  private void deleteImport(long index, long id, Origin origin) {
    if (desired.savedStates().findImport(id).isPresent()) {
      desired = desired.withSavedStates(index, desired.savedStates().withoutImport(id));
      administration.addAction(origin, "deleted imported state " + id, "");
    }
  }

  private ChangeRequest shareComponents(ChangeRequest request) {
    return request.base() != null
        ? request
        : request.withNetworks(
            null, NetworkDiff.shareComponents(desired.deployment().network(), request.network()));
  }

  private void submit(long index, ChangeRequest request, Origin origin, String rolloutId) {
    long autoRevertMs =
        Math.max(
            request.autoRevertMs(),
            administration.isEnabled(Safeguard.AUTO_REVERT) ? SAFEGUARD_AUTO_REVERT_MS : 0);
    // Reverting the first network would leave no network.
    boolean isFirst = desired.deployment().getEpoch().number() == 0;
    enqueue(
        index,
        Change.createQueued(
            shareComponents(request),
            changes.getLastSequence() + 1,
            origin,
            rolloutId,
            isFirst ? 0 : autoRevertMs));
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
    changes.add(change);
    for (Transition transition : desired.transitions()) {
      Change running = requireNonNull(changes.find(transition.changeId()));
      if (change.isRevert()
          && !running.isCommitted()
          && !running.isRevert()
          && getOrder().haveOverlap(change, running)) {
        changes.update(Change.createQueued(running.submission(), running.request()));
        desired = desired.withRollback(index, transition);
      }
    }
  }

  private void prepare(long index, LogEntry.Prepare prepare) {
    Transition transition = prepare.transition();
    Change change = changes.find(transition.changeId());
    if (change != null
        && change.state() == ChangeState.QUEUED
        && transition.epoch() == desired.lastEpoch() + 1
        && getOrder().findBlocker(change) == null) {
      changes.update(change.withTransition(transition));
      desired =
          desired
              .withTransition(index, transition)
              .withSavedStates(index, desired.savedStates().withPreparation(prepare, desired));
    }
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
        change.withState(
            isUntouched ? ChangeState.REFUSED : ChangeState.ROLLED_BACK, abort.origin()),
        new Change.Result(abort.origin().unixUs(), new Epoch(0, 0), abort.reason(), null));
  }

  private void finishApplied(long index, Change change, LogEntry.Apply apply) {
    Transition transition = requireNonNull(desired.findTransition(change.getId()));
    Network network = requireNonNull(resolveNetwork(change, desired.deployment().network()));
    NetworkDiff diff = NetworkDiff.compute(desired.deployment().network(), network);
    administration.addStateReplacement(change, apply.unixUs());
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
    long previousEpoch = desired.deployment().getEpoch().number();
    DesiredState activated =
        desired.withActivation(index, transition, apply.epoch().activationTick(), network);
    if (change.isRevert()) {
      revertInQueuedChanges(change, previousEpoch, activated.deployment().getEpoch().number());
    }
    desired = activated;
    finish(
        change.withState(ChangeState.APPLIED, change.decision()),
        new Change.Result(
            apply.unixUs(),
            apply.epoch(),
            "",
            new Change.Details(diff, transition.listSubstations())));
  }

  /**
   * The files of overtaken changes still contain the reverted edits, and must not bring them back.
   */
  private void revertInQueuedChanges(Change revert, long previousEpoch, long revertEpoch) {
    NetworkDiff reverted = requireNonNull(changes.findDiff(revert.submission().revertedId()));
    for (Change queued : changes.getUnfinished()) {
      ChangeRequest request = queued.request();
      if (request != null
          && queued.submission().sequence() < revert.submission().sequence()
          && queued.state() == ChangeState.QUEUED
          && getOrder().haveOverlap(revert, queued)) {
        ChangeRequest updated =
            request.withNetworks(
                request.base() == null ? null : reverted.revertIn(request.base()),
                reverted.revertIn(request.network()));
        changes.update(
            Change.createQueued(
                queued.submission(),
                Objects.equals(request.baseEpoch(), previousEpoch)
                    ? updated.withBaseEpoch(revertEpoch)
                    : updated));
      }
    }
  }

  private void finish(Change change, Change.Result result) {
    changes.update(change.withResult(result));
    artifacts.deleteUnused(
        () -> Artifacts.collectUsedSha256s(desired.deployment(), changes, rollouts),
        changes.getLastSequence());
  }

  /** Returns the change whose transition has {@code epoch}, if it is in one of {@code states}. */
  private Optional<Change> findRunning(long epoch, ChangeState... states) {
    return desired.transitions().stream()
        .filter(transition -> transition.epoch() == epoch)
        .findFirst()
        .map(transition -> changes.find(transition.changeId()))
        .filter(change -> List.of(states).contains(change.state()));
  }
}

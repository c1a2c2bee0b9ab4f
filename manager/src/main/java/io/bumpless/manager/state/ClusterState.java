package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.StateImport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that managers replicate, and the deterministic effect of each log entry on it. */
public final class ClusterState {

  /** The whole state, immutable. */
  public record Snapshot(
      DesiredState desired,
      List<Change> changes,
      List<Artifacts.Stored> artifacts,
      List<ChangeStatus.Rehearsal> heldRehearsals,
      Administration administration,
      NetworkHistory history) {
    public static final Snapshot EMPTY =
        new Snapshot(
            DesiredState.EMPTY,
            List.of(),
            List.of(),
            List.of(),
            Administration.EMPTY,
            NetworkHistory.EMPTY);
  }

  private final ChangeQueue changes;
  private final Artifacts artifacts;
  private final AdministrationLog administration;
  private DesiredState desired;
  private NetworkHistory history;
  private List<ChangeStatus.Rehearsal> heldRehearsals;

  public ClusterState(Snapshot snapshot) {
    desired = snapshot.desired();
    history = snapshot.history();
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
        history);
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

  public Artifacts getArtifacts() {
    return artifacts;
  }

  public AdministrationLog getAdministration() {
    return administration;
  }

  /** Returns the rehearsals of the change that was held last. */
  public List<ChangeStatus.Rehearsal> getHeldRehearsals() {
    return heldRehearsals;
  }

  /**
   * Returns the network that {@code change} asks for, or null if it reverts edits that are no
   * longer kept.
   */
  public @Nullable Network resolveNetwork(Change change) {
    if (change.request() != null) {
      return change.request().network();
    }
    NetworkDiff diff = changes.findDiff(change.submission().revertedId());
    return diff == null ? null : diff.revertIn(desired.deployment().network());
  }

  public void applyEntry(long index, LogEntry entry) {
    switch (entry) {
      case LogEntry.Submit(ChangeRequest request, Origin origin) ->
          enqueue(
              index,
              Change.createQueued(shareComponents(request), changes.getLastSequence() + 1, origin));
      case LogEntry.Revert(RevertRequest request, Origin origin) ->
          enqueue(index, Change.createQueued(request, changes.getLastSequence() + 1, origin));
      case LogEntry.Prepare prepare -> prepare(index, prepare);
      case LogEntry.Hold hold ->
          findRunning(hold.epoch(), ChangeState.PREPARING)
              .ifPresent(
                  change -> {
                    heldRehearsals = hold.rehearsals();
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
          desired =
              desired.withDeployment(
                  index,
                  desired.deployment().withHostings(maintain.hostings()).withCuts(maintain.cuts()));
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
      case LogEntry.StoreArtifact(var chunk) ->
          artifacts.add(new Artifacts.Stored(chunk, changes.getLastSequence()));
    }
  }

  private void addImport(long index, LogEntry.AddImport entry) {
    StateImport request = entry.request();
    SavedStates saved = desired.savedStates();
    if (saved.findImport(request.id()).isEmpty()
        && saved.imports().size() < SavedStates.MAX_IMPORT_COUNT) {
      SavedStates.Image image =
          new SavedStates.Image(SavedStateId.ofImport(index), request.sizeBytes(), entry.holders());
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

  /** Records which state an applied change put in place of the running or initial one. */
  private void auditStateReplacement(Change change, long unixUs) {
    Change.Submission submission = change.submission();
    Origin origin = new Origin(submission.origin().user(), unixUs);
    String comment = "change " + change.getId();
    if (change.request() != null) {
      change
          .request()
          .importedStates()
          .forEach(
              (name, id) ->
                  administration.addAction(
                      origin, "started " + name + " from imported state " + id, comment));
    } else if (submission.stateMode() == Change.StateMode.RESTORE) {
      administration.addAction(
          origin, "restored the state from before change " + submission.revertedId(), comment);
    }
  }

  private ChangeRequest shareComponents(ChangeRequest request) {
    return new ChangeRequest(
        request.id(),
        NetworkDiff.shareComponents(desired.deployment().network(), request.network()),
        request.baseEpoch(),
        request.hold(),
        request.comment(),
        request.importedStates(),
        request.saveState());
  }

  private void enqueue(long index, Change change) {
    if (changes.find(change.getId()) != null || !changes.hasCapacity(change.isRevert())) {
      return;
    }
    changes.add(change);
    Transition transition = desired.transition();
    if (transition != null
        && !transition.changeId().equals(requireNonNull(changes.getHead()).getId())) {
      Change overtaken = requireNonNull(changes.find(transition.changeId()));
      changes.update(Change.createQueued(overtaken.submission(), overtaken.request()));
      desired = desired.withRollback(index);
    }
  }

  private void prepare(long index, LogEntry.Prepare prepare) {
    Transition transition = prepare.transition();
    Change head = changes.getHead();
    if (head != null
        && head.getId().equals(transition.changeId())
        && head.state() == ChangeState.QUEUED
        && transition.epoch() == desired.lastEpoch() + 1) {
      changes.update(head.withState(ChangeState.PREPARING, head.decision()));
      desired =
          desired
              .withTransition(index, transition)
              .withSavedStates(
                  index, desired.savedStates().withPreparation(prepare, desired.deployment()));
    }
  }

  private void abort(long index, LogEntry.Abort abort) {
    Change change = changes.find(abort.changeId());
    if (change == null || change.isCommitted() || change.state().isFinal()) {
      return;
    }
    boolean isUntouched = change.state() == ChangeState.QUEUED;
    if (!isUntouched) {
      desired = desired.withRollback(index);
    }
    finish(
        change.withState(
            isUntouched ? ChangeState.REFUSED : ChangeState.ROLLED_BACK, abort.origin()),
        new Change.Result(abort.origin().unixUs(), new Epoch(0, 0), abort.reason(), null));
  }

  private void finishApplied(long index, Change change, LogEntry.Apply apply) {
    Transition transition = requireNonNull(desired.transition());
    Network network = requireNonNull(resolveNetwork(change));
    NetworkDiff diff = NetworkDiff.compute(desired.deployment().network(), network);
    List<String> substations =
        transition.groups().stream()
            .flatMap(group -> group.revisions().getFirst().substations().stream())
            .map(GatewayAssignment.SubstationPlan::name)
            .toList();
    if (change.isRevert()) {
      revertInQueuedChanges(change, apply.epoch().number());
    }
    auditStateReplacement(change, apply.unixUs());
    history =
        HistoryRecorder.addActivation(
            history,
            transition,
            apply.epoch().activationTick(),
            streamId ->
                !desired.deployment().components().containsKey(streamId)
                    && !desired.savedStates().originsByStream().containsKey(streamId));
    Deployment merged =
        desired.deployment().merge(transition, apply.epoch().activationTick(), network);
    desired =
        desired
            .withoutTransition(index)
            .withDeployment(index, merged)
            .withSavedStates(index, desired.savedStates().withActivation());
    finish(
        change.withState(ChangeState.APPLIED, change.decision()),
        new Change.Result(
            apply.unixUs(), apply.epoch(), "", new Change.Details(diff, substations)));
  }

  /**
   * The files of overtaken changes still contain the reverted edits, and must not bring them back.
   */
  private void revertInQueuedChanges(Change revert, long revertEpoch) {
    NetworkDiff reverted = requireNonNull(changes.findDiff(revert.submission().revertedId()));
    for (Change queued : changes.getUnfinished()) {
      ChangeRequest request = queued.request();
      if (request != null && queued.submission().sequence() < revert.submission().sequence()) {
        boolean hasCurrentBase =
            Objects.equals(request.baseEpoch(), desired.deployment().getEpoch().number());
        Long baseEpoch = hasCurrentBase ? Long.valueOf(revertEpoch) : request.baseEpoch();
        changes.update(
            Change.createQueued(
                queued.submission(),
                new ChangeRequest(
                    request.id(),
                    reverted.revertIn(request.network()),
                    baseEpoch,
                    request.hold(),
                    request.comment(),
                    request.importedStates(),
                    request.saveState())));
      }
    }
  }

  private void finish(Change change, Change.Result result) {
    changes.update(change.withResult(result));
    artifacts.deleteUnused(this::collectUsedArtifacts, changes.getLastSequence());
  }

  private List<String> collectUsedArtifacts() {
    Stream<ComponentDefinition> deployed =
        desired.deployment().components().values().stream()
            .flatMap(component -> component.revisions().stream())
            .flatMap(revision -> Stream.ofNullable(revision.definition()));
    Stream<ComponentDefinition> revertible =
        changes.getRevertibleDiffs().stream()
            .flatMap(diff -> diff.components().stream())
            .flatMap(edit -> Stream.ofNullable(edit.before()))
            .map(ComponentSpec::definition);
    List<String> sha256s =
        new ArrayList<>(Artifacts.collectSha256s(Stream.concat(deployed, revertible)));
    changes
        .getUnfinished()
        .forEach(change -> sha256s.addAll(change.submission().artifactSha256s()));
    return sha256s;
  }

  /** Returns the change whose transition has {@code epoch}, if it is in one of {@code states}. */
  private Optional<Change> findRunning(long epoch, ChangeState... states) {
    return Optional.ofNullable(desired.transition())
        .filter(transition -> transition.epoch() == epoch)
        .map(transition -> changes.find(transition.changeId()))
        .filter(change -> List.of(states).contains(change.state()));
  }
}

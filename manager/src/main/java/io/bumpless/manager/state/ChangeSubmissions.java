package io.bumpless.manager.state;

import io.bumpless.manager.migration.LogMigration;
import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.RevertRequest;
import java.util.List;
import java.util.stream.Stream;

/** Applies the log entries that queue a change. */
record ChangeSubmissions(ClusterState state, ChangeLifecycle lifecycle) {
  /** {@code rolloutId} is empty unless {@code request} is a wave. */
  void submitRequest(long index, ChangeRequest request, Origin origin, String rolloutId) {
    enqueueRequest(
        index, shareComponents(request), request.computeContentSha256(), origin, rolloutId);
  }

  void submitDifference(long index, LogEntry.SubmitDifference difference) {
    Deployment deployment = state.getDesired().deployment();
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

  void submitRevert(long index, LogEntry.Revert entry) {
    RevertRequest request = entry.request();
    boolean isGuarded = LogMigration.getRevertRules(entry.logVersion()).isGuarded();
    // Watching an automatic revert could alternate between two defective versions forever.
    boolean isWatched = isGuarded && !entry.origin().user().equals(Origin.MANAGER);
    enqueueChange(
        index,
        Change.createQueued(
            entry,
            state.getChanges().getLastSequence() + 1,
            isWatched ? state.getAdministration().getMinAutoRevertMs() : 0,
            isGuarded && request.restoreState()
                ? listSavedNames(request.revertedId())
                : List.of()));
  }

  /** Returns the components in the restore point of {@code changeId}. */
  private List<String> listSavedNames(String changeId) {
    SavedStates saved = state.getDesired().savedStates();
    return Stream.concat(saved.restorePoints().stream(), saved.pendingRestorePoints().stream())
        .filter(point -> point.changeId().equals(changeId))
        .flatMap(point -> point.snapshotsByComponent().keySet().stream())
        .toList();
  }

  private ChangeRequest shareComponents(ChangeRequest request) {
    Network running = state.getDesired().deployment().network();
    return request.base() != null
        ? request
        : request.withNetworks(null, NetworkDiff.shareComponents(running, request.network()));
  }

  private void enqueueRequest(
      long index, ChangeRequest request, String contentSha256, Origin origin, String rolloutId) {
    long autoRevertMs =
        Math.max(request.autoRevertMs(), state.getAdministration().getMinAutoRevertMs());
    // Reverting the first network would leave no network.
    boolean isFirst = state.getDesired().deployment().getEpoch().number() == 0;
    enqueueChange(
        index,
        Change.createQueued(
            request,
            contentSha256,
            state.getChanges().getLastSequence() + 1,
            origin,
            rolloutId,
            isFirst ? 0 : autoRevertMs));
  }

  /** A revert sends the uncommitted changes that it overlaps back to the queue. */
  private void enqueueChange(long index, Change change) {
    ChangeQueue changes = state.getChanges();
    if (changes.find(change.getId()) != null || !changes.hasCapacity(change.isRevert())) {
      return;
    }
    changes.add(change, other -> state.getOvertaking().canOvertake(change, other));
    for (Transition transition : state.getDesired().transitions()) {
      Change running = state.getChange(transition);
      if (state.canRequeue(change, transition)
          && change.getRevertRules().isOverlapping(change, running, state.getOrder())) {
        lifecycle.returnToQueue(index, running);
      }
    }
  }
}

package io.bumpless.manager.operator;

import io.bumpless.manager.Leader;
import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.LogEntry.Origin;
import io.bumpless.manager.state.RequestDigest;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkMerge;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RevertRequest;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the operators' requests about changes, on the leader. */
final class ChangeRequests {
  private final LeaderRequests requests;
  private final Supplier<Leader> leaders;
  private final StateWatchers watchers;

  ChangeRequests(LeaderRequests requests, Supplier<Leader> leaders, StateWatchers watchers) {
    this.requests = requests;
    this.leaders = leaders;
    this.watchers = watchers;
  }

  CompletableFuture<ChangePreview> previewChange(String user, ChangeRequest request) {
    RequestChecks.checkUniqueNames(request);
    ChangeRequest edits = request.withCurrentSemantics().withoutUneditedEntries();
    return requests.runRequest(
        _ -> {
          CompletableFuture<ChangePreview> preview = new CompletableFuture<>();
          leaders.get().getPlanning().previewChange(user, edits, preview::complete);
          return preview;
        });
  }

  CompletableFuture<List<FieldEdit>> listEdits(String id) {
    return requests.runQuery(context -> new ChangeViews(context).listEdits(getChange(context, id)));
  }

  CompletableFuture<ChangeStatus> submitChange(String user, ChangeRequest request) {
    RequestChecks.checkId(request.id());
    RequestChecks.checkUniqueNames(request);
    ChangeRequest edits = request.withCurrentSemantics().withoutUneditedEntries();
    String contentSha256 = edits.computeContentSha256();
    CompletableFuture<StoredChange> result =
        requests.runRequest(
            context ->
                enqueueChange(
                    context, request.id(), createSubmission(context, edits, contentSha256, user)));
    return result.thenApply(
        stored ->
            stored.requireSameContent(
                known ->
                    RequestDigest.isRepetition(
                        known.submission().digest(),
                        RequestDigest.of(request),
                        known.submission().contentSha256().equals(contentSha256))));
  }

  /**
   * A whole network is logged as its difference from the running one, unless an unfinished change
   * may replace that first, or the difference would lose the order of the entries.
   */
  private static LogEntry createSubmission(
      LeaderContext context, ChangeRequest request, String contentSha256, String user) {
    Deployment deployment = context.getState().getDesired().deployment();
    Origin origin = context.createOrigin(user);
    if (request.base() == null && context.getState().getChanges().getUnfinished().isEmpty()) {
      NetworkDiff diff = NetworkDiff.compute(deployment.network(), request.network());
      if (diff.components().size() < request.network().components().size() / 2
          && NetworkMerge.applyEdits(diff, deployment.network()).equals(request.network())) {
        return new LogEntry.SubmitDifference(
            request.withEdits(diff), deployment.getEpoch().number(), contentSha256, origin);
      }
    }
    return new LogEntry.Submit(request, origin);
  }

  CompletableFuture<ChangeStatus> revertChange(String user, RevertRequest request) {
    RequestChecks.checkId(request.id());
    RequestChecks.checkId(request.revertedId());
    return requests.runRequest(
        context -> {
          getChange(context, request.revertedId());
          return enqueueChange(
                  context, request.id(), new LogEntry.Revert(request, context.createOrigin(user)))
              .thenApply(
                  stored -> stored.requireSameContent(known -> known.hasSameContent(request)));
        });
  }

  CompletableFuture<ChangeStatus> commitChange(String user, String id) {
    return requests.runRequest(
        context -> {
          if (getChange(context, id).state() == ChangeState.HELD) {
            checkCommit(context, getChange(context, id), user);
            leaders.get().getChanges().proposeApproval(id, user);
          }
          return waitForChange(context, id, ChangeRequests::hasCommitEnded)
              .thenApply(
                  status ->
                      requireState(
                          status,
                          status.committedUs() != 0,
                          status.state() == ChangeState.ROLLED_BACK
                              ? status.reason()
                              : "only a held change can be committed"));
        });
  }

  CompletableFuture<ChangeStatus> cancelChange(String user, String id) {
    return requests.runRequest(
        context -> {
          getChange(context, id);
          context.propose(
              new LogEntry.Abort(id, "cancelled by " + user, context.createOrigin(user)));
          return waitForChange(
                  context, id, change -> change.isCommitted() || change.state().isFinal())
              .thenApply(
                  status ->
                      requireState(
                          status,
                          status.committedUs() == 0,
                          "a committed change can only be reverted"));
        });
  }

  CompletableFuture<ChangeStatus> awaitChange(
      String id, @Nullable ChangeState knownState, long timeoutMs) {
    return requests.runRequest(
        context ->
            watchers
                .waitUntil(() -> getChange(context, id).state() != knownState, timeoutMs)
                .thenApply(_ -> new ChangeViews(context).describeChange(getChange(context, id))));
  }

  /**
   * A held change that others have overtaken is rehearsed again between its approval and commit.
   */
  private static boolean hasCommitEnded(Change change) {
    boolean isApproved = change.state() == ChangeState.PREPARING && change.decision().unixUs() != 0;
    return change.state() != ChangeState.HELD && !isApproved;
  }

  /** Throws if {@code user} may not commit the held {@code change}, or if it is no longer ready. */
  private static void checkCommit(LeaderContext context, Change change, String user) {
    if (!context.getState().getAdministration().isApprovedBy(change, user)) {
      throw new ApiException(
          ApiException.Code.FORBIDDEN,
          user + " submitted change " + change.getId() + "; a second approver must commit it");
    }
    String waitReason = new ChangeViews(context).describeChange(change).reason();
    if (!waitReason.isEmpty()) {
      throw new ApiException(
          ApiException.Code.UNAVAILABLE,
          "change " + change.getId() + " is not ready: " + waitReason,
          context.environment().nodeName());
    }
  }

  /** The change that has a request's id. An earlier request may have submitted it. */
  private record StoredChange(Change change, ChangeStatus status) {
    ChangeStatus requireSameContent(Predicate<Change> hasSameContent) {
      return requireState(
          status,
          hasSameContent.test(change),
          "this request has other content, so it needs another id");
    }
  }

  private CompletableFuture<StoredChange> enqueueChange(
      LeaderContext context, String id, LogEntry entry) {
    ChangeQueue changes = context.getState().getChanges();
    if (changes.find(id) == null) {
      if (!changes.hasCapacity(entry instanceof LogEntry.Revert)) {
        throw new ApiException(
            ApiException.Code.RATE_LIMITED,
            ChangeQueue.MAX_UNFINISHED_COUNT + " changes are queued already");
      }
      context.propose(entry);
    }
    return waitForChange(context, id, _ -> true)
        .thenApply(status -> new StoredChange(getChange(context, id), status));
  }

  private CompletableFuture<ChangeStatus> waitForChange(
      LeaderContext context, String id, Predicate<Change> condition) {
    return requests
        .waitForProposal(
            () ->
                Optional.ofNullable(context.getState().getChanges().find(id))
                    .filter(condition)
                    .isPresent())
        .thenApply(_ -> new ChangeViews(context).describeChange(getChange(context, id)));
  }

  private static ChangeStatus requireState(ChangeStatus status, boolean isExpected, String rule) {
    if (!isExpected) {
      throw new ApiException(
          ApiException.Code.CONFLICT,
          "change "
              + status.id()
              + " is "
              + status.state().name().toLowerCase(Locale.ROOT)
              + "; "
              + rule);
    }
    return status;
  }

  private static Change getChange(LeaderContext context, String id) {
    Change change = context.getState().getChanges().find(id);
    if (change == null) {
      throw new ApiException(ApiException.Code.NOT_FOUND, "there is no change " + id);
    }
    return change;
  }
}

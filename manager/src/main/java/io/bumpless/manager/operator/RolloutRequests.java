package io.bumpless.manager.operator;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.planning.EditConflicts;
import io.bumpless.manager.planning.WavePlanner;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.RequestDigest;
import io.bumpless.manager.state.Rollout;
import io.bumpless.manager.state.Rollouts;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.RolloutStatus;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** Serves the operators' requests about rollouts, on the leader. */
final class RolloutRequests {
  private final LeaderRequests requests;

  RolloutRequests(LeaderRequests requests) {
    this.requests = requests;
  }

  CompletableFuture<RolloutStatus> startRollout(String user, RolloutRequest request) {
    String id = request.change().id();
    RequestChecks.checkId(id);
    RequestChecks.checkUniqueNames(request.change());
    RequestChecks.checkUniqueNames("network", request.change().network());
    String contentSha256 = request.change().computeContentSha256();
    return requests.runRequest(
        context -> {
          Rollouts rollouts = context.getState().getRollouts();
          if (rollouts.find(id) == null) {
            if (!rollouts.hasCapacity()) {
              throw new ApiException(
                  ApiException.Code.RATE_LIMITED,
                  Rollouts.MAX_UNFINISHED_COUNT + " rollouts are unfinished already");
            }
            context.propose(
                new LogEntry.StartRollout(planRollout(context, user, request, contentSha256)));
          }
          return requests
              .waitForProposal(() -> rollouts.find(id) != null)
              .thenApply(
                  _ -> {
                    Rollout known = getRollout(context, id);
                    if (!RequestDigest.isRepetition(
                        known.digest(),
                        RequestDigest.of(request),
                        known.contentSha256().equals(contentSha256))) {
                      throw new ApiException(
                          ApiException.Code.CONFLICT,
                          "rollout " + id + " has other content, so this request needs another id");
                    }
                    return describeRollout(context, id);
                  });
        });
  }

  CompletableFuture<RolloutStatus> setState(String user, String id, RolloutState state) {
    return requests.runRequest(
        context -> {
          getRollout(context, id);
          LogEntry entry =
              new LogEntry.SetRolloutState(
                  id,
                  state,
                  state == RolloutState.RUNNING ? "" : "requested by " + user,
                  context.createOrigin(user));
          return requests
              .commitEntry(context, entry)
              .thenApply(
                  _ -> {
                    RolloutStatus status = describeRollout(context, id);
                    if (status.state() != state
                        && !(state == RolloutState.RUNNING
                            && status.state() == RolloutState.COMPLETED)) {
                      throw new ApiException(
                          ApiException.Code.CONFLICT,
                          "rollout "
                              + id
                              + " has ended as "
                              + status.state().name().toLowerCase(Locale.ROOT));
                    }
                    return status;
                  });
        });
  }

  static RolloutStatus describeRollout(LeaderContext context, String id) {
    return getRollout(context, id).createStatus(context.getState().getChanges());
  }

  static List<RolloutStatus> listRollouts(LeaderContext context) {
    return context.getState().getRollouts().getAll().stream()
        .map(rollout -> rollout.createStatus(context.getState().getChanges()))
        .toList();
  }

  private static Rollout planRollout(
      LeaderContext context, String user, RolloutRequest request, String contentSha256) {
    ChangeRequest change = request.change().withCurrentSemantics();
    List<String> conflicts = EditConflicts.findRefusals(context.getState(), change);
    if (!conflicts.isEmpty()) {
      throw new ApiException(ApiException.Code.CONFLICT, conflicts.getFirst());
    }
    Deployment deployment = context.getState().getDesired().deployment();
    Network network = change.applyTo(deployment.network());
    NetworkDiff diff = NetworkDiff.compute(deployment.network(), network);
    return new Rollout(
        change.id(),
        context.createOrigin(user),
        change.comment(),
        contentSha256,
        change.withEdits(diff),
        request.waitMs(),
        WavePlanner.planWaves(request, deployment, network, diff),
        0,
        RolloutState.RUNNING,
        "",
        RequestDigest.of(request));
  }

  private static Rollout getRollout(LeaderContext context, String id) {
    Rollout rollout = context.getState().getRollouts().find(id);
    if (rollout == null) {
      throw new ApiException(ApiException.Code.NOT_FOUND, "there is no rollout " + id);
    }
    return rollout;
  }
}

package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.planning.CommitCheck;
import io.bumpless.manager.planning.PlanningService;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.Relocation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Proposes commits one after another, each only if its change still fits with all before it. The
 * log keeps their order, so none waits until the one before is stored.
 */
final class CommitQueue {
  private record Request(Transition transition, LogEntry commit) {}

  private final LeaderContext context;
  private final PlanningService planning;
  private final SequencedMap<Long, Request> requestsByEpoch = new LinkedHashMap<>();

  /** Transitions whose commit this leader has proposed. It may take effect at any time. */
  private final Set<Long> proposedEpochs = new HashSet<>();

  CommitQueue(LeaderContext context, PlanningService planning) {
    this.context = context;
    this.planning = planning;
  }

  /** Proposes {@code commit}, or ends {@code transition} if that no longer fits. */
  void addCommit(Transition transition, LogEntry commit) {
    if (proposedEpochs.contains(transition.epoch())) {
      context.propose(commit);
    } else if (requestsByEpoch.put(transition.epoch(), new Request(transition, commit)) == null
        && requestsByEpoch.size() == 1) {
      proposeCommits();
    }
  }

  /** Returns true if {@code transition} is committed, or will be before any that is added now. */
  boolean isCommitting(Transition transition) {
    return isProposed(transition) || requestsByEpoch.containsKey(transition.epoch());
  }

  private boolean isProposed(Transition transition) {
    return proposedEpochs.contains(transition.epoch())
        || context.getState().getChange(transition).isCommitted();
  }

  /** Goes on until the first request needs a check. */
  private void proposeCommits() {
    while (!requestsByEpoch.isEmpty()) {
      CommitCheck check = createCheck(requestsByEpoch.firstEntry().getValue().transition());
      if (check != null) {
        planning.checkCommit(
            check,
            refusal -> {
              finishFirstRequest(refusal);
              proposeCommits();
            });
        return;
      }
      finishFirstRequest(Optional.empty());
    }
  }

  private void finishFirstRequest(Optional<CommitCheck.Refusal> refusal) {
    Request request = requestsByEpoch.pollFirstEntry().getValue();
    Transition transition = request.transition();
    if (!isInOrder(transition)) {
      return;
    }
    if (refusal.isEmpty()) {
      proposedEpochs.add(transition.epoch());
      context.propose(request.commit());
    } else if (refusal.get().isCurable() && request.commit() instanceof LogEntry.Commit) {
      context.propose(new LogEntry.Requeue(transition.epoch()));
    } else {
      context.propose(
          new LogEntry.Abort(
              transition.changeId(),
              "after a concurrent change, " + refusal.get().reason(),
              context.createOrigin(LogEntry.Origin.MANAGER)));
    }
  }

  /** Returns false if {@code transition} has lost its number, or is about to. */
  private boolean isInOrder(Transition transition) {
    DesiredState desired = context.getState().getDesired();
    Set<Long> epochs =
        desired.transitions().stream().map(Transition::epoch).collect(Collectors.toSet());
    proposedEpochs.retainAll(epochs);
    return epochs.contains(transition.epoch())
        && desired.listPredecessors(transition).stream().allMatch(this::isProposed);
  }

  /** Returns null if the verdict of the planning still holds. */
  private @Nullable CommitCheck createCheck(Transition added) {
    ClusterState state = context.getState();
    Deployment deployment = state.getDesired().deployment();
    if (!isInOrder(added) || !CommitCheck.canConflict(added, deployment)) {
      return null;
    }
    Change change = state.getChange(added);
    List<Transition> committed =
        state.getDesired().transitions().stream()
            .filter(other -> other.epoch() != added.epoch() && isProposed(other))
            .toList();
    if (committed.isEmpty()
        && added.baseEpoch() == deployment.getEpoch().number()
        && !hasRelocatedSince(change)) {
      return null;
    }
    Network network = deployment.network();
    for (Transition transition : committed) {
      network = requireNonNull(state.resolveNetwork(state.getChange(transition), network));
    }
    return new CommitCheck(
        deployment,
        committed,
        added,
        requireNonNull(state.resolveNetwork(change, network)),
        change.request() == null || change.request().allowsUnproven());
  }

  private boolean hasRelocatedSince(Change change) {
    List<Relocation> relocations = context.getState().getAdministration().listRelocations();
    return !relocations.isEmpty()
        && relocations.getLast().unixUs() >= change.submission().origin().unixUs();
  }
}

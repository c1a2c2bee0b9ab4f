package io.bumpless.manager.dispute;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.manager.state.DeployedComponent;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Advances {@link Dispute.Recomputing} by the {@link RecomputationVote} of each component. */
final class RecomputationCheck {
  /** Two replicas that differ may have one transient fault, which a third would have outvoted. */
  private static final int MAX_ATTEMPT_COUNT = 6;

  private final DisputedRegion disputed;
  private final Resolution resolution;
  private final List<DeployedComponent> scope;

  RecomputationCheck(DisputedRegion disputed) {
    this.disputed = disputed;
    resolution = disputed.resolution;
    scope = disputed.scope;
  }

  void judgeRecomputation(Dispute.Recomputing dispute) {
    List<RecomputationVote> unconfirmed =
        scope.stream()
            .map(component -> new RecomputationVote(disputed.reports, component))
            .filter(vote -> vote.verdict != RecomputationVote.Verdict.CONFIRMED)
            .toList();
    if (unconfirmed.isEmpty()) {
      continueRecomputedStates(dispute);
      return;
    }
    List<RecomputationVote> causes = omitBlocked(findFirstUnconfirmed(unconfirmed));
    if (causes.stream().anyMatch(cause -> cause.verdict == RecomputationVote.Verdict.INCOMPLETE)) {
      return;
    }
    List<RecomputationVote> undecided =
        causes.stream()
            .filter(cause -> cause.verdict == RecomputationVote.Verdict.UNDECIDED)
            .toList();
    if (scope.size() < disputed.graph.components.size()
        && causes.stream().anyMatch(RecomputationVote::hasDifferingInputs)) {
      disputed.restartDispute(disputed.graph.components, dispute);
    } else if (!undecided.isEmpty() && dispute.attemptCount() < MAX_ATTEMPT_COUNT) {
      disputed.recomputeScope(
          component -> copyRecomputing(component, dispute.attemptCount() + 1, List.of()));
    } else if (undecided.stream().allMatch(RecomputationVote::isAbandoned)) {
      selectOriginalCandidates(dispute, causes, undecided);
    } else if (dispute.undecidedNames().isEmpty()) {
      awaitFurtherVotes(dispute, undecided);
    }
  }

  /** Abandons the recomputation, and fails the components of {@code causes}. */
  private void selectOriginalCandidates(
      Dispute.Recomputing dispute,
      List<RecomputationVote> causes,
      List<RecomputationVote> undecided) {
    disputed.selectCandidates(
        dispute,
        component -> getRecomputing(component).candidates(),
        causes.stream()
            .collect(
                Collectors.toMap(
                    cause -> cause.component.streamId(), RecomputationVote::findFailedEpoch)));
    if (resolution.hasKind(Resolution.Kind.STATE_SELECTED)) {
      undecided.forEach(
          cause ->
              resolution.describe(
                  Resolution.Kind.VOTE_ABANDONED,
                  "a change has ended the wait for a further vote on %s; the selected states may be those of a faulty worker",
                  cause.component.spec().name()));
    }
  }

  private void awaitFurtherVotes(Dispute.Recomputing dispute, List<RecomputationVote> undecided) {
    List<String> names = undecided.stream().map(cause -> cause.component.spec().name()).toList();
    scope.forEach(
        component ->
            disputed.setState(
                component, copyRecomputing(component, dispute.attemptCount(), names)));
    names.forEach(
        name ->
            resolution.describe(
                Resolution.Kind.VOTE_AWAITED,
                "the running replicas of %s keep differing; waiting for a further replica, or for a change of the component",
                name));
  }

  /** The candidates before the halt tick may follow from the fault, so no cut may name them. */
  private void continueRecomputedStates(Dispute.Recomputing dispute) {
    for (DeployedComponent component : scope) {
      resolution.updateDisputes(
          component, disputes -> disputes.finishDispute(dispute.getHaltTick(), List.of()));
      if (getRecomputing(component).candidates().hasLostHistory()) {
        StateSelection.describeLostHistory(resolution, component);
      }
    }
    disputed.describeScope(
        Resolution.Kind.RECOMPUTATION_AGREED,
        "the replicas of %s agree after recomputing tick " + dispute.tick());
  }

  /** Returns the votes whose components read no other unconfirmed one. */
  private static List<RecomputationVote> findFirstUnconfirmed(List<RecomputationVote> unconfirmed) {
    Set<Integer> streamIds =
        RegionGraph.collectIds(unconfirmed.stream().map(vote -> vote.component).toList());
    List<RecomputationVote> first =
        unconfirmed.stream()
            .filter(vote -> !RegionGraph.readsAny(vote.component, streamIds))
            .toList();
    // A change that reverses an edge can leave no such component. Those that have voted are then
    // the first.
    List<RecomputationVote> complete =
        unconfirmed.stream()
            .filter(vote -> vote.verdict != RecomputationVote.Verdict.INCOMPLETE)
            .toList();
    return !first.isEmpty() ? first : complete.isEmpty() ? unconfirmed : complete;
  }

  /**
   * A component may share a fragment with a consumer of one that differs, and then never votes. If
   * it is nondeterministic too, it gets a dispute of its own.
   */
  private static List<RecomputationVote> omitBlocked(List<RecomputationVote> causes) {
    List<RecomputationVote> voted =
        causes.stream().filter(RecomputationVote::hasQuorumOfVotes).toList();
    return voted.isEmpty() ? causes : voted;
  }

  private static Dispute.Recomputing copyRecomputing(
      DeployedComponent component, int attemptCount, List<String> undecidedNames) {
    Dispute.Recomputing old = getRecomputing(component);
    return new Dispute.Recomputing(
        old.tick(),
        old.firstTick(),
        old.candidateTick(),
        attemptCount,
        undecidedNames,
        old.candidates());
  }

  private static Dispute.Recomputing getRecomputing(DeployedComponent component) {
    return (Dispute.Recomputing) requireNonNull(component.trust().dispute());
  }
}

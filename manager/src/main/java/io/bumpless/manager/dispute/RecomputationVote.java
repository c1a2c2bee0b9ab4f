package io.bumpless.manager.dispute;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.maintenance.ReportIndex;
import io.bumpless.manager.maintenance.RestorePointVote;
import io.bumpless.manager.maintenance.SnapshotVote;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.ReplicaHistory.Step;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what the replicas of one component have recomputed from the cut. */
final class RecomputationVote {
  /** What the votes so far show. */
  enum Verdict {
    /** A quorum agrees, and has computed the delivered step again. */
    CONFIRMED,
    /** A replica that is up has not voted. */
    INCOMPLETE,
    /**
     * Those that are up differ, and only a missing vote can tell a wrong machine from
     * nondeterministic code.
     */
    UNDECIDED,
    /** No single wrong machine explains the votes. */
    REFUTED
  }

  final DeployedComponent component;
  final Verdict verdict;
  private final ReportIndex reports;
  private final Hosting hosting;
  private final Dispute.Recomputing dispute;
  private final Map<String, ReplicaHistory> histories = new TreeMap<>();
  private final Map<String, Integer> votes = new TreeMap<>();

  RecomputationVote(ReportIndex reports, DeployedComponent component) {
    this.reports = reports;
    this.component = component;
    dispute = (Dispute.Recomputing) requireNonNull(component.trust().dispute());
    hosting = reports.getOverlapHosting(component);
    long haltTick = dispute.getHaltTick();
    boolean hasState = reports.getDeployment().findRevisionAt(component, haltTick) != null;
    Map<String, Integer> digests = reports.snapshots.getDigests(component.streamId(), haltTick);
    reports
        .getHistories(component.streamId())
        .forEach(
            (host, history) -> {
              // The digest covers the history hash.
              Integer vote =
                  hasState
                      ? digests.get(host)
                      : Integer.valueOf(history.lastStep() == null ? 0 : history.lastStep().hash());
              if (vote != null && history.lastTick() == haltTick) {
                histories.put(host, history);
                votes.put(host, vote);
              }
            });
    verdict = judgeVotes();
  }

  boolean hasQuorumOfVotes() {
    return hosting.hasQuorum(votes::containsKey);
  }

  /** Returns true if the replicas have read different histories, so that the cause is upstream. */
  boolean hasDifferingInputs() {
    return histories.values().stream()
            .flatMap(history -> Stream.ofNullable(history.lastStep()))
            .map(Step::inputHashes)
            .distinct()
            .count()
        > 1;
  }

  /**
   * Returns true if a change has replaced or removed the recomputed version since, and so gives up
   * the missing vote.
   */
  boolean isAbandoned() {
    Revision revision = findLastRevision();
    return revision != null
        && !Objects.equals(revision.definition(), component.revisions().getLast().definition())
        && hosting.hosts().stream()
            .filter(host -> !votes.containsKey(host))
            .allMatch(host -> reports.isLost(host, component));
  }

  /**
   * Returns the revision to fail, or 0. One that has taken over a state on which the replicas may
   * have differed continues, and is failed if it differs again.
   */
  long findFailedEpoch() {
    Deployment deployment = reports.getDeployment();
    Revision revision = deployment.findRevisionAt(component, dispute.candidateTick());
    if (revision == null || deployment.isFailedAt(component, dispute.candidateTick())) {
      return 0;
    }
    boolean hasAgreedStart =
        revision.epoch() == component.creationEpoch()
            || deployment.getActivationTick(revision.epoch()) <= component.cutTick() + 1
            || RestorePointVote.isStateAgreed(reports, component, revision.epoch());
    return hasAgreedStart ? revision.epoch() : 0;
  }

  private Verdict judgeVotes() {
    if (findLastRevision() == null) {
      return Verdict.CONFIRMED;
    }
    boolean isComplete =
        hasQuorumOfVotes()
            && hosting.hosts().stream()
                .allMatch(
                    host ->
                        votes.containsKey(host)
                            || !reports.observation.isUp(host)
                            || reports.isLost(host, component));
    boolean isUnvoted = hosting.createRoute(false, 0).hasUnvotedReplicas();
    if (SnapshotVote.isAgreed(hosting, votes)) {
      return isUnvoted && !isComplete
          ? Verdict.INCOMPLETE
          : contradictsDelivery() ? Verdict.REFUTED : Verdict.CONFIRMED;
    }
    if (!isComplete) {
      return Verdict.INCOMPLETE;
    }
    Set<Integer> votedIndexes =
        votes.keySet().stream().map(hosting::getReplicaIndex).collect(Collectors.toSet());
    boolean mayAgree =
        votes.values().stream()
            .anyMatch(
                vote ->
                    hosting.hasQuorum(
                        host ->
                            vote.equals(votes.get(host))
                                || !votedIndexes.contains(hosting.getReplicaIndex(host))));
    return mayAgree && !isUnvoted ? Verdict.UNDECIDED : Verdict.REFUTED;
  }

  /** Returns true if a quorum has computed another hash from the inputs of the delivered step. */
  private boolean contradictsDelivery() {
    Step delivered = dispute.candidates().deliveredStep();
    return delivered != null
        && hosting.hasQuorum(
            host -> {
              ReplicaHistory history = histories.get(host);
              Step step = history == null ? null : history.findStep(delivered.tick());
              return step != null
                  && step.hash() != delivered.hash()
                  && step.inputHashes().equals(delivered.inputHashes());
            });
  }

  /** Returns the last revision that steps after the cut and by the halt tick, or null. */
  private @Nullable Revision findLastRevision() {
    Deployment deployment = reports.getDeployment();
    long tick =
        component.isRemoved()
            ? Math.min(
                dispute.getHaltTick(),
                deployment.getActivationTick(component.revisions().getLast().epoch()) - 1)
            : dispute.getHaltTick();
    return tick > component.cutTick() ? deployment.findRevisionAt(component, tick) : null;
  }
}

package io.bumpless.model.analysis;

import io.bumpless.model.ComponentSpec;
import java.util.ArrayList;
import java.util.List;

/** The jobs of one component, and the rule for which of their copies a receiver waits for. */
final class Replicas {
  final ComponentSpec spec;
  final boolean isVoted;
  final List<Job> jobs = new ArrayList<>(3);

  /** One element per edge, so a job that reads this component twice appears twice. */
  final List<Job> localReaders = new ArrayList<>();

  final List<RemoteInput> remoteInputs = new ArrayList<>();

  int substationInputCount;

  Replicas(Mode.Task task, boolean isVotingAllowed) {
    spec = task.spec();
    int replicaCount = Math.min(spec.replicas(), task.hosts().size());
    isVoted = isVotingAllowed && replicaCount >= CostModel.MIN_VOTING_REPLICAS;
  }

  /**
   * Returns true if a receiver certainly has the output once {@code arrivedCount} copies are due.
   * During a move, any of the replicas beyond the declared count may not be running.
   *
   * @param hasLostCopy whether one of those copies may be from the lost worker
   */
  boolean areCopiesSufficient(int arrivedCount, boolean hasLostCopy) {
    int missingCount = Math.max(0, jobs.size() - spec.replicas()) + (hasLostCopy ? 1 : 0);
    return arrivedCount == jobs.size() || arrivedCount - missingCount >= (isVoted ? 2 : 1);
  }
}

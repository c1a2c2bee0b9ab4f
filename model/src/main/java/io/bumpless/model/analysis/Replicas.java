package io.bumpless.model.analysis;

import io.bumpless.model.ComponentSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** The jobs of one component, and the rule for which of their copies a receiver waits for. */
final class Replicas {
  final ComponentSpec spec;
  final boolean isVoted;
  final List<Job> jobs = new ArrayList<>(3);

  /** One element per edge, so a consumer that reads this component twice appears twice. */
  final List<Replicas> consumers = new ArrayList<>(1);

  int substationInputCount;
  int unfinishedCount;

  Replicas(Mode.Task task, boolean isVotingAllowed) {
    spec = task.spec();
    int replicaCount = Math.min(spec.replicas(), task.hosts().size());
    isVoted = isVotingAllowed && replicaCount >= CostModel.MIN_VOTING_REPLICAS;
  }

  /** Returns the last copy that a receiver needs if the worker with the earliest one is lost. */
  Job findDecidingCopy(ToLongFunction<Job> arrivalUs) {
    int neededCount = (isVoted ? 2 : 1) + 1;
    int spareCount = Math.max(0, Math.min(spec.replicas(), jobs.size()) - neededCount);
    Job[] copies = jobs.toArray(new Job[0]);
    Arrays.sort(copies, Comparator.comparingLong(arrivalUs));
    return copies[copies.length - 1 - spareCount];
  }
}

package io.bumpless.model.analysis;

import io.bumpless.model.plan.Replication;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The jobs of one fragment, and the time at which a receiver has a quorum of their copies. */
final class ReplicatedFragment {

  record Copy(Job source, long arrivalUs) {}

  /** In execution order. */
  final List<Mode.Task> steps;

  final long priority;
  final List<Job> jobs = new ArrayList<>(Replication.MIN_VOTING_REPLICA_COUNT);
  final List<ReplicatedFragment> producers = new ArrayList<>(1);
  long costUs;
  long longestStepUs;
  long minWcetUs;
  long lastWcetUs;
  private final int quorum;

  /** It owns {@code steps}. */
  ReplicatedFragment(List<Mode.Task> steps, long priority) {
    this.steps = steps;
    this.priority = priority;
    int replicaCount = 0;
    for (Mode.Task step : steps) {
      replicaCount = Math.max(replicaCount, step.spec().replicas());
    }
    quorum = Replication.getQuorum(replicaCount);
    computeCosts();
  }

  /** Replaces each step that {@code tasksByName} has with that version. */
  void replaceSteps(Map<String, Mode.Task> tasksByName) {
    steps.replaceAll(step -> tasksByName.getOrDefault(step.name(), step));
    computeCosts();
  }

  private void computeCosts() {
    costUs = CostModel.FRAGMENT_OVERHEAD_US;
    longestStepUs = 0;
    minWcetUs = Long.MAX_VALUE;
    for (Mode.Task step : steps) {
      lastWcetUs = step.wcetUs();
      costUs += CostModel.getStepUs(lastWcetUs);
      longestStepUs = Math.max(longestStepUs, CostModel.getStepUs(lastWcetUs));
      minWcetUs = Math.min(minWcetUs, lastWcetUs);
    }
  }

  /**
   * Returns the copy that completes a quorum although one copy from {@code faultyZones} is lost, or
   * the last copy if none can be spared.
   */
  Copy findDecidingCopy(ToLongFunction<Job> hopsUs, Predicate<String> faultyZones) {
    List<Copy> copies = new ArrayList<>(jobs.size());
    for (Job job : jobs) {
      copies.add(new Copy(job, job.getSentUs() + hopsUs.applyAsLong(job)));
    }
    copies.sort(Comparator.comparingLong(Copy::arrivalUs));
    int voteCount = 0;
    boolean isCopyLost = false;
    for (int index = 0; index < copies.size() - 1; index++) {
      isCopyLost |= faultyZones.test(copies.get(index).source.worker.zone);
      if (isLastOfReplica(copies, index) && ++voteCount >= quorum + (isCopyLost ? 1 : 0)) {
        return copies.get(index);
      }
    }
    return copies.getLast();
  }

  /** The two hosts of a moving replica have one vote, and either may be the one that runs. */
  private static boolean isLastOfReplica(List<Copy> copies, int copyIndex) {
    for (int index = copyIndex + 1; index < copies.size(); index++) {
      if (copies.get(index).source.replicaIndex == copies.get(copyIndex).source.replicaIndex) {
        return false;
      }
    }
    return true;
  }
}

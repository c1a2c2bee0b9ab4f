package io.bumpless.model.analysis;

import io.bumpless.model.plan.Replication;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The jobs of one fragment, and the time at which a receiver has a quorum of their copies. */
final class ReplicatedFragment {

  record Copy(Job source, long arrivalUs) {}

  final List<Mode.Task> steps;
  final long priority;
  final long costUs;
  final long longestStepUs;
  final long minWcetUs;
  final List<Job> jobs = new ArrayList<>(Replication.MIN_VOTING_REPLICA_COUNT);
  private final int quorum;

  ReplicatedFragment(List<Mode.Task> steps, long priority) {
    this.steps = steps;
    this.priority = priority;
    quorum =
        Replication.getQuorum(
            steps.stream().mapToInt(step -> step.spec().replicas()).max().orElseThrow());
    LongSummaryStatistics stepsUs =
        steps.stream().mapToLong(step -> CostModel.getStepUs(step.wcetUs())).summaryStatistics();
    costUs = CostModel.FRAGMENT_OVERHEAD_US + stepsUs.getSum();
    longestStepUs = stepsUs.getMax();
    minWcetUs = steps.stream().mapToLong(Mode.Task::wcetUs).min().orElseThrow();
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

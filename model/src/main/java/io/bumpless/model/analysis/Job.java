package io.bumpless.model.analysis;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One tick of one fragment on one worker. Its times are upper bounds, from the tick's start. */
final class Job extends WorkerSchedule.Work {
  /** Limits the search in a long chain. A dependent that it misses only loosens the bound. */
  private static final int MAX_SEARCHED_JOB_COUNT = 256;

  /** An input that {@code consumer} can get only from one of {@code sources}. */
  private record Dependency(Job consumer, List<Job> sources) {}

  final ReplicatedFragment fragment;
  final WorkerSchedule worker;
  final int replicaIndex;

  /** When the sealed tick has reached the worker. */
  final long sealedInputUs;

  /** For a slow component, the time from {@link #finishUs} to the end of its step. */
  long slowResponseUs;

  /** The producer whose output arrives last. */
  @Nullable Job criticalSource;

  private final List<Job> requiredSources = new ArrayList<>();
  private final List<ReplicatedFragment> quorumSources = new ArrayList<>();

  private final List<Dependency> dependencies = new ArrayList<>();

  private @Nullable List<Job> localDependents;

  /** The latest job whose search for its dependents has reached this one. */
  private @Nullable Job searchRoot;

  Job(ReplicatedFragment fragment, WorkerSchedule worker, int replicaIndex, long sealedInputUs) {
    super(fragment.priority);
    this.fragment = fragment;
    this.worker = worker;
    this.replicaIndex = replicaIndex;
    this.sealedInputUs = sealedInputUs;
  }

  boolean hasVotedInputs() {
    return !quorumSources.isEmpty();
  }

  /** Reads {@code producer} as a worker does: locally, from its own pipeline, or by a quorum. */
  void addInput(ReplicatedFragment producer, boolean isPipelined) {
    List<Job> sources = new ArrayList<>(1);
    for (Job source : producer.jobs) {
      if (source.worker.equals(worker)) {
        sources = List.of(source);
        break;
      }
      if (isPipelined && source.replicaIndex == replicaIndex) {
        sources.add(source);
      }
    }
    // While a move gives a replica index two hosts, either may be the one that runs.
    requiredSources.addAll(sources);
    if (sources.isEmpty()) {
      quorumSources.add(producer);
    }
    for (Job source : sources) {
      source.dependencies.add(new Dependency(this, sources));
    }
  }

  /**
   * Raises the release to the arrival of the last remote input. A local producer passes on its
   * release instead of its finish, because the worker stays busy from one job to the other.
   */
  void updateRelease(CostModel costs, Predicate<String> faultyZones) {
    long lastArrivalUs = 0;
    for (Job source : requiredSources) {
      boolean isLocal = source.worker.equals(worker);
      long arrivalUs = isLocal ? source.finishUs : source.getSentUs() + getHopUs(costs, source);
      worker.raiseRelease(this, isLocal ? source.releaseUs : arrivalUs);
      if (arrivalUs > lastArrivalUs) {
        lastArrivalUs = arrivalUs;
        criticalSource = source;
      }
    }
    for (ReplicatedFragment producer : quorumSources) {
      ReplicatedFragment.Copy copy =
          producer.findDecidingCopy(source -> getHopUs(costs, source), faultyZones);
      worker.raiseRelease(this, copy.arrivalUs());
      if (copy.arrivalUs() > lastArrivalUs) {
        lastArrivalUs = copy.arrivalUs();
        criticalSource = copy.source();
      }
    }
  }

  /** Returns the end of the slice that contains the last step. */
  long getSentUs() {
    return finishUs + slowResponseUs + worker.getSliceRemainderUs(fragment.lastWcetUs);
  }

  /** Returns jobs on the same worker that cannot start before this one has finished. */
  List<Job> getLocalDependents() {
    if (localDependents == null) {
      localDependents = new ArrayList<>();
      searchRoot = this;
      List<Job> reached = new ArrayList<>(List.of(this));
      for (int index = 0;
          index < reached.size() && reached.size() < MAX_SEARCHED_JOB_COUNT;
          index++) {
        for (Dependency dependency : reached.get(index).dependencies) {
          if (!equals(dependency.consumer.searchRoot) && hasReachedAll(dependency.sources)) {
            dependency.consumer.searchRoot = this;
            reached.add(dependency.consumer);
            if (dependency.consumer.worker.equals(worker)) {
              localDependents.add(dependency.consumer);
            }
          }
        }
      }
    }
    return localDependents;
  }

  private boolean hasReachedAll(List<Job> jobs) {
    for (int index = 0; index < jobs.size(); index++) {
      if (!equals(jobs.get(index).searchRoot)) {
        return false;
      }
    }
    return true;
  }

  private long getHopUs(CostModel costs, Job source) {
    return costs.getHopUs(source.worker.zone, worker.zone);
  }
}

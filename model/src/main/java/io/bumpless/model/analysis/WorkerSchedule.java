package io.bumpless.model.analysis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the finish times on one worker, which runs ready jobs by tick and then by priority, and
 * switches only between steps.
 *
 * <p>Steps and hops may take any time up to their bounds, so a job may arrive at any time up to its
 * release. A busy period that starts at time b therefore holds only work whose release is at least
 * b, after one slice that had already started. Each bound is the maximum of that over b.
 */
final class WorkerSchedule {

  /**
   * Bounding each job separately takes quadratic time. Above this many jobs, releases are rounded
   * up and priorities down, and jobs with the same of both share one bound.
   */
  private static final int MAX_EXACT_JOB_COUNT = 128;

  private static final long QUANTUM_US = 100;

  /** Work for the worker's thread. */
  static class Work {
    final long priority;
    long costUs;
    long longestStepUs;

    /** By this time, it is ready or waits only for local producers. */
    long releaseUs;

    long finishUs;
    private boolean isExcluded;

    Work(long priority) {
      this.priority = priority;
    }
  }

  final String name;
  final String zone;
  private final long periodUs;

  private final List<Job> jobs = new ArrayList<>();

  /** The jobs, and their instances of earlier ticks that can delay them. */
  private final List<Work> timeline = new ArrayList<>();

  /** The bounds of the jobs with {@code sharedPriority}, by release. */
  private final Map<Long, Long> sharedFinishesUs = new HashMap<>();

  private boolean isPreparing;

  /** The longest step that only the next tick may have, after a switch. */
  private long addedStepUs;

  private long sharedPriority;
  private long loadUs;
  private long lastFinishUs;
  private long minWcetUs;
  private boolean isSorted;
  private boolean hasChanged;
  private boolean hadChanged;

  WorkerSchedule(String name, String zone, long periodUs) {
    this.name = name;
    this.zone = zone;
    this.periodUs = periodUs;
  }

  static long roundPriority(long priority) {
    return Math.floorDiv(priority, QUANTUM_US) * QUANTUM_US;
  }

  /** Discards all bounds, so that the same jobs can be analyzed under {@code overlap}. */
  void resetBounds(Overlap overlap) {
    isPreparing = overlap.preparingWorkers().contains(name);
    addedStepUs = overlap.addedStepsUs().getOrDefault(name, 0L);
    hasChanged = true;
    long backlogEndUs = overlap.backlogEndsUs().getOrDefault(name, 0L);
    loadUs = 0;
    lastFinishUs = 0;
    minWcetUs = Long.MAX_VALUE;
    for (Job job : jobs) {
      job.costUs = job.fragment.costUs;
      job.longestStepUs = job.fragment.longestStepUs;
      loadUs += job.costUs;
      minWcetUs = Math.min(minWcetUs, job.fragment.minWcetUs);
      job.releaseUs = Math.max(job.sealedInputUs, backlogEndUs);
      job.finishUs = 0;
      job.criticalSource = null;
    }
  }

  void addJob(Job job) {
    jobs.add(job);
  }

  /** Returns the stepping time of one tick. */
  long getLoadUs() {
    return getDurationUs(loadUs);
  }

  /** Returns for how long a slice may continue after a step of {@code wcetUs}. */
  long getSliceRemainderUs(long wcetUs) {
    long remainderUs = CostModel.SLICE_US - wcetUs;
    return minWcetUs <= remainderUs ? remainderUs : 0;
  }

  long getLastFinishUs() {
    return lastFinishUs;
  }

  /** Returns true if a bound has grown since {@link #startPass}. */
  boolean hasChanged() {
    return hasChanged;
  }

  /** Assumes that earlier ticks keep to the bounds of the previous pass. */
  void startPass() {
    hadChanged = hasChanged;
    hasChanged = false;
    if (!hadChanged) {
      return;
    }
    timeline.clear();
    timeline.addAll(jobs);
    isSorted = false;
    long firstReleaseUs = jobs.stream().mapToLong(job -> job.releaseUs).min().orElse(0);
    // The backlog of an overloaded worker has no bound, so only its first tick is analyzed.
    if (getLastFinishUs() - periodUs > firstReleaseUs && getLoadUs() <= periodUs) {
      jobs.forEach(job -> addEarlierTicks(job, firstReleaseUs));
    }
  }

  void raiseRelease(Job job, long releaseUs) {
    if (releaseUs > job.releaseUs) {
      job.releaseUs = isExact() ? releaseUs : Math.ceilDiv(releaseUs, QUANTUM_US) * QUANTUM_US;
      isSorted = false;
      hasChanged = true;
    }
  }

  void updateFinish(Job job) {
    if (!hadChanged && !hasChanged) {
      return;
    }
    if (!isSorted || roundPriority(job.priority) != sharedPriority) {
      sharedFinishesUs.clear();
      sharedPriority = roundPriority(job.priority);
    }
    if (!isSorted) {
      timeline.sort((first, second) -> Long.compare(first.releaseUs, second.releaseUs));
      isSorted = true;
    }
    long finishUs =
        isExact()
            ? boundFinish(job, job.priority, job.getLocalDependents())
            : sharedFinishesUs.computeIfAbsent(
                job.releaseUs, _ -> boundFinish(job, sharedPriority, List.of()));
    if (finishUs > job.finishUs) {
      job.finishUs = finishUs;
      lastFinishUs = Math.max(lastFinishUs, finishUs);
      hasChanged = true;
    }
  }

  private boolean isExact() {
    return jobs.size() <= MAX_EXACT_JOB_COUNT;
  }

  private long boundFinish(Job job, long minPriority, List<Job> dependents) {
    setExcluded(dependents, true);
    long finishUs =
        Math.min(boundBusyPeriod(job, minPriority), boundBusyPeriod(job, Long.MIN_VALUE));
    setExcluded(dependents, false);
    return finishUs;
  }

  /**
   * Returns the latest end of the period around the release of {@code job} in which work of at
   * least {@code minPriority} is pending. Any priority up to the job's own gives a valid bound: a
   * lower one counts more interference and less blocking.
   */
  private long boundBusyPeriod(Job job, long minPriority) {
    long remainingUs = 0;
    for (Work work : timeline) {
      remainingUs += work.isExcluded || work.priority < minPriority ? 0 : work.costUs;
    }
    long endUs = 0;
    long unblockedEndUs = 0;
    // A job of the next tick can block only if its instance of this tick is no longer pending.
    long nextTickStepUs = addedStepUs;
    long lowerStepUs = 0;
    long lowerFinishUs = 0;
    for (Work work : timeline) {
      if (work.isExcluded) {
        continue;
      }
      long startUs = work.releaseUs;
      if (startUs <= job.releaseUs) {
        long blockingUs =
            Math.max(
                startUs >= periodUs ? nextTickStepUs : 0,
                Math.min(lowerStepUs, lowerFinishUs - startUs));
        endUs = Math.max(endUs, startUs + getDurationUs(blockingUs + remainingUs));
        unblockedEndUs = Math.max(unblockedEndUs, startUs + getDurationUs(remainingUs));
      }
      long sliceUs = Math.max(work.longestStepUs, minWcetUs + getSliceRemainderUs(minWcetUs));
      nextTickStepUs = Math.max(nextTickStepUs, sliceUs);
      if (work.priority >= minPriority) {
        remainingUs -= work.costUs;
      } else {
        endUs = Math.max(endUs, unblockedEndUs + getDurationUs(sliceUs));
        lowerStepUs = Math.max(lowerStepUs, sliceUs);
        lowerFinishUs = Math.max(lowerFinishUs, work.finishUs);
      }
    }
    return endUs;
  }

  /**
   * A busy period that starts more than a period before {@code firstReleaseUs} gains at most a
   * period of work by that, so it is never the worst.
   */
  private void addEarlierTicks(Work job, long firstReleaseUs) {
    for (long releaseUs = job.releaseUs; releaseUs >= firstReleaseUs; releaseUs -= periodUs) {
      Work earlier = new Work(Long.MAX_VALUE);
      earlier.costUs = job.costUs;
      earlier.releaseUs = releaseUs - periodUs;
      timeline.add(earlier);
    }
  }

  /** Returns how long steps of {@code costUs} take on this worker. */
  long getDurationUs(long costUs) {
    return isPreparing ? CostModel.addPreparationLoad(costUs) : costUs;
  }

  private static void setExcluded(List<? extends Work> works, boolean isExcluded) {
    for (Work work : works) {
      work.isExcluded = isExcluded;
    }
  }
}

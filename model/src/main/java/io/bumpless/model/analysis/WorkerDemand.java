package io.bumpless.model.analysis;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/** What competes for one worker's thread: the analyzed tick, earlier ticks and one later slice. */
final class WorkerDemand {
  /** Assumed releases are rounded up to this, so that the iteration ends after few passes. */
  private static final long RELEASE_QUANTUM_US = 100;

  /** The share of a core that low-priority rehearsal and transfer threads take from steps. */
  private static final int PREPARATION_LOAD_PERCENT = 10;

  private record Work(long releaseUs, long costUs) {}

  final String name;
  final int zoneIndex;
  private final long periodUs;
  private final int slowdownPercent;

  /** By component: the latest release and highest cost of its step at any earlier tick. */
  private final Map<String, Work> assumptions = new HashMap<>();

  private final Queue<Work> earlierWork =
      new PriorityQueue<>(Comparator.comparingLong(Work::releaseUs));
  private BusyWindow window = new BusyWindow(0, this::getDurationUs);
  private long maxLoadUs;
  private long maxCostUs;

  WorkerDemand(String name, int zoneIndex, long periodUs, boolean isPreparing) {
    slowdownPercent = isPreparing ? PREPARATION_LOAD_PERCENT : 0;
    this.name = name;
    this.zoneIndex = zoneIndex;
    this.periodUs = periodUs;
  }

  /** Declares this worker's jobs in one of the modes that a tick may run. */
  void addMode(List<Job> jobs) {
    maxLoadUs = Math.max(maxLoadUs, sumCosts(jobs));
    jobs.forEach(job -> maxCostUs = Math.max(maxCostUs, job.costUs));
  }

  /** Returns the stepping time of one tick in the heaviest mode. */
  long getLoadUs() {
    return getDurationUs(maxLoadUs);
  }

  /** Returns the time in which this worker runs steps that cost {@code costUs} together. */
  long getDurationUs(long costUs) {
    return costUs + costUs * slowdownPercent / 100;
  }

  /**
   * Starts a pass over {@code jobs}. A busy period that starts more than a period before {@code
   * sealedUs} gains at most a period of work by that, so it is never the worst.
   */
  void startPass(List<Job> jobs, long sealedUs) {
    earlierWork.clear();
    long totalUs = sumCosts(jobs);
    for (Work work : assumptions.values()) {
      for (long releaseUs = work.releaseUs(); releaseUs >= sealedUs; releaseUs -= periodUs) {
        earlierWork.add(new Work(releaseUs - periodUs, work.costUs()));
        totalUs += work.costUs();
      }
    }
    window = new BusyWindow(totalUs, this::getDurationUs);
  }

  /**
   * Returns the release of the step whose state {@code job} needs. In another mode, that can be
   * later than its own inputs.
   */
  long getPreviousReleaseUs(Job job) {
    Work assumed = assumptions.get(job.replicas.spec.name());
    return assumed == null ? 0 : assumed.releaseUs() - periodUs;
  }

  /** Returns the bound on the finish of {@code job}. Jobs must come in order of release. */
  long computeFinishUs(Job job) {
    while (!earlierWork.isEmpty() && earlierWork.element().releaseUs() < job.releaseUs) {
      Work work = earlierWork.remove();
      addRelease(work.releaseUs(), work.costUs());
    }
    return addRelease(job.releaseUs, job.costUs);
  }

  /**
   * Makes the assumption about earlier ticks cover {@code job}; returns false if it did already.
   */
  boolean widenAssumption(Job job) {
    String component = job.replicas.spec.name();
    Work assumed = assumptions.getOrDefault(component, new Work(0, 0));
    if (assumed.releaseUs() >= job.releaseUs && assumed.costUs() >= job.costUs) {
      return false;
    }
    long releaseUs = Math.ceilDiv(job.releaseUs, RELEASE_QUANTUM_US) * RELEASE_QUANTUM_US;
    assumptions.put(
        component,
        new Work(Math.max(assumed.releaseUs(), releaseUs), Math.max(assumed.costUs(), job.costUs)));
    return true;
  }

  void clearAssumptions() {
    assumptions.clear();
  }

  private long addRelease(long releaseUs, long costUs) {
    boolean hasNextTickStarted = releaseUs >= periodUs;
    long blockingUs = hasNextTickStarted ? Math.min(CostModel.SLICE_US + maxCostUs, maxLoadUs) : 0;
    return window.addRelease(releaseUs, costUs, blockingUs);
  }

  private static long sumCosts(List<Job> jobs) {
    return jobs.stream().mapToLong(job -> job.costUs).sum();
  }
}

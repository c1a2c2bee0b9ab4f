package io.bumpless.worker.scheduling;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs ready steps without preemption: the lowest tick first, and in arrival order within a tick.
 * The schedulability analysis assumes this order.
 *
 * <p>A step whose deadline has passed belongs to a replica that is catching up. It runs only when
 * no live step is ready, so that recovery makes no other cycle late.
 */
public final class StepScheduler {
  private static final long SLICE_NS = CostModel.SLICE_US * 1_000;

  /** Bounds a slice where the clock is virtual. */
  private static final int MAX_STEPS_PER_SLICE = 4096;

  /** The queue entry of one replica, reused for each of its steps. */
  public static final class Job implements Comparable<Job> {
    private final Steppable target;
    private long tick;
    private long sequence;
    private boolean isQueued;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
    private long prefetchResult;

    public Job(Steppable target) {
      this.target = target;
    }

    @Override
    public int compareTo(Job other) {
      return tick != other.tick
          ? Long.compare(tick, other.tick)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final Clock clock;
  private final LongSupplier newestTick;
  private final Pacer pacer;
  private final Queue<Job> liveJobs = new PriorityQueue<>();
  private final Queue<Job> overdueJobs = new ArrayDeque<>();
  private final List<Job> unfetchedJobs = new ArrayList<>();
  private @Nullable Timing timing;
  private long deadlineTicks;
  private long nextSequence;

  public StepScheduler(Clock clock, LongSupplier newestTick, Pacer pacer) {
    this.clock = clock;
    this.newestTick = newestTick;
    this.pacer = pacer;
  }

  public void setTiming(Timing timing) {
    this.timing = timing;
    this.deadlineTicks = timing.countTicks(timing.deadlineUs());
  }

  /** Returns true if the cluster has moved more than one deadline past {@code tick}. */
  public boolean isOverdue(long tick) {
    return tick < newestTick.getAsLong() - deadlineTicks;
  }

  /** Queues the next step of the job's replica, unless it is queued already. */
  public void enqueue(Job job) {
    if (!job.isQueued) {
      job.isQueued = true;
      job.tick = job.target.getNextTick();
      job.sequence = nextSequence++;
      (isOverdue(job.tick) ? overdueJobs : liveJobs).add(job);
      unfetchedJobs.add(job);
    }
  }

  public boolean hasReadySteps() {
    return !liveJobs.isEmpty() || !overdueJobs.isEmpty();
  }

  /** Runs ready steps for one slice. */
  public void runSlice() {
    if (!liveJobs.isEmpty()) {
      long tick = liveJobs.element().tick;
      runJobs(liveJobs, tick);
      pacer.recordStep(requireNonNull(timing), tick, clock.getMonotonicNs());
    } else if (!overdueJobs.isEmpty()) {
      runJobs(overdueJobs, Long.MAX_VALUE);
    }
  }

  /**
   * A short step is mostly cache misses, each waiting for the one before. In a loop that only reads
   * the replicas, the misses of several overlap.
   */
  private void prefetchJobs() {
    for (int index = 0; index < unfetchedJobs.size(); index++) {
      Job job = unfetchedJobs.get(index);
      job.prefetchResult = job.target.prefetch();
    }
    unfetchedJobs.clear();
  }

  /**
   * Stops before a step after {@code lastTick}, which would hold back the outputs of this slice.
   */
  private void runJobs(Queue<Job> jobs, long lastTick) {
    long endNs = clock.getMonotonicNs() + SLICE_NS;
    int stepCount = 0;
    do {
      prefetchJobs();
      Job job = jobs.remove();
      job.isQueued = false;
      job.target.step();
    } while (!jobs.isEmpty()
        && jobs.element().tick <= lastTick
        && ++stepCount < MAX_STEPS_PER_SLICE
        && clock.getMonotonicNs() < endNs);
  }
}

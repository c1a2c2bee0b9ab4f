package io.bumpless.worker.scheduling;

import io.bumpless.model.Timing;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;

/**
 * Shares the event loop between live jobs, jobs that catch up, and bookkeeping.
 *
 * <p>Live jobs run by tick and then by priority, and switch only between steps. The schedulability
 * analysis assumes this order. Everything else runs when no live job is ready, at the {@link
 * Pacer}'s rate, and has a small reserved share. A job that overruns leaves the event loop until it
 * keeps to its time again, so it delays only its own region.
 *
 * <p>A slow component passes its ticks after all other live jobs, and steps in the {@link
 * SlowStepQueue}.
 */
public final class JobScheduler {
  private static final long SLICE_NS = CostModel.SLICE_US * 1_000;

  /** Bounds a slice where the clock is virtual. */
  private static final int MAX_JOBS_PER_SLICE = 1024;

  private static final long BOOKKEEPING_SLICE_NS = 250_000;

  /** Other work gets a slice at least this often, however many live jobs are ready. */
  private static final long MAX_STARVATION_NS = 50_000_000;

  /** Leaves the event loop enough sleep to keep its real-time priority. */
  private static final double MAX_CATCH_UP_SHARE = 0.6;

  private static final long MAX_PAUSE_NS = 20_000_000;

  /** Without a live job for this long, catching up has nothing to make way for. */
  private static final long LIVE_TIMEOUT_NS = 150_000_000;

  /** Covers class loading and page faults in a step that is otherwise within its time. */
  private static final long OVERRUN_TOLERANCE_NS = 10_000_000;

  private static final int DETACHED_TICK_COUNT = 5;

  private final Clock clock;
  private final Scheduler scheduler;
  private final Pacer pacer;
  private final Queue<Job> liveJobs = new PriorityQueue<>(JobScheduler::compareJobs);
  private final Queue<Job> liveSlowJobs = new ArrayDeque<>();
  private final SlowStepQueue slowSteps;
  private final Queue<Job> catchUpJobs = new ArrayDeque<>();
  private final SequencedSet<Runnable> bookkeeping = new LinkedHashSet<>();
  private Timing timing = new Timing(1, 0, 0);
  private long newestLiveTick;
  private long lastLiveNs = Long.MIN_VALUE / 2;
  private long lastOtherWorkNs;
  private long pauseEndNs;

  public JobScheduler(Clock clock, Scheduler scheduler, Pacer pacer) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.pacer = pacer;
    slowSteps = new SlowStepQueue(scheduler);
  }

  /**
   * Returns the time after which a step that is declared to take {@code wcetNs} counts as
   * overrunning.
   */
  public static long getOverrunNs(long wcetNs) {
    return OVERRUN_TOLERANCE_NS + 2 * wcetNs;
  }

  public void setTiming(Timing newTiming) {
    timing = newTiming;
  }

  /** Queues {@code job}, unless it is queued or running. */
  public void scheduleJob(Job job) {
    if (!job.isScheduled) {
      job.isScheduled = true;
      job.queuedTick = job.getTick();
      job.queuedPriority = job.getPriority();
      boolean isLive = job.isLive();
      job.minLagTicks = isLive ? Long.MAX_VALUE : job.minLagTicks;
      Queue<Job> liveQueue = job.getRate().hasLongPeriod() ? liveSlowJobs : liveJobs;
      (isLive ? liveQueue : catchUpJobs).add(job);
    }
  }

  /** Queues {@code action} for a moment without live jobs, unless it is queued already. */
  public void scheduleBookkeeping(Runnable action) {
    bookkeeping.add(action);
  }

  public boolean hasWork() {
    return !liveJobs.isEmpty()
        || !liveSlowJobs.isEmpty()
        || !bookkeeping.isEmpty()
        || (!catchUpJobs.isEmpty() && clock.getMonotonicNs() >= pauseEndNs);
  }

  /**
   * Runs one slice of work. If a job overruns, another thread takes over the event loop and this
   * call does not return.
   *
   * @param maxStepNs no live step that is declared to take longer starts, and no other work unless
   *     this is {@link Long#MAX_VALUE}
   * @return true if live steps have run, and further ones are ready
   */
  public boolean runSlice(long maxStepNs) {
    long startNs = clock.getMonotonicNs();
    boolean hasOtherWork =
        !liveSlowJobs.isEmpty() || !bookkeeping.isEmpty() || !catchUpJobs.isEmpty();
    lastOtherWorkNs = hasOtherWork ? lastOtherWorkNs : startNs;
    if (!liveJobs.isEmpty() && startNs - lastOtherWorkNs < MAX_STARVATION_NS) {
      return runLiveJobs(startNs, maxStepNs);
    }
    if (maxStepNs != Long.MAX_VALUE) {
      return false;
    }
    lastOtherWorkNs = startNs;
    long bookkeepingStartNs = runJobs(liveSlowJobs, startNs, Long.MAX_VALUE);
    for (int count = bookkeeping.size();
        count > 0 && clock.getMonotonicNs() - bookkeepingStartNs < BOOKKEEPING_SLICE_NS;
        count--) {
      bookkeeping.removeFirst().run();
    }
    if (!catchUpJobs.isEmpty() && startNs >= pauseEndNs) {
      runCatchUpJobs();
    }
    return false;
  }

  private boolean runLiveJobs(long startNs, long maxStepNs) {
    long tick = liveJobs.element().queuedTick;
    long endNs = runJobs(liveJobs, startNs, maxStepNs);
    // The consumers of a region that catches up run as live jobs too, but say nothing about slack.
    if (tick >= newestLiveTick - timing.countTicks(timing.deadlineUs())
        || endNs - lastLiveNs > LIVE_TIMEOUT_NS) {
      newestLiveTick = tick;
      lastLiveNs = endNs;
      pacer.recordStep(timing, tick, endNs);
    }
    return endNs != startNs && !liveJobs.isEmpty();
  }

  private void runCatchUpJobs() {
    long startNs = clock.getMonotonicNs();
    Job oldest = catchUpJobs.element();
    long lagTicks = newestLiveTick - oldest.queuedTick;
    // Only a gain is followed by a pause, so no share can be too small to catch up.
    boolean hasGained = lagTicks > 0 && lagTicks < oldest.minLagTicks;
    oldest.minLagTicks = hasGained ? lagTicks : oldest.minLagTicks;
    long endNs = runJobs(catchUpJobs, startNs, Long.MAX_VALUE);
    if (hasGained && endNs - lastLiveNs < LIVE_TIMEOUT_NS && !catchUpJobs.isEmpty()) {
      double share = MAX_CATCH_UP_SHARE * pacer.getDutyCycle();
      long pauseNs = Math.min(MAX_PAUSE_NS, (long) ((endNs - startNs) * (1 / share - 1)));
      pauseEndNs = endNs + pauseNs;
      // The timer starts a turn, which runs the next slice.
      scheduler.schedule(pauseNs, () -> {});
    }
  }

  /**
   * Returns the time at the end. No step starts that would hold back the slice's outputs beyond its
   * end.
   */
  private long runJobs(Queue<Job> queue, long startNs, long maxStepNs) {
    long endNs = startNs + SLICE_NS;
    long nowNs = startNs;
    for (int count = 0; count < MAX_JOBS_PER_SLICE && !queue.isEmpty(); ) {
      Job job = queue.remove();
      if (!job.startTick()) {
        job.isScheduled = false;
      } else if (job.getNextStepNs()
          > (count > 0 ? Math.min(maxStepNs, endNs - nowNs) : maxStepNs)) {
        queue.add(job);
        break;
      } else {
        runJob(job, endNs);
        nowNs = clock.getMonotonicNs();
        count++;
      }
    }
    return nowNs;
  }

  private void runJob(Job job, long endNs) {
    if (job.onDetachedCompletion == null) {
      job.onDetachedCompletion =
          () -> {
            job.remainingDetachedTickCount = DETACHED_TICK_COUNT;
            finishSteps(job);
          };
    }
    if (job.getRate().hasLongPeriod() && job.getRate().isReleaseTick(job.getTick())) {
      startSlowStep(job);
    } else if (job.remainingDetachedTickCount > 0) {
      scheduler.execute(
          Scheduler.Executor.OVERRUN,
          job.prepareSteps(Long.MAX_VALUE)::run,
          () -> finishDetachedTick(job));
    } else {
      scheduler.runDetachable(
          getOverrunNs(job.getNextStepNs()) + SLICE_NS,
          job.prepareSteps(endNs),
          job.onDetachedCompletion);
      finishSteps(job);
    }
  }

  /** A replica that catches up keeps its rank, or it would gain only one step per long step. */
  private void startSlowStep(Job job) {
    job.remainingDetachedTickCount = 0;
    Runnable task = job.prepareSteps(Long.MAX_VALUE);
    Runnable onCompletion =
        () -> {
          job.hasSlowStepOverrun = job.hasOverrun();
          finishSteps(job);
        };
    if (job.hasSlowStepOverrun) {
      slowSteps.addOverdueStep(task, onCompletion);
    } else {
      long latencyUs = timing.getStartUs(job.getRate().latencyTicks()) + timing.inputWaitUs();
      slowSteps.addRankedStep(1000 * latencyUs, task, onCompletion);
    }
  }

  private void finishDetachedTick(Job job) {
    if (job.hasComputed()) {
      job.remainingDetachedTickCount =
          job.hasOverrun() ? DETACHED_TICK_COUNT : job.remainingDetachedTickCount - 1;
    }
    finishSteps(job);
  }

  private void finishSteps(Job job) {
    job.isScheduled = false;
    if (job.isTickComplete()) {
      job.finishSteps();
    } else {
      scheduleJob(job);
    }
  }

  private static int compareJobs(Job first, Job second) {
    return first.queuedTick != second.queuedTick
        ? Long.compare(first.queuedTick, second.queuedTick)
        : Long.compare(second.queuedPriority, first.queuedPriority);
  }
}

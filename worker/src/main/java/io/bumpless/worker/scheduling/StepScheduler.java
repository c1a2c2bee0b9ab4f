package io.bumpless.worker.scheduling;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs ready steps without preemption: the lowest tick first, and in arrival order within a tick.
 * The schedulability analysis assumes this order.
 *
 * <p>A step whose deadline has passed belongs to a replica that is catching up. It runs only when
 * no live step is ready, so that recovery makes no other cycle late. If it is longer than a slice,
 * it also waits for the {@link IdleWindow}. {@link CatchUpLimiter} bounds the share of such steps.
 */
public final class StepScheduler {
  private static final long SLICE_NS = CostModel.SLICE_US * 1_000;

  /** Bounds a slice where the clock is virtual. */
  private static final int MAX_STEPS_PER_SLICE = 4096;

  private static final int MAX_CONSECUTIVE_STEPS = 16;
  private static final long MAX_SHORT_WCET_US = CostModel.SLICE_US / MAX_CONSECUTIVE_STEPS;

  private final Clock clock;
  private final Scheduler scheduler;
  private final LongSupplier newestTick;
  private final Pacer pacer;

  /** One queue per tick with ready live steps, in tick order. A deadline spans only a few ticks. */
  private final List<StepQueue> liveQueues = new ArrayList<>();

  private final Deque<StepQueue> spareQueues = new ArrayDeque<>();
  private final StepQueue overdueQueue = new StepQueue();
  private final StepQueue longOverdueQueue = new StepQueue();
  private final IdleWindow idleWindow = new IdleWindow();
  private final CatchUpLimiter catchUpLimiter;
  private @Nullable Timing timing;
  private long deadlineTicks;
  private @Nullable Steppable runningOverdueTarget;
  private boolean isRepeatDue;

  public StepScheduler(Clock clock, Scheduler scheduler, LongSupplier newestTick, Pacer pacer) {
    this.clock = clock;
    this.scheduler = scheduler;
    this.newestTick = newestTick;
    this.pacer = pacer;
    catchUpLimiter = new CatchUpLimiter(scheduler, pacer::getDutyCycle);
  }

  public void setTiming(Timing timing) {
    this.timing = timing;
    this.deadlineTicks = timing.countTicks(timing.deadlineUs());
  }

  public void setReplicaCount(int replicaCount) {
    catchUpLimiter.setReplicaCount(replicaCount);
  }

  /** Returns true if the cluster has moved more than one deadline past {@code tick}. */
  public boolean isOverdue(long tick) {
    return tick < newestTick.getAsLong() - deadlineTicks;
  }

  /**
   * Queues the step of {@code target} at {@code tick}, which is declared to take {@code wcetUs}.
   */
  public void enqueue(Steppable target, long tick, long wcetUs) {
    if (!isOverdue(tick)) {
      StepQueue queue = getLiveQueue(tick);
      queue.add(target);
      queue.hasLongStep |= wcetUs > MAX_SHORT_WCET_US;
    } else if (target == runningOverdueTarget && wcetUs <= MAX_SHORT_WCET_US) {
      isRepeatDue = true;
    } else {
      (wcetUs > CostModel.SLICE_US ? longOverdueQueue : overdueQueue).add(target);
    }
  }

  public boolean hasLiveSteps() {
    return !liveQueues.isEmpty();
  }

  public boolean hasReadySteps() {
    return !liveQueues.isEmpty() || isOverdueStepReady();
  }

  /** Runs ready steps for one slice. */
  public void runSlice() {
    if (!liveQueues.isEmpty()) {
      runLiveSlice();
    } else if (isOverdueStepReady()) {
      runOverdueSlice();
    }
  }

  /**
   * A step of a later tick holds back the slice's outputs, so the slice usually ends before it. On
   * a contended core, short steps of all ticks share a slice. With batches for each tick, late
   * cycles would cost more CPU time than punctual ones, and stay late (journal/resuming-worker.md).
   */
  private void runLiveSlice() {
    long nowNs = clock.getMonotonicNs();
    long endNs = nowNs + SLICE_NS;
    do {
      StepQueue queue = liveQueues.getFirst();
      int stepCount = runSteps(queue, endNs);
      nowNs = clock.getMonotonicNs();
      idleWindow.recordLiveSteps(queue.tick, stepCount, nowNs);
      catchUpLimiter.recordLiveSteps(queue.tick, stepCount, nowNs);
      pacer.recordStep(requireNonNull(timing), queue.tick, nowNs);
      if (queue.isEmpty()) {
        liveQueues.remove(queue);
        spareQueues.push(queue);
      }
    } while (nowNs < endNs
        && !liveQueues.isEmpty()
        && !liveQueues.getFirst().hasLongStep
        && scheduler.isCoreContended());
  }

  private void runOverdueSlice() {
    long startNs = clock.getMonotonicNs();
    int stepCount = 1;
    if (overdueQueue.isEmpty()) {
      idleWindow.recordLongStep();
      longOverdueQueue.remove().step();
    } else {
      stepCount = runSteps(overdueQueue, startNs + SLICE_NS);
    }
    int queuedCount = overdueQueue.getStepCount() + longOverdueQueue.getStepCount();
    catchUpLimiter.recordOverdueSteps(
        stepCount, queuedCount, startNs, clock.getMonotonicNs(), getPeriodNs());
  }

  private boolean isOverdueStepReady() {
    return (!overdueQueue.isEmpty() || isLongStepReady())
        && !catchUpLimiter.isPaused(clock.getMonotonicNs());
  }

  private long getPeriodNs() {
    return 1000 * requireNonNull(timing).getStartUs(1);
  }

  private boolean isLongStepReady() {
    return !longOverdueQueue.isEmpty()
        && idleWindow.allowsLongStep(clock.getMonotonicNs(), getPeriodNs());
  }

  /** Returns the count of steps. */
  private int runSteps(StepQueue queue, long endNs) {
    int stepCount = 0;
    do {
      if (queue == overdueQueue) {
        stepCount += runConsecutiveSteps(queue.remove());
      } else {
        queue.remove().step();
        stepCount++;
      }
    } while (!queue.isEmpty() && stepCount < MAX_STEPS_PER_SLICE && clock.getMonotonicNs() < endNs);
    return stepCount;
  }

  /** Steps several ticks while the memory of {@code target} is cached. Returns their count. */
  private int runConsecutiveSteps(Steppable target) {
    int stepCount = 0;
    do {
      isRepeatDue = false;
      runningOverdueTarget = ++stepCount < MAX_CONSECUTIVE_STEPS ? target : null;
      target.step();
    } while (isRepeatDue);
    runningOverdueTarget = null;
    return stepCount;
  }

  private StepQueue getLiveQueue(long tick) {
    int index = 0;
    for (; index < liveQueues.size() && liveQueues.get(index).tick <= tick; index++) {
      if (liveQueues.get(index).tick == tick) {
        return liveQueues.get(index);
      }
    }
    StepQueue queue = spareQueues.isEmpty() ? new StepQueue() : spareQueues.pop();
    queue.tick = tick;
    queue.hasLongStep = false;
    liveQueues.add(index, queue);
    return queue;
  }
}

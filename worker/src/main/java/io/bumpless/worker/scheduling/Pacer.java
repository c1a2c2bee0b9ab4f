package io.bumpless.worker.scheduling;

import io.bumpless.model.Timing;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Scheduler;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Runs background work as fast as the slack of live cycles allows.
 *
 * <p>While live steps finish late in their deadline, it halves the fraction of time that background
 * work gets. Jitter that leaves enough of the deadline does not count.
 *
 * <p>The wall clock may be wrong, and some networks are always close to their deadline. So steps
 * must also be later than the best of the last seconds, which the monotonic clock tells.
 */
public final class Pacer {
  private static final long WINDOW_NS = 100_000_000;
  private static final int BASELINE_WINDOW_COUNT = 100;

  /** Leaves the rest of the deadline for delivery, and for the window that a reaction takes. */
  private static final double MAX_LATENCY_DEADLINE_FRACTION = 0.7;

  /** A smaller increase over the recent best is not attributed to background work. */
  private static final double TOLERATED_INCREASE_DEADLINE_FRACTION = 0.15;

  private static final double MIN_DUTY_CYCLE = 1.0 / 8;
  private static final double DUTY_CYCLE_INCREMENT = 1.0 / 4;
  private static final long MAX_PAUSE_NS = 100_000_000;

  /** The result of a task, and the time for which it used its processor or disk. */
  private record Timed<T>(T result, long durationNs) {}

  private final Clock clock;
  private final Scheduler scheduler;
  private final long[] recentLatenessNs = new long[BASELINE_WINDOW_COUNT];
  private int windowIndex;
  private long windowLatenessNs = Long.MIN_VALUE;
  private long deadlineNs;
  private double dutyCycle = 1;
  private long pausedUntilNs;

  public Pacer(Clock clock, Scheduler scheduler) {
    this.clock = clock;
    this.scheduler = scheduler;
    Arrays.fill(recentLatenessNs, Long.MAX_VALUE);
  }

  public void start() {
    scheduler.scheduleRepeating(WINDOW_NS, this::adjustDutyCycle);
  }

  /** Like {@link Scheduler#submit}, but delays the completion to keep the duty cycle. */
  public <T> void submit(Scheduler.Executor executor, Callable<T> task, Consumer<T> onCompletion) {

    scheduler.submit(
        executor,
        () -> measureTask(executor, task),
        timed -> {
          long nowNs = clock.getMonotonicNs();
          long pauseStartNs = Math.max(pausedUntilNs, nowNs);
          long pauseNs = (long) (timed.durationNs() * (1 / dutyCycle - 1));
          pausedUntilNs = Math.min(pauseStartNs + pauseNs, nowNs + MAX_PAUSE_NS);
          if (pausedUntilNs == nowNs) {
            onCompletion.accept(timed.result());
          } else {
            scheduler.schedule(pausedUntilNs - nowNs, () -> onCompletion.accept(timed.result()));
          }
        });
  }

  /** Like {@link #submit}, for a task without a result. */
  public void execute(Scheduler.Executor executor, Scheduler.Task task, Runnable onCompletion) {
    submit(
        executor,
        () -> {
          task.run();
          return onCompletion;
        },
        Runnable::run);
  }

  /** Returns the fraction of time that background work may use now. */
  double getDutyCycle() {
    return dutyCycle;
  }

  /** Records that a live step of {@code tick} finished at {@code monotonicNs}. */
  void recordStep(Timing timing, long tick, long monotonicNs) {
    deadlineNs = timing.deadlineUs() * 1000;
    windowLatenessNs = Math.max(windowLatenessNs, monotonicNs - timing.getStartUs(tick) * 1000);
  }

  private <T> Timed<T> measureTask(Scheduler.Executor executor, Callable<T> task) throws Exception {
    long startNs = readUsageNs(executor);
    T result = task.call();
    return new Timed<>(result, readUsageNs(executor) - startNs);
  }

  /** A task that cycles have preempted has yielded already, so that time earns no pause. */
  private long readUsageNs(Scheduler.Executor executor) {
    return executor == Scheduler.Executor.DISK ? clock.getMonotonicNs() : clock.getThreadCpuNs();
  }

  private void adjustDutyCycle() {
    boolean hasSlack = true;
    if (windowLatenessNs != Long.MIN_VALUE) {
      recentLatenessNs[windowIndex] = windowLatenessNs;
      windowIndex = (windowIndex + 1) % BASELINE_WINDOW_COUNT;
      hasSlack = isEarlyInDeadline() || isNearRecentBest();
      windowLatenessNs = Long.MIN_VALUE;
    }
    dutyCycle =
        Math.clamp(hasSlack ? dutyCycle + DUTY_CYCLE_INCREMENT : dutyCycle / 2, MIN_DUTY_CYCLE, 1);
  }

  /** A negative latency shows that the wall clock is behind, so it proves no slack. */
  private boolean isEarlyInDeadline() {
    long latencyNs = windowLatenessNs + (clock.getUnixUs() * 1000 - clock.getMonotonicNs());
    return latencyNs >= 0 && latencyNs <= deadlineNs * MAX_LATENCY_DEADLINE_FRACTION;
  }

  private boolean isNearRecentBest() {
    long bestNs = windowLatenessNs;
    for (long latenessNs : recentLatenessNs) {
      bestNs = Math.min(bestNs, latenessNs);
    }
    return windowLatenessNs - bestNs <= deadlineNs * TOLERATED_INCREASE_DEADLINE_FRACTION;
  }
}

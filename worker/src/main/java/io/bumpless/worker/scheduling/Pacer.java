package io.bumpless.worker.scheduling;

import io.bumpless.model.Timing;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Scheduler;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Runs background work as fast as the slack of live cycles allows.
 *
 * <p>It compares how late in their ticks the live steps finish with the best of the last seconds.
 * While they have lost more than a share of the deadline, it halves the fraction of time that
 * background work gets. It uses differences of the monotonic clock only, so a wrong wall clock does
 * not affect it.
 */
public final class Pacer {
  private static final long WINDOW_NS = 100_000_000;
  private static final int BASELINE_WINDOW_COUNT = 100;
  private static final double TOLERATED_DEADLINE_FRACTION = 0.15;
  private static final double MIN_DUTY_CYCLE = 1.0 / 8;
  private static final double DUTY_CYCLE_INCREMENT = 1.0 / 4;
  private static final long MAX_PAUSE_NS = 100_000_000;

  private record Timed<T>(T result, long durationNs) {}

  private final Clock clock;
  private final Scheduler scheduler;
  private final long[] recentLatenessNs = new long[BASELINE_WINDOW_COUNT];
  private int windowIndex;
  private long windowLatenessNs = Long.MIN_VALUE;
  private long toleranceNs;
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
  public <T> void submit(Scheduler.Lane lane, Callable<T> task, Consumer<T> onCompletion) {
    scheduler.submit(
        lane,
        () -> measureTask(task),
        timed -> {
          long nowNs = clock.getMonotonicNs();
          long pauseNs = (long) (timed.durationNs() * (1 / dutyCycle - 1));
          pausedUntilNs = Math.min(Math.max(pausedUntilNs, nowNs) + pauseNs, nowNs + MAX_PAUSE_NS);
          if (pausedUntilNs == nowNs) {
            onCompletion.accept(timed.result());
          } else {
            scheduler.schedule(pausedUntilNs - nowNs, () -> onCompletion.accept(timed.result()));
          }
        });
  }

  /** Like {@link #submit}, for a task without a result. */
  public void execute(Scheduler.Lane lane, Runnable task, Runnable onCompletion) {
    submit(lane, Executors.callable(task, onCompletion), Runnable::run);
  }

  /** Records that a live step of {@code tick} finished at {@code monotonicNs}. */
  void recordStep(Timing timing, long tick, long monotonicNs) {
    toleranceNs = (long) (timing.deadlineUs() * 1000 * TOLERATED_DEADLINE_FRACTION);
    windowLatenessNs = Math.max(windowLatenessNs, monotonicNs - timing.getStartUs(tick) * 1000);
  }

  private <T> Timed<T> measureTask(Callable<T> task) throws Exception {
    long startNs = clock.getMonotonicNs();
    T result = task.call();
    return new Timed<>(result, clock.getMonotonicNs() - startNs);
  }

  private void adjustDutyCycle() {
    boolean hasSlack = true;
    if (windowLatenessNs != Long.MIN_VALUE) {
      recentLatenessNs[windowIndex] = windowLatenessNs;
      windowIndex = (windowIndex + 1) % BASELINE_WINDOW_COUNT;
      for (long latenessNs : recentLatenessNs) {
        hasSlack &= windowLatenessNs - toleranceNs <= latenessNs;
      }
      windowLatenessNs = Long.MIN_VALUE;
    }
    dutyCycle =
        Math.clamp(hasSlack ? dutyCycle + DUTY_CYCLE_INCREMENT : dutyCycle / 2, MIN_DUTY_CYCLE, 1);
  }
}

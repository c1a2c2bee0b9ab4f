package io.bumpless.worker.scheduling;

import static java.util.Objects.requireNonNull;

import io.bumpless.runtime.Scheduler;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of slow components beside the event loop. The one with the shortest latency has
 * the processor, and the others are preempted or have not started. The schedulability analysis
 * assumes this order.
 *
 * <p>A step that has outlasted its latency comes after all others, so that it makes none of them
 * late.
 */
final class SlowStepQueue {
  private static final long OVERDUE = Long.MAX_VALUE;

  private static final class Step {
    final long sequence;
    final Runnable task;
    final Runnable onCompletion;
    long latencyNs;
    Scheduler.@Nullable Preemptible thread;

    Step(long sequence, long latencyNs, Runnable task, Runnable onCompletion) {
      this.sequence = sequence;
      this.latencyNs = latencyNs;
      this.task = task;
      this.onCompletion = onCompletion;
    }
  }

  private final Scheduler scheduler;
  private final NavigableSet<Step> steps =
      new TreeSet<>(
          Comparator.<Step>comparingLong(step -> step.latencyNs)
              .thenComparingLong(step -> step.sequence));
  private @Nullable Step running;
  private long nextSequence;

  SlowStepQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Adds a step whose output is of use for {@code latencyNs}. */
  void addRankedStep(long latencyNs, Runnable task, Runnable onCompletion) {
    Step step = addStep(latencyNs, task, onCompletion);
    scheduler.schedule(latencyNs, () -> markOverdue(step));
  }

  /** Adds a step that is expected to overrun. */
  void addOverdueStep(Runnable task, Runnable onCompletion) {
    addStep(OVERDUE, task, onCompletion);
  }

  private Step addStep(long latencyNs, Runnable task, Runnable onCompletion) {
    Step step = new Step(nextSequence++, latencyNs, task, onCompletion);
    steps.add(step);
    runFirstStep();
    return step;
  }

  private void markOverdue(Step step) {
    if (steps.remove(step)) {
      step.latencyNs = OVERDUE;
      steps.add(step);
      runFirstStep();
    }
  }

  private void runFirstStep() {
    if (steps.isEmpty() || steps.first().equals(running)) {
      return;
    }
    if (running != null) {
      requireNonNull(running.thread).setPreempted(true);
    }
    Step first = steps.first();
    running = first;
    if (first.thread == null) {
      first.thread = scheduler.startPreemptible(first.task, () -> finishStep(first));
    } else {
      first.thread.setPreempted(false);
    }
  }

  private void finishStep(Step step) {
    steps.remove(step);
    running = step.equals(running) ? null : running;
    runFirstStep();
    step.onCompletion.run();
  }
}

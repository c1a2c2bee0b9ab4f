package io.bumpless.worker.scheduling;

import io.bumpless.model.StepRate;
import org.jspecify.annotations.Nullable;

/** The steps of one fragment at its next tick, as the {@link JobScheduler} sees them. */
public abstract class Job {
  long queuedTick;
  long queuedPriority;
  boolean isScheduled;

  /** The least distance from the live ticks at which the job has run since it began to catch up. */
  long minLagTicks = Long.MAX_VALUE;

  /**
   * While positive, the job runs off the event loop. It counts the timely ticks until it may
   * return.
   */
  int remainingDetachedTickCount;

  /** Whether the last step of a slow component has overrun. */
  boolean hasSlowStepOverrun;

  @Nullable Runnable onDetachedCompletion;

  /** Returns true while the job runs off the event loop. */
  protected final boolean hasDetachedTicks() {
    return remainingDetachedTickCount > 0;
  }

  protected abstract long getTick();

  protected abstract long getPriority();

  protected StepRate getRate() {
    return StepRate.EVERY_TICK;
  }

  /** Returns false while the job catches up. */
  protected abstract boolean isLive();

  /**
   * Takes the inputs of the next tick, unless that has begun. Returns false if the tick cannot
   * start.
   */
  protected abstract boolean startTick();

  /** Returns the declared time of the next step, or 0 for a slow component. */
  protected abstract long getNextStepNs();

  /**
   * Returns a task that runs the next step, and further ones that are declared to end by {@code
   * endNs}. The task uses nothing that the event loop uses before {@link #finishSteps}.
   */
  protected abstract Runnable prepareSteps(long endNs);

  /** Returns true if a step of the tick has grossly exceeded its declared time. */
  protected abstract boolean hasOverrun();

  /** Returns true if a component's code has run in the tick. */
  protected abstract boolean hasComputed();

  /** Returns true if no step of the tick remains. */
  protected abstract boolean isTickComplete();

  /** Publishes the outputs of the complete tick. */
  protected abstract void finishSteps();
}

package io.bumpless.worker.scheduling;

/** A replica, as the {@link StepScheduler} sees it. */
public interface Steppable {

  long getNextTick();

  /** Reads the memory that {@link #step} will use into the cache. The result has no meaning. */
  long prefetch();

  /** Runs the next tick if its inputs, state and code are still there. */
  void step();
}

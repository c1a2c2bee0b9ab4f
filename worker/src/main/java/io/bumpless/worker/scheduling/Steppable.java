package io.bumpless.worker.scheduling;

/** A replica, as the {@link StepScheduler} sees it. */
public interface Steppable {

  long getNextTick();

  /** Runs the next tick if its inputs, state and code are still there. */
  void step();
}

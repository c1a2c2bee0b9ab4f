package io.bumpless.worker.scheduling;

import io.bumpless.model.Prefetcher;

/** What the {@link StepScheduler} runs. */
public abstract class Steppable extends Prefetcher.Target {
  /** Runs the next step, if it is still ready. */
  public abstract void step();
}

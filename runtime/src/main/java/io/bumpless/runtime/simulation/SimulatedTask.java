package io.bumpless.runtime.simulation;

import io.bumpless.runtime.Scheduler;
import java.util.function.LongSupplier;

/** The duration of a preemptible task, on the one core that it shares with the event loop. */
final class SimulatedTask implements Scheduler.Preemptible {
  private final Simulation simulation;
  private final LongSupplier loopCpuNs;
  private final Runnable onCompletion;
  private long remainingNs;
  private long lastIdleNs;
  private boolean isStarted;
  private boolean isPreempted;
  private boolean isComplete;

  /** {@code loopCpuNs} returns the time that the event loop has taken so far. */
  SimulatedTask(Simulation simulation, LongSupplier loopCpuNs, Runnable onCompletion) {
    this.simulation = simulation;
    this.loopCpuNs = loopCpuNs;
    this.onCompletion = onCompletion;
  }

  void start(long durationNs) {
    deductElapsedTime();
    remainingNs = durationNs;
    isStarted = true;
    checkCompletion();
  }

  @Override
  public void setPreempted(boolean newIsPreempted) {
    deductElapsedTime();
    isPreempted = newIsPreempted;
    simulation.schedule(1, this::checkCompletion);
  }

  private void checkCompletion() {
    deductElapsedTime();
    if (!isStarted || isPreempted || isComplete) {
      return;
    }
    if (remainingNs > 0) {
      simulation.schedule(remainingNs, this::checkCompletion);
    } else {
      isComplete = true;
      onCompletion.run();
    }
  }

  private void deductElapsedTime() {
    long idleNs = simulation.getNowNs() - loopCpuNs.getAsLong();
    remainingNs -= isPreempted ? 0 : idleNs - lastIdleNs;
    lastIdleNs = idleNs;
  }
}

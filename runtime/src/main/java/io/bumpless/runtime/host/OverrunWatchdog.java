package io.bumpless.runtime.host;

import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Detects a task of an event loop that exceeds its limit of thread CPU time. The loop only
 * publishes which task it runs. Another thread samples the loop's CPU time, and wakes only during a
 * turn that outlasts the sampling interval. Consecutive turns share one setting of its timer.
 */
final class OverrunWatchdog {
  private static final long SAMPLING_INTERVAL_NS = 2_000_000;
  private static final long NO_TASK = 0;

  private final IntervalTimer timer =
      new IntervalTimer(2 * SAMPLING_INTERVAL_NS, SAMPLING_INTERVAL_NS);

  /** Whichever thread resets this decides whether the task has finished or is detached. */
  private final AtomicLong runningTaskId = new AtomicLong(NO_TASK);

  // The event loop writes these before runningTaskId, which publishes them.
  private long lastTaskId;
  private long cpuLimitNs;
  private long loopThreadId;
  private boolean isTimerArmed;
  private long armedNs;

  private boolean isStopped;

  /** Returns the id of the task that the calling thread is about to run. */
  long beginTask(long newCpuLimitNs) {
    if (!isTimerArmed) {
      armTimer();
    }
    cpuLimitNs = newCpuLimitNs;
    loopThreadId = Thread.currentThread().threadId();
    long taskId = ++lastTaskId;
    runningTaskId.setRelease(taskId);
    return taskId;
  }

  /** Returns false if the task has overrun, in which case its handler has returned. */
  boolean endTask(long taskId) {
    if (runningTaskId.compareAndSet(taskId, NO_TASK)) {
      return true;
    }
    synchronized (this) {
      return false;
    }
  }

  /** {@code isFollowedByTurn} is false if the loop may sleep now. */
  void endTurn(boolean isFollowedByTurn) {
    if (isTimerArmed && !isFollowedByTurn) {
      isTimerArmed = false;
      timer.disarm();
    } else if (isTimerArmed && System.nanoTime() - armedNs > SAMPLING_INTERVAL_NS) {
      armTimer();
    }
  }

  /** Blocks until {@link #stop}, and calls {@code onOverrun} once for each task that overruns. */
  void watchTasks(Runnable onOverrun) {
    long sampledTaskId = NO_TASK;
    long firstCpuNs = 0;
    while (true) {
      timer.awaitExpiration();
      synchronized (this) {
        if (isStopped) {
          timer.close();
          return;
        }
        long taskId = runningTaskId.get();
        if (taskId == NO_TASK) {
          continue;
        }
        long cpuNs = ManagementFactory.getThreadMXBean().getThreadCpuTime(loopThreadId);
        if (taskId != sampledTaskId) {
          sampledTaskId = taskId;
          firstCpuNs = cpuNs;
        } else if (cpuNs - firstCpuNs > cpuLimitNs
            && runningTaskId.compareAndSet(taskId, NO_TASK)) {
          onOverrun.run();
        }
      }
    }
  }

  synchronized void stop() {
    isStopped = true;
    timer.arm();
  }

  private void armTimer() {
    isTimerArmed = true;
    armedNs = System.nanoTime();
    timer.arm();
  }
}

package io.bumpless.runtime.host;

import io.bumpless.runtime.Scheduler;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A thread that runs one task at a time, and whose priority the event loop can lower meanwhile. */
final class PreemptibleThread implements Scheduler.Preemptible {
  private static final long NOT_STARTED = -1;

  private final ExecutorService executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedTransferQueue<>(),
          ThreadPriority.MEDIUM.createFactory("slow-step"));
  private volatile long threadId = NOT_STARTED;
  private volatile boolean isPreempted;
  private boolean wasPreempted;

  PreemptibleThread() {
    executor.execute(
        () -> {
          threadId = LinuxScheduler.getCurrentThreadId();
          if (isPreempted) {
            ThreadPriority.LOWEST.applyToCurrentThread();
          }
        });
  }

  ExecutorService getExecutor() {
    return executor;
  }

  /** Without the permission to lower a nice value, a thread never regains its priority. */
  boolean isReusable() {
    return !wasPreempted;
  }

  @Override
  public void setPreempted(boolean newIsPreempted) {
    isPreempted = newIsPreempted;
    wasPreempted |= newIsPreempted;
    if (threadId != NOT_STARTED) {
      (newIsPreempted ? ThreadPriority.LOWEST : ThreadPriority.MEDIUM).applyTo(threadId);
    }
  }
}

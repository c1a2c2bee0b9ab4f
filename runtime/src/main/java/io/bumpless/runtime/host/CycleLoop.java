package io.bumpless.runtime.host;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The event loop of roles, which continues on a new thread when a task overruns
 * (journal/detachable-tasks.md).
 *
 * <p>Netty ends a loop together with the thread that it started, so that thread is the watchdog,
 * and replaceable driver threads run the loop. Netty also catches whatever a queued task throws, so
 * turns are finished outside its queue, from where a detached driver can unwind.
 */
final class CycleLoop extends LockFreeEventLoop {
  /** Ends a thread that no longer runs the loop. */
  static final class DetachedError extends Error {
    private static final long serialVersionUID = 1;

    DetachedError() {
      super("another thread has taken over the event loop", null, false, false);
    }
  }

  private final CompletableFuture<Void> termination;
  private final OverrunWatchdog watchdog = new OverrunWatchdog();
  private final Queue<Runnable> turnFinishers = new ArrayDeque<>();
  private volatile @Nullable Thread owner;
  private long driverLinuxId;
  private ThreadPriority priority = ThreadPriority.NORMAL;
  private boolean isFinishingTurns;

  /** A failure of the loop itself completes {@code termination}. */
  CycleLoop(CompletableFuture<Void> termination) {
    super(ThreadPriority.URGENT.createFactory("watchdog"));
    this.termination = termination;
  }

  /**
   * Runs {@code finisher} after the ready sockets, due timers and queued tasks. Call it on the
   * loop.
   */
  void addTurnFinisher(Runnable finisher) {
    turnFinishers.add(finisher);
  }

  /** Sets the priority of this and every later driver. Call it on the loop. */
  void setPriority(ThreadPriority newPriority) {
    priority = newPriority;
    newPriority.applyToCurrentThread();
  }

  /**
   * Runs {@code task}, and returns false if the calling thread was detached meanwhile. A failure of
   * {@code task} completes the termination.
   */
  boolean runDetachable(long cpuLimitNs, Runnable task) {
    if (!isFinishingTurns) {
      throw new IllegalStateException("runDetachable was called outside Role.finishTurn");
    }
    long taskId = watchdog.beginTask(cpuLimitNs);
    try {
      task.run();
    } catch (Throwable e) {
      boolean isAttached = watchdog.endTask(taskId);
      termination.completeExceptionally(e);
      if (isAttached) {
        throw e;
      }
      return false;
    }
    return watchdog.endTask(taskId);
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return thread == owner;
  }

  @Override
  protected void run() {
    try {
      startDriver();
      watchdog.watchTasks(this::replaceDriver);
      owner = Thread.currentThread();
    } catch (Throwable e) {
      termination.completeExceptionally(e);
    }
  }

  @Override
  protected int runIo() {
    isFinishingTurns = true;
    // A finisher stays queued while it runs, so that the next driver repeats a detached one.
    for (int count = turnFinishers.size(); count > 0; count--) {
      turnFinishers.element().run();
      turnFinishers.remove();
    }
    isFinishingTurns = false;
    watchdog.endTurn(!turnFinishers.isEmpty());
    return super.runIo();
  }

  @Override
  protected boolean hasTasks() {
    return !turnFinishers.isEmpty() || super.hasTasks();
  }

  private void replaceDriver() {
    ThreadPriority.LOWEST.applyTo(driverLinuxId);
    requireNonNull(owner).setName("detached");
    startDriver();
  }

  private void startDriver() {
    Thread driver = priority.createFactory("cycle-loop").newThread(this::driveLoop);
    owner = driver;
    driver.start();
  }

  private void driveLoop() {
    driverLinuxId = LinuxScheduler.getCurrentThreadId();
    try {
      super.run();
    } catch (DetachedError _) {
      return;
    } catch (Throwable e) {
      termination.completeExceptionally(e);
    }
    watchdog.stop();
  }
}

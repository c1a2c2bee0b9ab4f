package io.bumpless.runtime;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Timers and off-loop work. Call it from the event loop; every callback runs there, in a later
 * turn.
 */
public interface Scheduler {

  /**
   * A thread beside the event loop. Tasks of one executor run one at a time, in submission order.
   */
  enum Executor {
    /** Writes and fsyncs that a cycle waits for. */
    LOG,
    /** Short work that a change or recovery waits for: decoding plans, small files. */
    CONTROL,
    /** Component code and planning, at a low priority. */
    COMPUTE,
    /** Copying, initializing and migrating state, at the lowest priority. */
    BULK,
    /** Snapshot files and other large I/O, at the lowest priority. */
    DISK,

    /** Reading the snapshots that stopped replicas wait for, at the priority of the compiler. */
    RESTORE_READ,
    /** Building the states of those replicas, at the same priority. */
    RESTORE_FILL,
    /** Summarizing, storing and reading the trace, at a low priority. */
    TRACE,
    /**
     * Component code that has exceeded its time, at the lowest priority. Unlike those of other
     * executors, a bounded number of its tasks run concurrently.
     */
    OVERRUN
  }

  /** Work without a result. */
  @FunctionalInterface
  interface Task {
    void run() throws IOException;
  }

  /** A task of {@link #startPreemptible}. */
  @FunctionalInterface
  interface Preemptible {
    /** A preempted task gets the processor after all others. Call it only before the completion. */
    void setPreempted(boolean isPreempted);
  }

  /** Runs {@code action} once, after {@code delayNs} of monotonic time. */
  void schedule(long delayNs, Runnable action);

  /** Runs {@code action} repeatedly, with {@code intervalNs} between runs. */
  default void scheduleRepeating(long intervalNs, Runnable action) {
    schedule(
        intervalNs,
        () -> {
          action.run();
          scheduleRepeating(intervalNs, action);
        });
  }

  /**
   * Runs {@code task} on {@code executor}, then passes its result to {@code onCompletion}. If the
   * task throws, as after a failed fsync or on a full disk, the node stops with that cause.
   */
  <T> void submit(Executor executor, Callable<T> task, Consumer<T> onCompletion);

  /**
   * Runs {@code task} inline and returns, unless it uses more than {@code cpuLimitNs} of thread CPU
   * time. Then it is detached: another thread takes over the event loop and calls {@link
   * Role#finishTurn} again, while this thread finishes {@code task} at the lowest priority. The
   * call then does not return, but unwinds with an {@link Error}, and {@code onDetachedCompletion}
   * runs on the event loop.
   *
   * <p>Call it only from {@link Role#finishTurn}, with the role's state consistent, and outside any
   * {@code finally} block or handler of errors that accesses that state. {@code task} may access
   * only what the event loop leaves alone until it has completed.
   */
  default void runDetachable(long cpuLimitNs, Runnable task, Runnable onDetachedCompletion) {
    task.run();
  }

  /**
   * Like {@link #execute}, but {@code task} starts at once on a thread of its own, which comes
   * after the event loop and before the executors of background work.
   */
  default Preemptible startPreemptible(Runnable task, Runnable onCompletion) {
    execute(Executor.OVERRUN, task::run, onCompletion);
    return _ -> {};
  }

  /** Like {@link #submit}, for a task without a result. */
  default void execute(Executor executor, Task task, Runnable onCompletion) {
    submit(
        executor,
        () -> {
          task.run();
          return onCompletion;
        },
        Runnable::run);
  }
}

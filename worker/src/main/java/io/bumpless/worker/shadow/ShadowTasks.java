package io.bumpless.worker.shadow;

import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.code.Outcome;
import io.bumpless.worker.scheduling.Pacer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the tasks of all shadow runs of a worker, so that none delays a live step or stops the node.
 */
final class ShadowTasks {
  /** Live steps that have overrun use the same executor, and must find one of its threads idle. */
  private static final int MAX_RUNNING_COUNT = 4;

  private final Pacer pacer;
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private int runningCount;

  ShadowTasks(Pacer pacer) {
    this.pacer = pacer;
  }

  <T> void submitTask(Supplier<T> task, Consumer<Outcome<T>> onCompletion) {
    waitingTasks.add(
        () ->
            pacer.submit(
                Scheduler.Executor.OVERRUN,
                () -> Outcome.capture(task),
                outcome -> {
                  runningCount--;
                  onCompletion.accept(outcome);
                  startTasks();
                }));
    startTasks();
  }

  private void startTasks() {
    while (runningCount < MAX_RUNNING_COUNT && !waitingTasks.isEmpty()) {
      runningCount++;
      waitingTasks.remove().run();
    }
  }
}

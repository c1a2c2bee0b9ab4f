package io.bumpless.rig.run;

import io.bumpless.rig.WallClock;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of a run. A task that fails adds an error to the history, and the run goes on. */
final class BackgroundTasks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundTasks.class);

  /** Work that may block. */
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService concurrent = Executors.newCachedThreadPool();
  private final ExecutorService sequential = Executors.newSingleThreadExecutor();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private volatile boolean isClosed;

  void runConcurrently(String description, Task task) {
    concurrent.execute(() -> runTask(description, task));
  }

  /** Runs {@code task} after the earlier tasks of this method have finished. */
  void runInOrder(String description, Task task) {
    sequential.execute(() -> runTask(description, task));
  }

  /** Runs a short {@code task} on the one timer thread. */
  void runAt(long unixUs, String description, Task task) {
    long delayUs = unixUs - WallClock.getUnixUs();
    var _ = timer.schedule(() -> runTask(description, task), delayUs, TimeUnit.MICROSECONDS);
  }

  void reportError(String error) {
    errors.add(error);
  }

  List<String> getErrors() {
    return List.copyOf(errors);
  }

  /** Interrupts the remaining tasks and waits for them. */
  @Override
  public void close() {
    isClosed = true;
    List<ExecutorService> executors = List.of(timer, sequential, concurrent);
    executors.forEach(ExecutorService::shutdownNow);
    executors.forEach(ExecutorService::close);
  }

  private void runTask(String description, Task task) {
    try {
      task.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!isClosed) {
        LOGGER.error("{} failed", description, e);
        reportError(description + " failed: " + e);
      }
    }
  }
}

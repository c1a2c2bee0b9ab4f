package io.bumpless.engine.loader.support;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Replaces the thread pools of libraries. It runs each task at once on the calling thread, under
 * that thread's budget, so every future is done. It has no state, not even after a shutdown.
 */
@SuppressWarnings("UnusedVariable") // It must have each constructor of its superclass.
public class CallerRunsExecutor extends ThreadPoolExecutor {
  private static final int ITERATIONS_PER_TASK = 16;

  CallerRunsExecutor() {
    super(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>());
  }

  public CallerRunsExecutor(
      int coreSize, int maxSize, long keepAlive, TimeUnit unit, BlockingQueue<Runnable> queue) {
    this();
  }

  public CallerRunsExecutor(
      int coreSize,
      int maxSize,
      long keepAlive,
      TimeUnit unit,
      BlockingQueue<Runnable> queue,
      ThreadFactory factory) {
    this();
  }

  public CallerRunsExecutor(
      int coreSize,
      int maxSize,
      long keepAlive,
      TimeUnit unit,
      BlockingQueue<Runnable> queue,
      RejectedExecutionHandler handler) {
    this();
  }

  public CallerRunsExecutor(
      int coreSize,
      int maxSize,
      long keepAlive,
      TimeUnit unit,
      BlockingQueue<Runnable> queue,
      ThreadFactory factory,
      RejectedExecutionHandler handler) {
    this();
  }

  @Override
  public void execute(Runnable task) {
    Meter.chargeWork(ITERATIONS_PER_TASK);
    task.run();
    // A FutureTask catches even the errors that component code must not handle.
    if (task instanceof Future<?> future && future.state() == Future.State.FAILED) {
      Meter.rethrowIfUncatchable(future.exceptionNow());
    }
  }

  @Override
  public void shutdown() {}

  @Override
  public List<Runnable> shutdownNow() {
    return List.of();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return true;
  }
}

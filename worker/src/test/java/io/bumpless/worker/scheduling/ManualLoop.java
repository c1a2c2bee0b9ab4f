package io.bumpless.worker.scheduling;

import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** A clock that the test sets, and a scheduler that only records its timers. */
final class ManualLoop implements Clock, Scheduler {
  final List<Long> timerDelaysNs = new ArrayList<>();
  long nowNs = 1;

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }

  @Override
  public long getUnixUs() {
    return nowNs / 1000;
  }

  @Override
  public long getThreadCpuNs() {
    return nowNs;
  }

  @Override
  public void schedule(long delayNs, Runnable action) {
    timerDelaysNs.add(delayNs);
  }

  @Override
  public <T> void submit(Executor executor, Callable<T> task, Consumer<T> onCompletion) {
    throw new AssertionError("unexpected task on executor=" + executor);
  }
}

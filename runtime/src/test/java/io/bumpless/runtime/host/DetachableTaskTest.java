package io.bumpless.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.protocol.Message;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler.Executor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DetachableTaskTest {
  private static final long CPU_LIMIT_NS = 20_000_000;

  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final CycleLoop eventLoop = new CycleLoop(termination);
  private final RoleLoop loop = new RoleLoop(eventLoop, termination);
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private volatile long cpuLimitNs = CPU_LIMIT_NS;
  private volatile boolean isReleased;

  @BeforeEach
  void startRole() {
    eventLoop
        .submit(
            () -> {
              loop.startRole(new TaskRole(), () -> {});
              return loop;
            })
        .syncUninterruptibly();
  }

  @AfterEach
  void stopThreads() throws InterruptedException {
    eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    isReleased = true;
    loop.stopExecutors(Duration.ofSeconds(5));
  }

  @Test
  void loopContinuesWhileOverrunningTasksFinish() throws InterruptedException {
    submitTask(this::spinUntilReleased);
    submitTask(this::spinUntilReleased);
    submitTask(() -> {});
    assertThat(events.take()).isEqualTo("returned");

    loop.enqueueAction(() -> loop.schedule(1_000_000, () -> recordEvent("timer")));
    assertThat(events.take()).isEqualTo("timer");

    isReleased = true;
    assertThat(events.take()).isEqualTo("completed detached");
    assertThat(events.take()).isEqualTo("completed detached");
    assertThat(termination).isNotDone();
  }

  @Test
  void waitingWithoutCpuTimeIsNoOverrun() throws InterruptedException {
    submitTask(() -> LockSupport.parkNanos(10 * CPU_LIMIT_NS));

    assertThat(events.take()).isEqualTo("returned");
  }

  @Test
  void failureOfDetachedTaskStopsNode() throws InterruptedException {
    submitTask(
        () -> {
          spinUntilReleased();
          throw new IllegalStateException("task failure");
        });
    submitTask(() -> {});
    assertThat(events.take()).isEqualTo("returned");
    isReleased = true;

    assertThatThrownBy(termination::get).hasRootCauseMessage("task failure");
  }

  @Test
  void taskThatEndsNearItsLimitCompletesExactlyOnce() throws InterruptedException {
    cpuLimitNs = 0;
    for (int index = 0; index < 200; index++) {
      long durationNs = 3_800_000 + index * 2_500L;
      submitTask(
          () -> {
            for (long startNs = System.nanoTime(); System.nanoTime() - startNs < durationNs; ) {
              Thread.onSpinWait();
            }
          });
      assertThat(events.take()).isIn("returned", "completed detached");
    }
    loop.enqueueAction(() -> recordEvent("end"));

    assertThat(events.take()).isEqualTo("end");
  }

  @Test
  void overrunExecutorRunsTasksConcurrently() throws InterruptedException {
    CyclicBarrier barrier = new CyclicBarrier(2);
    for (int index = 0; index < 2; index++) {
      loop.enqueueAction(
          () -> loop.submit(Executor.OVERRUN, barrier::await, _ -> recordEvent("completed")));
    }

    assertThat(events.take()).isEqualTo("completed");
  }

  private void submitTask(Runnable task) {
    loop.enqueueAction(() -> tasks.add(task));
  }

  private void spinUntilReleased() {
    while (!isReleased) {
      Thread.onSpinWait();
    }
  }

  private void recordEvent(String event) {
    events.add(eventLoop.inEventLoop() ? event : event + " off the event loop");
  }

  private final class TaskRole implements Role {
    @Override
    public void start() {}

    @Override
    public void handleMessage(String sender, Message message) {}

    @Override
    public boolean finishTurn() {
      for (Runnable task; (task = tasks.poll()) != null; ) {
        loop.runDetachable(cpuLimitNs, task, () -> recordEvent("completed detached"));
        recordEvent("returned");
      }
      return false;
    }
  }
}

package io.bumpless.worker.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final Timing TIMING = new Timing(20, 100_000, 40_000);
  private static final long PERIOD_NS = 50_000_000;
  private static final long TASK_NS = 1_000_000;

  private final Simulation simulation = new Simulation(1);
  private final VirtualMachine machine = new VirtualMachine();
  private final Pacer pacer = new Pacer(machine, machine);
  private long tick;
  private int taskCount;

  @BeforeEach
  void startBackgroundWork() {
    tick = simulation.getUnixUs() * 1000 / PERIOD_NS + 1;
    simulation.runFor(Duration.ofNanos(1000 * (TIMING.getStartUs(tick) - simulation.getUnixUs())));
    pacer.start();
    submitTask();
  }

  @Test
  void slowsBackgroundWorkOnlyWhileLiveStepsAreNearTheDeadline() {
    assertThat(countTasksInOneSecond(5)).isGreaterThan(990);
    assertThat(countTasksInOneSecond(65)).isGreaterThan(990);
    assertThat(countTasksInOneSecond(75)).isLessThan(500);
    assertThat(countTasksInOneSecond(75)).isBetween(120, 130);
    assertThat(countTasksInOneSecond(40)).isGreaterThan(500);
    assertThat(countTasksInOneSecond(40)).isGreaterThan(990);
  }

  @Test
  void keepsFullSpeedInANetworkThatIsAlwaysNearTheDeadline() {
    assertThat(countTasksInOneSecond(75)).isGreaterThan(990);
    assertThat(countTasksInOneSecond(85)).isGreaterThan(990);
    assertThat(countTasksInOneSecond(95)).isLessThan(500);
  }

  @Test
  void followsLatencyIncreasesIfTheWallClockIsWrong() {
    for (long offsetUs : new long[] {-500_000, 500_000}) {
      machine.wallClockOffsetUs = offsetUs;
      assertThat(countTasksInOneSecond(5)).isGreaterThan(500);
      assertThat(countTasksInOneSecond(19)).isGreaterThan(990);
      assertThat(countTasksInOneSecond(30)).isLessThan(500);
    }
  }

  private int countTasksInOneSecond(long stepLatencyMs) {
    taskCount = 0;
    for (int index = 0; index < TIMING.rateHz(); index++) {
      pacer.recordStep(TIMING, tick++, simulation.getNowNs() + stepLatencyMs * 1_000_000);
      simulation.runFor(Duration.ofNanos(PERIOD_NS));
    }
    return taskCount;
  }

  private void submitTask() {
    pacer.execute(
        Scheduler.Executor.BULK,
        () -> machine.taskOffsetNs = TASK_NS,
        () -> {
          taskCount++;
          submitTask();
        });
  }

  /** Unlike on a simulated node, a task sees its own duration on the clock. */
  private final class VirtualMachine implements Clock, Scheduler {
    long taskOffsetNs;
    long wallClockOffsetUs;

    @Override
    public long getMonotonicNs() {
      return simulation.getNowNs() + taskOffsetNs;
    }

    @Override
    public long getUnixUs() {
      return simulation.getUnixUs() + wallClockOffsetUs;
    }

    @Override
    public long getThreadCpuNs() {
      return getMonotonicNs();
    }

    @Override
    public void schedule(long delayNs, Runnable action) {
      simulation.schedule(delayNs, action);
    }

    @Override
    public <T> void submit(Executor executor, Callable<T> task, Consumer<T> onCompletion) {
      try {
        T result = task.call();
        schedule(taskOffsetNs, () -> onCompletion.accept(result));
        taskOffsetNs = 0;
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }
  }
}

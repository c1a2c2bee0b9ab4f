package io.bumpless.worker.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.Timing;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JobSchedulerTest {
  private static final long SLICE_NS = CostModel.SLICE_US * 1_000;
  private static final long TICK = 1_000;

  private final ManualLoop clock = new ManualLoop();
  private final DetachingLoop loop = new DetachingLoop();
  private final JobScheduler jobs = new JobScheduler(clock, loop, new Pacer(clock, loop));
  private final List<String> steps = new ArrayList<>();

  @BeforeEach
  void setTiming() {
    jobs.setTiming(new Timing(20, 100_000, 40_000));
  }

  @Test
  void runsLiveJobsByTickAndThenByDescendingPriority() {
    jobs.scheduleJob(new TestJob("later", TICK + 1, 9));
    jobs.scheduleJob(new TestJob("low", TICK, 1));
    jobs.scheduleJob(new TestJob("high", TICK, 2));

    runUntilIdle();

    assertThat(steps).containsExactly("high", "low", "later");
  }

  @Test
  void queuesAJobOnceAndDropsOneThatCannotStart() {
    TestJob job = new TestJob("job", TICK, 0);
    job.isReady = false;
    jobs.scheduleJob(job);
    runUntilIdle();
    assertThat(steps).isEmpty();

    job.isReady = true;
    jobs.scheduleJob(job);
    jobs.scheduleJob(job);
    runUntilIdle();

    assertThat(steps).containsExactly("job");
  }

  @Test
  void startsNoStepThatIsLongerThanADelayedBatchMayWait() {
    jobs.scheduleJob(new TestJob("first", TICK, 1));
    jobs.scheduleJob(new TestJob("second", TICK, 0));

    assertThat(jobs.runSlice(1)).isFalse();
    assertThat(steps).isEmpty();

    assertThat(jobs.runSlice(Long.MAX_VALUE)).isTrue();
    assertThat(jobs.runSlice(Long.MAX_VALUE)).isFalse();
    assertThat(steps).containsExactly("first", "second");
  }

  @Test
  void switchesToAMoreUrgentJobBetweenTwoSteps() {
    TestJob chain = new TestJob("chain", TICK, 1);
    chain.stepCount = 2;
    jobs.scheduleJob(chain);
    jobs.runSlice(Long.MAX_VALUE);
    assertThat(chain.tick).isEqualTo(TICK);

    jobs.scheduleJob(new TestJob("urgent", TICK, 2));
    runUntilIdle();

    assertThat(steps).containsExactly("chain", "urgent", "chain");
    assertThat(chain.tick).isEqualTo(TICK + 1);
  }

  @Test
  void endsASliceBeforeAStepThatWouldDelayItsOutputs() {
    for (int index = 0; index < 2; index++) {
      TestJob job = new TestJob("short", TICK, 1);
      job.setStepNs(SLICE_NS / 4);
      jobs.scheduleJob(job);
    }
    jobs.scheduleJob(new TestJob("long", TICK, 0));

    jobs.runSlice(Long.MAX_VALUE);

    assertThat(steps).containsExactly("short", "short");
  }

  @Test
  void runsOtherWorkOnlyAfterLiveJobs() {
    jobs.scheduleJob(createCatchUpJob());
    Runnable bookkeeping = () -> steps.add("bookkeeping");
    jobs.scheduleBookkeeping(bookkeeping);
    jobs.scheduleBookkeeping(bookkeeping);
    jobs.scheduleJob(new TestJob("live", TICK, 0));

    runUntilIdle();

    assertThat(steps).containsExactly("live", "bookkeeping", "catch-up");
  }

  @Test
  void reservesASliceForOtherWorkUnderPermanentLiveLoad() {
    TestJob live = new TestJob("live", TICK, 0);
    TestJob catchUp = createCatchUpJob();
    while (clock.nowNs < 1_000_000_000) {
      jobs.scheduleJob(live);
      jobs.scheduleJob(catchUp);
      jobs.runSlice(Long.MAX_VALUE);
    }

    assertThat(Collections.frequency(steps, "catch-up")).isBetween(19, 20);
  }

  @Test
  void pausesCatchingUpOnlyWhileLiveJobsRun() {
    TestJob catchUp = createCatchUpJob();
    catchUp.stepCount = 100;
    jobs.scheduleJob(catchUp);
    jobs.scheduleJob(new TestJob("live", TICK, 0));
    runUntilIdle();
    assertThat(steps).containsExactly("live", "catch-up");
    assertThat(clock.timerDelaysNs).singleElement().matches(pauseNs -> pauseNs > SLICE_NS / 2);

    clock.nowNs += 1_000_000_000;
    runUntilIdle();

    assertThat(steps).hasSize(1 + catchUp.stepCount);
    assertThat(clock.timerDelaysNs).hasSize(1);
  }

  @Test
  void overrunningJobLeavesTheEventLoopUntilFiveTicksAreTimely() {
    TestJob slow = new TestJob("slow", TICK, 1);
    slow.actualNs = 160_000_000;
    jobs.scheduleJob(slow);
    jobs.scheduleJob(new TestJob("other", TICK, 0));
    assertThatThrownBy(() -> jobs.runSlice(Long.MAX_VALUE)).isInstanceOf(DetachedException.class);

    // The detached step has not completed, and another region's job runs meanwhile.
    jobs.scheduleJob(slow);
    runUntilIdle();
    assertThat(steps).containsExactly("slow", "other");
    loop.completions.remove().run();

    for (int index = 0; index < 8; index++) {
      assertThat(runsOffTheLoop(slow)).isTrue();
    }
    slow.actualNs = slow.declaredNs;
    slow.hasInput = false;
    for (int index = 0; index < 8; index++) {
      assertThat(runsOffTheLoop(slow)).as("a tick without a step proves nothing").isTrue();
    }
    slow.hasInput = true;
    for (int index = 0; index < 5; index++) {
      assertThat(runsOffTheLoop(slow)).isTrue();
    }
    assertThat(runsOffTheLoop(slow)).isFalse();
  }

  private boolean runsOffTheLoop(TestJob job) {
    long tick = job.tick;
    jobs.scheduleJob(job);
    runUntilIdle();
    boolean isOffTheLoop = !loop.completions.isEmpty();
    if (isOffTheLoop) {
      loop.completions.remove().run();
    }
    assertThat(job.tick).isEqualTo(tick + 1);
    return isOffTheLoop;
  }

  private TestJob createCatchUpJob() {
    TestJob job = new TestJob("catch-up", TICK - 500, 9);
    job.isLive = false;
    return job;
  }

  private void runUntilIdle() {
    while (jobs.hasWork()) {
      jobs.runSlice(Long.MAX_VALUE);
    }
  }

  private static final class DetachedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Runs every task at once, and leaves the completions of those off the loop to the test. */
  private final class DetachingLoop implements Scheduler {
    final Queue<Runnable> completions = new ArrayDeque<>();

    @Override
    public void schedule(long delayNs, Runnable action) {
      clock.schedule(delayNs, action);
    }

    @Override
    public <T> void submit(Executor executor, Callable<T> task, Consumer<T> onCompletion) {
      assertThat(executor).isEqualTo(Executor.OVERRUN);
      try {
        T result = task.call();
        completions.add(() -> onCompletion.accept(result));
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }

    @Override
    public void runDetachable(long cpuLimitNs, Runnable task, Runnable onDetachedCompletion) {
      long startNs = clock.nowNs;
      task.run();
      if (clock.nowNs - startNs > cpuLimitNs) {
        completions.add(onDetachedCompletion);
        throw new DetachedException();
      }
    }
  }

  /** By default a live job with one step, which takes a whole slice. */
  private final class TestJob extends Job {
    final String name;
    final long priority;
    long tick;
    long declaredNs = SLICE_NS;
    long actualNs = SLICE_NS;
    int stepCount = 1;
    int completedStepCount;
    boolean isLive = true;
    boolean isReady = true;
    boolean hasInput = true;

    TestJob(String name, long tick, long priority) {
      this.name = name;
      this.tick = tick;
      this.priority = priority;
    }

    void setStepNs(long stepNs) {
      declaredNs = stepNs;
      actualNs = stepNs;
    }

    @Override
    protected long getTick() {
      return tick;
    }

    @Override
    protected long getPriority() {
      return priority;
    }

    @Override
    protected boolean isLive() {
      return isLive;
    }

    @Override
    protected boolean startTick() {
      return isReady;
    }

    @Override
    protected long getNextStepNs() {
      return declaredNs;
    }

    @Override
    protected Runnable prepareSteps(long endNs) {
      return () -> {
        steps.add(name);
        clock.nowNs += actualNs;
        completedStepCount++;
      };
    }

    @Override
    protected boolean hasOverrun() {
      return actualNs > JobScheduler.getOverrunNs(declaredNs);
    }

    @Override
    protected boolean hasComputed() {
      return hasInput;
    }

    @Override
    protected boolean isTickComplete() {
      return completedStepCount == stepCount;
    }

    @Override
    protected void finishSteps() {
      completedStepCount = 0;
      tick++;
    }
  }
}

package io.bumpless.worker.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StepSchedulerTest {
  private final ManualLoop loop = new ManualLoop();
  private final StepScheduler scheduler =
      new StepScheduler(loop, loop, () -> 12, new Pacer(loop, loop));
  private final List<Long> steppedTicks = new ArrayList<>();

  @BeforeEach
  void setTiming() {
    scheduler.setTiming(new Timing(20, 100_000, 40_000));
  }

  @Test
  void endsASliceBeforeALaterTickOnADedicatedCore() {
    enqueueSteps(12, 1, 5);
    enqueueSteps(11, 2, 5);

    assertThat(runSlice()).containsExactly(11L, 11L);
    assertThat(runSlice()).containsExactly(12L);
  }

  @Test
  void runsShortLiveStepsOfAllTicksInOneSliceOnAContendedCore() {
    loop.isCoreContended = true;
    for (long tick = 12; tick >= 9; tick--) {
      enqueueSteps(tick, 1, 5);
    }

    assertThat(runSlice()).containsExactly(10L, 11L, 12L);
    assertThat(runSlice()).containsExactly(9L);
  }

  @Test
  void neverDelaysOutputsForALongStepOfALaterTick() {
    loop.isCoreContended = true;
    enqueueSteps(11, 1, 5);
    enqueueSteps(12, 1, 30_000);

    assertThat(runSlice()).containsExactly(11L);
  }

  @Test
  void limitsASharedSliceToOneMillisecond() {
    loop.isCoreContended = true;
    enqueueSteps(11, 15, 50);
    enqueueSteps(12, 15, 50);

    assertThat(runSlice()).hasSize(20);
  }

  private List<Long> runSlice() {
    steppedTicks.clear();
    scheduler.runSlice();
    return steppedTicks;
  }

  private void enqueueSteps(long tick, int stepCount, long wcetUs) {
    for (int index = 0; index < stepCount; index++) {
      scheduler.enqueue(new RecordedStep(tick, wcetUs), tick, wcetUs);
    }
  }

  private final class RecordedStep extends Steppable {
    private final long tick;
    private final long durationUs;

    RecordedStep(long tick, long durationUs) {
      this.tick = tick;
      this.durationUs = durationUs;
    }

    @Override
    public void step() {
      steppedTicks.add(tick);
      loop.nowNs += durationUs * 1000;
    }

    @Override
    protected int prefetchFields() {
      return 0;
    }

    @Override
    protected int prefetchData() {
      return 0;
    }

    @Override
    protected void collectWorkingSet(List<Object> objects) {}
  }
}

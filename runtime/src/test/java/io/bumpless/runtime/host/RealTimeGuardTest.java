package io.bumpless.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RealTimeGuardTest {
  private ThreadPriority priority = ThreadPriority.NORMAL;
  private final RealTimeGuard guard = new RealTimeGuard(newPriority -> priority = newPriority);
  private long nowNs;
  private long runnableNs;

  @Test
  void keepsTheRealTimePriorityOfALoopThatSleepsInEveryPeriod() {
    assertThat(runChecks(8, 0.8)).containsOnly(ThreadPriority.CYCLE);
  }

  @Test
  void limitsASaturatedLoopToAQuarterOfTheTime() {
    assertThat(runChecks(40, 1)).filteredOn(ThreadPriority.CYCLE::equals).hasSize(10);
  }

  @Test
  void restoresThePriorityAfterAnOverload() {
    assertThat(runChecks(2, 1)).endsWith(ThreadPriority.NORMAL);

    assertThat(runChecks(8, 0.5).subList(2, 8)).containsOnly(ThreadPriority.CYCLE);
  }

  private List<ThreadPriority> runChecks(int count, double runnableFraction) {
    List<ThreadPriority> priorities = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      nowNs += RealTimeGuard.CHECK_INTERVAL_NS;
      runnableNs += (long) (runnableFraction * RealTimeGuard.CHECK_INTERVAL_NS);
      guard.checkLoad(nowNs, runnableNs);
      priorities.add(priority);
    }
    return priorities;
  }
}

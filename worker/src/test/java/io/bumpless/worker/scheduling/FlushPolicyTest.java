package io.bumpless.worker.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FlushPolicyTest {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final FlushPolicy policy =
      new FlushPolicy(
          new Scheduler() {
            @Override
            public void schedule(long delayNs, Runnable action) {
              timers.add(action);
            }

            @Override
            public <T> void submit(Lane lane, Callable<T> task, Consumer<T> onCompletion) {
              throw new UnsupportedOperationException();
            }
          });

  @Test
  void flushesBackgroundOutputOncePerInterval() {
    for (int interval = 0; interval < 3; interval++) {
      assertThat(policy.finishTurn(false, true)).isFalse();
      assertThat(policy.finishTurn(false, false)).isFalse();
      assertThat(timers).hasSize(1);
      timers.remove().run();
      assertThat(policy.finishTurn(false, true)).isTrue();
    }
  }

  @Test
  void neverDelaysUrgentOutput() {
    assertThat(policy.finishTurn(false, true)).isFalse();

    assertThat(policy.finishTurn(true, true)).isTrue();
  }

  @Test
  void flushesEveryTurnAfterBackgroundWorkHasEnded() {
    assertThat(policy.finishTurn(false, true)).isFalse();
    timers.remove().run();

    assertThat(policy.finishTurn(false, false)).isTrue();
    assertThat(policy.finishTurn(false, false)).isTrue();
  }
}

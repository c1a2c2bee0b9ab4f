package io.bumpless.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoalescingPolicyTest {
  private static final Timing TIMING = new Timing(20, 100_000, 40_000);

  @ParameterizedTest
  @CsvSource({
    "1, 10, 11, true", // Early in tick 0.
    "1, 10, 12, false", // The interval has passed.
    "1, 10, 9, false", // The clock has stepped back.
    "1, 37, 38, false", // A further step might end after the input wait.
    "1, 99, 100, false",
    "1, 100, 101, true", // The deadline has passed.
    "2, 100, 101, false", // That of tick 1 has not.
  })
  void delaysOnlyBatchesThatAreEarlyOrExpired(
      int tickCount, long lastSentMs, long nowMs, boolean isDelayExpected) {
    FrameBatch batch = new FrameBatch();
    Frame frame = new Frame();
    for (int tick = 0; tick < tickCount; tick++) {
      frame.setHeader(tick, tick + 1, 1);
      batch.addFrame(1, 0, frame);
    }

    assertThat(CoalescingPolicy.mayDelayBatch(batch, TIMING, 1000 * lastSentMs, 1000 * nowMs))
        .isEqualTo(isDelayExpected);
  }
}

package io.bumpless.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.runtime.Storage;
import org.junit.jupiter.api.Test;

class HistoryRetentionTest {
  private static final long GIB = 1L << 30;

  @Test
  void letsEitherLogUseWhatTheOtherLeavesAboveTheReserve() {
    assertThat(computeLimits(700, 30, 70))
        .isEqualTo(new HistoryRetention.Limits(530 * GIB, 570 * GIB));
  }

  @Test
  void takesSpaceFromTheLargerLogOnceTheReserveIsReached() {
    assertThat(computeLimits(190, 100, 710))
        .isEqualTo(new HistoryRetention.Limits(400 * GIB, 700 * GIB));
  }

  @Test
  void keepsRecentResultsOnADiskThatSomethingElseHasFilled() {
    assertThat(computeLimits(0, 5, 5))
        .isEqualTo(new HistoryRetention.Limits(HistoryRetention.MIN_RESULT_BYTES, 0));
  }

  private static HistoryRetention.Limits computeLimits(
      long usableGib, long resultGib, long inputGib) {
    return HistoryRetention.Limits.compute(
        new Storage.Space(1000 * GIB, usableGib * GIB), resultGib * GIB, inputGib * GIB);
  }
}

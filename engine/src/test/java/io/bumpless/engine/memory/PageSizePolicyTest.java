package io.bumpless.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PageSizePolicyTest {
  private static final int EXTENT_COUNT = 10 * PageSizePolicy.SAMPLE_INTERVAL;

  private final PageSizePolicy policy = new PageSizePolicy();

  @Test
  void usesOnlyHugePagesWhileTheyAreCheap() {
    assertThat(countHugeExtents(300_000, 1_200_000)).isEqualTo(EXTENT_COUNT);
  }

  @Test
  void followsTheCostOfSmallPagesWhileHugeOnesAreExpensive() {
    assertThat(countHugeExtents(8_500_000, 1_500_000)).isLessThan(EXTENT_COUNT / 20);
    assertThat(countHugeExtents(8_500_000, 8_000_000)).isGreaterThan(EXTENT_COUNT * 9 / 10);
    assertThat(countHugeExtents(8_500_000, 1_500_000)).isLessThan(EXTENT_COUNT / 4);
  }

  private int countHugeExtents(long hugeExtentNs, long smallExtentNs) {
    int hugeCount = 0;
    for (int index = 0; index < EXTENT_COUNT; index++) {
      boolean isHuge = policy.isHugePageNext();
      hugeCount += isHuge ? 1 : 0;
      policy.recordExtent(isHuge ? hugeExtentNs : smallExtentNs);
    }
    return hugeCount;
  }
}

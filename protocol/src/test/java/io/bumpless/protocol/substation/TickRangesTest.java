package io.bumpless.protocol.substation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TickRangesTest {
  private static final int TICK_COUNT = 60;

  @Test
  void agreesWithBitSetAfterRandomUpdates() {
    Random random = new Random(1);
    TickRanges ranges = new TickRanges();
    BitSet expected = new BitSet();
    for (int step = 0; step < 1_000; step++) {
      int firstTick = random.nextInt(TICK_COUNT);
      int endTick = firstTick + 1 + random.nextInt(8);
      boolean isAdded = random.nextBoolean();
      expected.set(firstTick, endTick, isAdded);
      if (isAdded) {
        ranges.addRange(firstTick, endTick);
      } else {
        ranges.removeRange(firstTick, endTick);
      }
      for (int tick = 0; tick < TICK_COUNT; tick++) {
        long presentTick = expected.nextSetBit(tick);
        assertThat(ranges.findMissingTick(tick)).isEqualTo(expected.nextClearBit(tick));
        assertThat(ranges.findPresentTick(tick))
            .isEqualTo(presentTick < 0 ? Long.MAX_VALUE : presentTick);
      }
    }
  }
}

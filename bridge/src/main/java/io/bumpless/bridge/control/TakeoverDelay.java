package io.bumpless.bridge.control;

import io.bumpless.client.substation.SealedInput;
import io.bumpless.model.Timing;
import java.util.random.RandomGenerator;

/**
 * How many ticks without another bridge's input a standby waits for. An overloaded cluster refuses
 * inputs, which a standby cannot tell from a failed bridge. So the delay exceeds the longest recent
 * run of empty ticks after which another bridge's input was sealed.
 */
final class TakeoverDelay {
  private static final long MIN_DELAY_US = 100_000;
  private static final int MIN_DELAY_TICKS = 2;
  private static final long MAX_GAP_US = 1_000_000;
  private static final long GAP_LIFETIME_US = 10_000_000;

  private final Timing timing;
  private final RandomGenerator random;
  private long emptyTickCount;
  private long longestGapTicks;
  private long gapExpiryTick;

  TakeoverDelay(Timing timing, RandomGenerator random) {
    this.timing = timing;
    this.random = random;
  }

  void recordSeal(long tick, SealedInput input) {
    if (tick >= gapExpiryTick) {
      longestGapTicks = 0;
    }
    long gapTicks = Math.min(emptyTickCount, timing.countTicks(MAX_GAP_US));
    // A gap of a similar length shows that the overload continues.
    if (input == SealedInput.OTHER && 2 * gapTicks > longestGapTicks) {
      longestGapTicks = Math.max(longestGapTicks, gapTicks);
      gapExpiryTick = tick + timing.countTicks(GAP_LIFETIME_US);
    }
    emptyTickCount = input == SealedInput.NONE ? emptyTickCount + 1 : 0;
  }

  /** Two bridges that start together both stop. Different delays then let one of them win. */
  long drawDelayTicks() {
    long minTicks = Math.max(MIN_DELAY_TICKS, timing.countTicks(MIN_DELAY_US));
    long delayTicks = Math.max(minTicks, longestGapTicks + 1);
    return random.nextLong(delayTicks, delayTicks + minTicks + 1);
  }
}

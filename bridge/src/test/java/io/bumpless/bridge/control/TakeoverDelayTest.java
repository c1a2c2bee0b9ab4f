package io.bumpless.bridge.control;

import static io.bumpless.bridge.TestSupport.TIMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.SealedInput;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TakeoverDelayTest {
  private final TakeoverDelay delay = new TakeoverDelay(TIMING, new SplittableRandom(1));
  private long nextTick;

  @Test
  void exceedsAGapAfterWhichAnotherBridgeWasSealedForTenSeconds() {
    recordSeals(SealedInput.NONE, 8);
    recordSeals(SealedInput.OTHER, 200);
    assertThat(delay.drawDelayTicks()).isBetween(9L, 11L);

    recordSeals(SealedInput.OTHER, 1);
    assertThat(delay.drawDelayTicks()).isBetween(2L, 4L);
  }

  @Test
  void ignoresAGapThatThisBridgeHasEnded() {
    recordSeals(SealedInput.NONE, 8);
    recordSeals(SealedInput.OWN, 1);
    recordSeals(SealedInput.OTHER, 1);

    assertThat(delay.drawDelayTicks()).isBetween(2L, 4L);
  }

  @Test
  void countsAtMostASecondOfAnOutage() {
    recordSeals(SealedInput.NONE, 1000);
    recordSeals(SealedInput.OTHER, 1);

    assertThat(delay.drawDelayTicks()).isBetween(21L, 23L);
  }

  private void recordSeals(SealedInput input, int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      delay.recordSeal(nextTick++, input);
    }
  }
}

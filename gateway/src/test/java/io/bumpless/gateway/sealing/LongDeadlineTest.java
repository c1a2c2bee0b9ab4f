package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import org.junit.jupiter.api.Test;

/** The deadline is 2,000 ticks, so the input wait lasts hundreds of ticks. */
class LongDeadlineTest {
  private static final Timing TIMING = new Timing(200, 10_000_000, 2_000_000);

  private final SealingCluster cluster = new SealingCluster(1, 3, 3, Long.MAX_VALUE, TIMING);

  @Test
  void pausedMemberRefusesNoInput() {
    cluster.runForMs(3000);
    long firstTick = cluster.getTick() + 1;
    cluster.gateways.getFirst().setPaused(true);
    cluster.runForMs(4000);

    cluster.assertReleasedSince(firstTick, InputFeed.ALL_PRESENT_MASK, TIMING.deadlineUs());
  }

  @Test
  void silentSubstationCostsNoInputOfAnother() {
    cluster.feed.setSentMask(1);
    long firstTick = cluster.getTick() + 2;
    cluster.runForMs(4000);

    cluster.assertReleasedSince(firstTick, 1, TIMING.deadlineUs());
  }
}

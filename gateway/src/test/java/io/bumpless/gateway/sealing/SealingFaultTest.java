package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Checks safety under random faults, then progress once they have ended. The system properties
 * {@code firstSeed} and {@code seedCount} select other seeds.
 */
class SealingFaultTest {
  private static final int[] GATEWAY_COUNTS = {3, 3, 3, 5, 1, 2, 4, 9};

  /**
   * At the lowest rate the window is four ticks; at the highest, several wait for inputs at once.
   */
  private static final List<Timing> TIMINGS =
      List.of(
          ScriptedManager.TIMING,
          ScriptedManager.TIMING,
          ScriptedManager.TIMING,
          new Timing(4, 100_000, 40_000),
          new Timing(120, 100_000, 40_000));

  private static final int ACTION_COUNT = 150;

  @Test
  void gatewaysAgreeUnderFaultsAndThenRecover() {
    long firstSeed = Long.getLong("firstSeed", 0);
    Set<SealingCounters.Event> unreached = EnumSet.allOf(SealingCounters.Event.class);
    for (long seed = firstSeed; seed < firstSeed + Long.getLong("seedCount", 64); seed++) {
      SealingCluster cluster = runSeed(seed);
      unreached.removeIf(event -> cluster.getCount(event) > 0);
    }
    if (System.getProperty("seedCount") == null) {
      assertThat(unreached).as("rare paths that no seed reached").isEmpty();
    }
  }

  static SealingCluster runSeed(long seed) {
    int gatewayCount = GATEWAY_COUNTS[Math.floorMod(seed, GATEWAY_COUNTS.length)];
    SealingCluster cluster =
        new SealingCluster(
            seed,
            gatewayCount,
            1 + Math.floorMod(seed, 3),
            Long.MAX_VALUE,
            TIMINGS.get(Math.floorMod(seed, TIMINGS.size())));
    new RandomFaults(cluster).injectFaults(ACTION_COUNT);
    cluster.waitUntilMembersChanged();
    cluster.waitUntilRecovered();
    cluster.waitUntilApplied();
    // This activation follows any ticks that a majority of fast clocks has sealed in advance.
    cluster.applyEpoch();
    long firstTick = cluster.getTick() + 10;
    cluster.runForMs(cluster.manager.timing.getStartUs(20) / 1000);
    cluster.assertReleasedSince(firstTick, InputFeed.ALL_PRESENT_MASK, 5_000);
    cluster.assertArchivesMatchReleases();
    return cluster;
  }
}

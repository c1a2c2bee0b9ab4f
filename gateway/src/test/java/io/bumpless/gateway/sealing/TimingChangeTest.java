package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import org.junit.jupiter.api.Test;

class TimingChangeTest {
  @Test
  void firstTickOfALongerDeadlineIsSealedWithinThePreviousOne() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    cluster.feed.setSentMask(1);
    cluster.manager.timingsByEpoch.put(2L, new Timing(20, 500_000, 200_000));

    cluster.applyEpoch();
    cluster.runForMs(1000);

    long tick = cluster.manager.getAppliedEpoch().activationTick();
    assertThat(cluster.history.getReleasesBetween(tick, tick + 2))
        .extracting(release -> release.latencyUs() < ScriptedManager.TIMING.deadlineUs())
        .containsExactly(true, false);
  }

  @Test
  void longerInputWaitOfEarlierTicksDelaysNoTickOfAShorterDeadline() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    cluster.feed.setSentMask(1);
    cluster.manager.timingsByEpoch.put(2L, new Timing(20, 2_000_000, 800_000));
    cluster.manager.timingsByEpoch.put(3L, ScriptedManager.TIMING);
    cluster.applyEpoch();
    cluster.runForMs(2000);

    cluster.applyEpoch();
    cluster.runForMs(2000);

    long tick = cluster.manager.getAppliedEpoch().activationTick();
    assertThat(cluster.history.getReleasesBetween(tick, tick + 20))
        .hasSize(20)
        .allMatch(release -> release.latencyUs() < ScriptedManager.TIMING.deadlineUs());
  }

  @Test
  void aFastClockSealsNoTickMoreThanOneDeadlineEarly() {
    for (int gatewayIndex = 0; gatewayIndex < 3; gatewayIndex++) {
      SealingCluster cluster = new SealingCluster(1, 3, 1);
      cluster.feed.leadUs = 160_000;
      cluster.runForMs(500);
      cluster.gateways.get(gatewayIndex).setClockOffsetUs(2_000_000);
      long tick = cluster.getTick() + 3;

      cluster.runForMs(2000);

      assertThat(cluster.history.getReleasesBetween(tick, tick + 30))
          .hasSize(30)
          .allMatch(
              release ->
                  Math.abs(release.latencyUs()) < ScriptedManager.TIMING.deadlineUs()
                      && release.presentMask() == InputFeed.ALL_PRESENT_MASK);
    }
  }

  @Test
  void noTickIsSealedMoreThanOneDeadlineEarly() {
    Timing timing = new Timing(5, 100_000, 10_000);
    SealingCluster cluster = new SealingCluster(1, 3, 1, Long.MAX_VALUE, timing);
    cluster.feed.leadUs = 160_000;
    long tick = cluster.getTick() + 3;

    cluster.runForMs(2000);

    assertThat(cluster.history.getReleasesBetween(tick, tick + 5))
        .hasSize(5)
        .allMatch(
            release ->
                Math.abs(release.latencyUs()) < timing.deadlineUs()
                    && release.presentMask() == InputFeed.ALL_PRESENT_MASK);
  }
}

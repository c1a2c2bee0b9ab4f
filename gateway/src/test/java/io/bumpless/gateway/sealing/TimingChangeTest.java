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
}

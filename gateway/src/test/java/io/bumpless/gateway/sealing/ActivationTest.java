package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.ActivationState;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActivationTest {
  private static final Epoch EPOCH = new Epoch(1, 105);

  /** The history fails the test if two groups release a tick with different epochs. */
  @Test
  void outageDuringAnAttemptActivatesAllGroupsAtOneTick() {
    for (int seed = 0; seed < 60; seed++) {
      SealingCluster cluster = new SealingCluster(seed, 3, 3);
      cluster.feed.setSentMask(seed % 2);
      cluster.runForMs(500);
      cluster.manager.commitEpoch();
      cluster.runForMs(60 + 2L * seed);
      cluster.gateways.forEach(SimulatedNode::crash);
      cluster.runForMs(2000);
      cluster.gateways.forEach(gateway -> gateway.setMaxTaskNs(40_000_000));
      cluster.gateways.forEach(SimulatedNode::start);
      cluster.waitUntilApplied();
      cluster.waitUntilRecovered();
    }
  }

  @Test
  void tenEpochsASecondActivateWithinTwoLeads() {
    SealingCluster cluster = new SealingCluster(1, 3, 3);
    cluster.runForMs(2000);
    long firstTick = cluster.getTick();
    Map<Long, Long> commitTicksByEpoch = new TreeMap<>();
    for (long epoch = 2; epoch < 102; epoch++) {
      commitTicksByEpoch.put(epoch, cluster.getTick());
      cluster.manager.commitEpoch();
      cluster.runForMs(100);
    }
    cluster.waitUntilApplied();

    Map<Long, Long> activationTicks = cluster.manager.getActivationTicksByEpoch();
    assertThat(activationTicks.values().stream().toList()).isSorted();
    commitTicksByEpoch.forEach(
        (epoch, tick) -> assertThat(activationTicks.get(epoch)).isBetween(tick + 1, tick + 10));
    assertThat(cluster.getCount(SealingCounters.Event.NO_GO)).isZero();
    cluster.assertReleasedSince(firstTick, InputFeed.ALL_PRESENT_MASK, 5_000);
  }

  @Test
  void groupThatSwitchesAloneNeedsOneRecord() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    cluster.runForMs(2000);
    cluster.manager.setLinkEpochs(epoch -> epoch % 2 == 0);
    long firstTick = cluster.getTick();
    for (int offsetMs = 0; offsetMs < 50; offsetMs += 5) {
      cluster.runForMs(100 + offsetMs);
      long commitTick = cluster.getTick();
      cluster.applyEpoch();
      assertThat(cluster.manager.getAppliedEpoch().activationTick() - commitTick).isBetween(2L, 4L);
    }

    cluster.assertReleasedSince(firstTick, InputFeed.ALL_PRESENT_MASK, 5_000);
  }

  @Test
  void goActivatesOnlyTheListedEpochsThatHaveNoTickYet() {
    Epoch second = new Epoch(2, 105);
    Epoch fifth = new Epoch(5, 110);

    ActivationState state =
        replayRecords(
            createAttempt(100, second, 1L),
            createGo(101, second),
            createAttempt(105, fifth, 1L, 2L, 4L),
            createGo(106, fifth));

    assertThat(state.listEpochsAfter(0))
        .containsExactly(new Epoch(1, 105), second, new Epoch(4, 110), fifth);
  }

  /** A member that restarts before the newest tick must list the same four as its peers. */
  @Test
  void stateKeepsFourActivationsBeforeTheNewest() {
    ActivationState state =
        replayRecords(
            LongStream.rangeClosed(1, 7)
                .mapToObj(number -> new Epoch(number, 10 * number))
                .flatMap(
                    epoch ->
                        Stream.of(
                            createAttempt(epoch.activationTick() - 4, epoch),
                            createGo(epoch.activationTick() - 2, epoch)))
                .toArray(SealRecord[]::new));

    assertThat(state.listEpochsAfter(0)).map(Epoch::number).containsExactly(3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void storedGoAfterARangeStillActivates() {
    ActivationState state =
        replayRecords(
            createAttempt(100, EPOCH), SealRecord.createEmpty(101, 120), createGo(120, EPOCH));

    assertThat(state.newest()).isEqualTo(EPOCH);
  }

  @Test
  void mergingEmptyRecordsKeepsTheNextAttempt() {
    SealRecord first = createAttempt(100, EPOCH);
    SealRecord second = createAttempt(120, new Epoch(1, 130));

    assertThat(replayRecords(first, SealRecord.createEmpty(101, 120), second))
        .isEqualTo(
            replayRecords(
                first, SealRecord.createEmpty(101, 110), SealRecord.createEmpty(110, 120), second));
  }

  @ParameterizedTest
  @CsvSource({
    "100, 700, 1, 1",
    "1000, 3000, 1, 1",
    "1000, 40, 0, 30",
    "1000, 40, 0, 200",
    "1000, 40, 15, 100"
  })
  void activatesWithAnyTiming(int rateHz, long inputWaitMs, int sentMask, long maxSyncMs) {
    SealingCluster cluster =
        new SealingCluster(
            1, 3, 2, Long.MAX_VALUE, new Timing(rateHz, 2000 * inputWaitMs, 1000 * inputWaitMs));
    cluster.feed.setSentMask(sentMask);
    cluster.simulation.getNetwork().setLinkDelaysNs((_, _) -> 5_000_000);
    cluster.gateways.forEach(gateway -> gateway.setMaxTaskNs(1_000_000 * maxSyncMs));
    cluster.runForMs(500 + inputWaitMs);
    long commitTick = cluster.getTick();

    cluster.applyEpoch();

    assertThat(cluster.manager.getAppliedEpoch().activationTick()).isGreaterThan(commitTick);
  }

  private static SealRecord createAttempt(long tick, Epoch epoch, Long... earlierEpochs) {
    return SealRecord.createEmpty(tick, tick + 1)
        .withEntries(
            null,
            new ActivationAttempt(epoch, 0, new int[] {0}, List.of(earlierEpochs), false),
            null);
  }

  private static SealRecord createGo(long tick, Epoch epoch) {
    return SealRecord.createEmpty(tick, tick + 1)
        .withEntries(new ActivationAttempt.Outcome(epoch, true), null, null);
  }

  private static ActivationState replayRecords(SealRecord... records) {
    ActivationState state = ActivationState.INITIAL;
    for (SealRecord sealed : records) {
      state = ActivationRules.applyRecord(state, 0, sealed);
    }
    return state;
  }
}

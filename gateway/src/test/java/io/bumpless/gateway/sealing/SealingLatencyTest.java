package io.bumpless.gateway.sealing;

import static io.bumpless.gateway.sealing.InputFeed.ALL_PRESENT_MASK;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the hops of sealing in virtual time. The period is shorter than a round trip. */
class SealingLatencyTest {
  private static final Timing TIMING = new Timing(60, 150_000, 30_000);
  private static final long HOP_US = 10_000;

  /** The fsyncs and the simulated network's own delays. */
  private static final long OVERHEAD_US = 5_000;

  /** The time to find the slow member, and one window until the change takes effect. */
  private static final long SELECTION_MS = 2_500;

  private static final int WITHOUT_FIRST_MASK = ALL_PRESENT_MASK - 1;

  private final SealingCluster cluster = startCluster();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void pausedMemberCostsASecondHopUntilItHasLeftTheFastQuorum(int gatewayIndex) {
    assertLatency(ALL_PRESENT_MASK, HOP_US);
    cluster.gateways.get(gatewayIndex).setPaused(true);
    assertLatency(ALL_PRESENT_MASK, 2 * HOP_US);
    cluster.runForMs(500);
    assertLatency(ALL_PRESENT_MASK, HOP_US);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway-0", "gateway-1", "gateway-2"})
  void nearestMembersBecomeTheFastQuorum(String farGateway) {
    moveFarAway(farGateway);
    assertLatency(ALL_PRESENT_MASK, HOP_US);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void activationWithASilentSubstationTakesTwoHopsWhileAnyMemberIsPaused(int gatewayIndex) {
    cluster.feed.setSentMask(WITHOUT_FIRST_MASK);
    cluster.runForMs(100);
    long firstTick = cluster.getTick();
    long noGoCount = cluster.getCount(SealingCounters.Event.NO_GO);
    cluster.gateways.get(gatewayIndex).setPaused(true);

    for (int offsetMs = 0; offsetMs < 17; offsetMs++) {
      cluster.runForMs(offsetMs);
      cluster.applyEpoch();
    }

    assertThat(cluster.getCount(SealingCounters.Event.NO_GO)).isEqualTo(noGoCount);
    cluster.assertReleasedSince(
        firstTick, WITHOUT_FIRST_MASK, TIMING.inputWaitUs() + 2 * HOP_US + OVERHEAD_US);
  }

  @Test
  void groupWaitsForASubstationOnlyWhileItIsConnected() {
    cluster.feed.setSentMask(WITHOUT_FIRST_MASK);
    cluster.runForMs(10_000);
    long tick = cluster.getTick();
    cluster.runForMs(100);
    assertThat(cluster.history.getReleasesBetween(tick, tick + 1))
        .isNotEmpty()
        .allMatch(release -> release.latencyUs() > TIMING.inputWaitUs());

    cluster.feed.setConnectedMask(WITHOUT_FIRST_MASK);
    cluster.runForMs(6_000);
    assertLatency(WITHOUT_FIRST_MASK, HOP_US);

    cluster.feed.setSentMask(ALL_PRESENT_MASK);
    assertLatency(ALL_PRESENT_MASK, HOP_US);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void substationThatPausesJustAsAMemberFailsIsStillAwaited(int gatewayIndex) {
    cluster.gateways.get(gatewayIndex).crash();
    assertPausedSubstationIsAwaited();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void substationThatPausesByItselfIsAwaited(boolean isMemberDown) {
    cluster.gateways.getFirst().setPaused(isMemberDown);
    cluster.runForMs(200);
    assertPausedSubstationIsAwaited();
  }

  private void assertPausedSubstationIsAwaited() {
    cluster.feed.setSentMask(WITHOUT_FIRST_MASK);
    cluster.feed.setConnectedMask(WITHOUT_FIRST_MASK);
    long firstTick = cluster.getTick() + 2;
    cluster.runForMs(1_500);
    assertThat(cluster.history.getReleasesBetween(firstTick, cluster.getTick()))
        .isNotEmpty()
        .allMatch(release -> release.latencyUs() > TIMING.inputWaitUs());
  }

  @Test
  void memberSendsEachRecordOncePerPeer() {
    cluster.feed.paddingBytes = 1_000;
    cluster.feed.setSentMask(WITHOUT_FIRST_MASK);
    Codec<GatewayPeerMessage> codec = Codec.of(GatewayPeerMessage.class);
    long[] sizeBytes = {0};
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              sizeBytes[0] +=
                  message instanceof GatewayPeerMessage batch ? codec.encode(batch).length : 0;
              return true;
            });

    cluster.runForMs(1_000);

    // Each tick takes two rounds, in two groups with three inputs each.
    double copyCount = sizeBytes[0] / (TIMING.rateHz() * 2 * 3 * 1_000.0);
    assertThat(copyCount).isBetween(5.8, 6.5);
  }

  @Test
  void groupWithoutConnectedSubstationsSealsAtTheStartOfEachTick() {
    cluster.feed.setSentMask(0);
    cluster.feed.setConnectedMask(0);
    cluster.runForMs(6_000);
    assertLatency(0, HOP_US);
  }

  @Test
  void substationThatOneMemberCannotHearIsStillSealed() {
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, _) -> !sender.equals("feed") || !receiver.equals("gateway-0"));
    cluster.runForMs(6_000);
    cluster.gateways.get(1).setPaused(true);
    assertLatency(ALL_PRESENT_MASK, 2 * HOP_US);
  }

  @Test
  void sendersWithDifferentPayloadsDoNotBlockTwoMembers() {
    cluster.gateways.getFirst().crash();
    cluster.feed.setSenderCount(2);
    for (int second = 0; second < 5; second++) {
      assertLatency(ALL_PRESENT_MASK, 3 * HOP_US + OVERHEAD_US);
    }
  }

  @Test
  void restartedMemberCatchesUpWithLargeRecords() {
    cluster.feed.paddingBytes = 20_000;
    SimulatedNode gateway = cluster.gateways.getFirst();
    gateway.crash();
    cluster.runForMs(3_000);

    gateway.start();
    // It fetches three seconds of records, and those of the time that this takes.
    cluster.runForMs(3_000);
    assertLatency(ALL_PRESENT_MASK, HOP_US);

    cluster.gateways.getLast().crash();
    assertLatency(ALL_PRESENT_MASK, 2 * HOP_US);
    // The restarted member is now in the fast quorum, and votes in first rounds again.
    cluster.runForMs(500);
    assertLatency(ALL_PRESENT_MASK, HOP_US);
  }

  @ParameterizedTest
  @CsvSource({"gateway-0, gateway-1", "gateway-1, gateway-0", "gateway-0, gateway-2"})
  void fastQuorumSendsOneBatchPerPeerAndTickForAllGroups(String sender, String receiver) {
    moveFarAway("gateway-2");
    assertThat(countBatchesInASecond(sender, receiver))
        .isBetween(TIMING.rateHz(), TIMING.rateHz() + 1);
  }

  /** With equal delays, a member may hear the third one first, and then enters a second round. */
  @ParameterizedTest
  @CsvSource({"gateway-0, gateway-1", "gateway-2, gateway-0"})
  void memberSendsOneBatchPerPeerAndRoundForAllGroups(String sender, String receiver) {
    assertThat(countBatchesInASecond(sender, receiver))
        .isBetween(TIMING.rateHz(), 2 * TIMING.rateHz() + 1);
  }

  private int countBatchesInASecond(String countedSender, String countedReceiver) {
    int[] batchCount = {0};
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              boolean isCounted =
                  sender.equals(countedSender)
                      && receiver.equals(countedReceiver)
                      && message instanceof GatewayPeerMessage;
              batchCount[0] += isCounted ? 1 : 0;
              return true;
            });
    cluster.runForMs(1_000);
    return batchCount[0];
  }

  /** Triples the delays of {@code farGateway}, and runs until the others are the fast quorum. */
  private void moveFarAway(String farGateway) {
    cluster
        .simulation
        .getNetwork()
        .setLinkDelaysNs(
            (sender, receiver) ->
                !sender.startsWith("gateway") || !receiver.startsWith("gateway")
                    ? 0
                    : 1000 * HOP_US * (List.of(sender, receiver).contains(farGateway) ? 3 : 1));
    cluster.runForMs(SELECTION_MS);
  }

  private static SealingCluster startCluster() {
    SealingCluster cluster = new SealingCluster(1, 3, 2, Long.MAX_VALUE, TIMING);
    var gateways = cluster.gateways.stream().map(SimulatedNode::getName).toList();
    cluster
        .simulation
        .getNetwork()
        .setLinkDelaysNs(
            (sender, receiver) -> {
              if (sender.equals("manager")) {
                // The members learn of an activation at different times.
                return 1000 * HOP_US * Math.max(0, gateways.indexOf(receiver)) / 2;
              }
              return gateways.contains(sender) && gateways.contains(receiver) ? 1000 * HOP_US : 0;
            });
    cluster.runForMs(5_000);
    return cluster;
  }

  private void assertLatency(int expectedMask, long linkDelaysUs) {
    long firstTick = cluster.getTick() + 2;
    cluster.runForMs(1_000);
    cluster.assertReleasedSince(firstTick, expectedMask, linkDelaysUs + OVERHEAD_US);
  }
}

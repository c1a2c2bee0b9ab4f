package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.gateway.GatewaySettings;
import io.bumpless.gateway.sealing.SealingCounters.Event;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupSealerTest {
  private static final long HEALTHY_LATENCY_US = 5_000;

  @Test
  void groupsShareTheirBatches() {
    assertThat(countBatchesPerSecond(200)).isLessThan(2 * countBatchesPerSecond(3));
  }

  @Test
  void firstAttemptSucceedsBetweenGatewaysThatShareNoGroup() {
    SealingCluster cluster = new SealingCluster(1, 9, 1);
    cluster.manager.addGroup();
    cluster.manager.addGroup();
    cluster.runForMs(1010);
    long commitTick = cluster.getTick();

    cluster.applyEpoch();

    assertThat(cluster.getCount(Event.NO_GO)).isZero();
    assertThat(cluster.manager.getAppliedEpoch().activationTick())
        .isBetween(commitTick + 4, commitTick + 5);
  }

  @Test
  void firstAttemptOfAStartingClusterSucceeds() {
    for (int seed = 1; seed <= 100; seed++) {
      assertThat(new SealingCluster(seed, 9, 1 + seed % 3).getCount(Event.NO_GO))
          .as("seed %d", seed)
          .isZero();
    }
  }

  @Test
  void holdsBackTicksUntilTheOutcomeIsKnown() {
    SealingCluster cluster = new SealingCluster(1, 6, 2);
    Runnable heal = dropBatchesWith(cluster, GroupMessage.Resolve.class);
    long commitTick = cluster.getTick();
    cluster.manager.commitEpoch();
    cluster.runForMs(2000);

    assertThat(cluster.getCount(Event.TICK_IN_DOUBT)).isPositive();
    assertThat(cluster.history.getReleases(1).lastKey()).isLessThan(commitTick + 7);
    heal.run();
    cluster.waitUntilApplied();
    cluster.assertReleasedSince(commitTick, InputFeed.ALL_PRESENT_MASK, 2_500_000);
  }

  @Test
  void stalledGroupSendsEachEstimateOnlyAFewTimes() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    Map<Long, Integer> countsByTick = new TreeMap<>();
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              List<GroupMessage.Estimate> estimates =
                  listMessages(message, GroupMessage.Estimate.class);
              if (sender.equals("gateway-0") && receiver.equals("gateway-1")) {
                estimates.forEach(
                    estimate -> countsByTick.merge(estimate.getTick(), 1, Integer::sum));
              }
              return estimates.isEmpty();
            });

    cluster.runForMs(3000);

    assertThat(countsByTick).hasSize(ScriptedManager.TIMING.rateHz());
    assertThat(countsByTick.values()).allMatch(count -> count >= 2 && count <= 10);
  }

  @Test
  void slowGroupSeldomAsksForRetransmissions() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    cluster.gateways.forEach(gateway -> gateway.setMaxTaskNs(40_000_000));
    cluster.runForMs(3000);
    List<GroupMessage.FetchDecided> requests = new ArrayList<>();
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              requests.addAll(listMessages(message, GroupMessage.FetchDecided.class));
              return true;
            });

    cluster.runForMs(10_000);

    // Each request can repeat a record, and the members have sent 1,200 in this time.
    assertThat(requests).hasSizeLessThan(200);
  }

  @Test
  void restartedMemberWaitsForBothPeers() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    SimulatedNode restarted = cluster.gateways.get(0);
    cluster.gateways.get(1).crash();
    restarted.crash();
    restarted.start();
    cluster.runForMs(2000);
    assertThat(cluster.isVoter(restarted)).isFalse();

    cluster.gateways.get(1).setStorage(new MemoryStorage());
    cluster.gateways.get(1).start();
    cluster.waitUntilRecovered();
  }

  @Test
  void memberWithAnEmptyDiskAdoptsUndecidedEstimates() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    long tick = cluster.getTick() + 1;
    removeEstimates(cluster, _ -> true);
    cluster.runForMs(100);
    SimulatedNode wiped = cluster.gateways.get(1);
    wiped.crash();
    cluster.runForMs(10);
    wiped.setStorage(new MemoryStorage());
    wiped.start();
    cluster.runForMs(1000);
    assertThat(cluster.isVoter(wiped)).isTrue();

    List<GroupMessage.VoterState> states = new ArrayList<>();
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (sender.equals(wiped.getName())) {
                states.addAll(listMessages(message, GroupMessage.VoterState.class));
              }
              return true;
            });
    cluster.gateways.get(2).crash();
    cluster.gateways.get(2).start();
    cluster.runForMs(1000);

    assertThat(states.getFirst().estimates())
        .anyMatch(
            estimate -> estimate.getTick() == tick && estimate.sealRecord().streamIds().length > 0);
  }

  @Test
  void voteOfARestartedMemberNoLongerCounts() {
    int pendingCount = 0;
    for (int seed = 0; seed < 10; seed++) {
      SealingCluster cluster = new SealingCluster(seed, 3, 1);
      cluster.runForMs(3020);
      long tick = cluster.getTick() + 1;
      cluster.gateways.get(2).crash();
      cluster.gateways.get(1).setMaxTaskNs(2_000_000_000L);
      cluster.runForMs(60);

      // The peer holds this member's vote, and waits for its own fsync.
      cluster.gateways.get(0).crash();
      cluster.gateways.get(0).setStorage(new MemoryStorage());
      cluster.gateways.get(0).start();
      cluster.runForMs(500);

      if (!cluster.history.getReleases(0).containsKey(tick)) {
        pendingCount++;
        cluster.runForMs(5000);
        assertThat(cluster.history.getReleases(0)).doesNotContainKey(tick);
      }
    }
    assertThat(pendingCount).isPositive();
  }

  @Test
  void recoversWhenTheOnlyLearnerOfADecisionRestarts() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    SimulatedNode learner = cluster.gateways.getFirst();
    // By then the senders are known, and the first round decides.
    cluster.runForMs(3020);
    long tick = cluster.getTick() + 1;
    Runnable healVotes = removeEstimates(cluster, receiver -> !receiver.equals(learner.getName()));
    Runnable healFetches = dropBatchesWith(cluster, GroupMessage.Decided.class);
    assertThat(
            cluster.simulation.runUntil(
                () -> cluster.history.getReleases(0).containsKey(tick), Duration.ofSeconds(1)))
        .isTrue();
    for (SimulatedNode peer : cluster.gateways.subList(1, 3)) {
      peer.crash();
      peer.start();
    }
    cluster.runForMs(20);
    learner.crash();
    healVotes.run();
    healFetches.run();
    learner.start();

    cluster.waitUntilRecovered();
  }

  @Test
  void sealsTenMinutesOfOutageWithinASecond() {
    SealingCluster cluster = new SealingCluster(1, 3, 2);
    cluster.gateways.forEach(SimulatedNode::crash);
    long outageTick = cluster.getTick() + 1;
    cluster.runForMs(600_000);
    long restartTick = cluster.getTick();
    cluster.gateways.forEach(SimulatedNode::start);
    cluster.runForMs(2000);

    cluster.assertReleasedSince(restartTick + 20, InputFeed.ALL_PRESENT_MASK, HEALTHY_LATENCY_US);
    assertThat(cluster.history.getReleasesBetween(outageTick, restartTick))
        .hasSize(2 * (int) (restartTick - outageTick))
        .allMatch(release -> release.presentMask() == 0);
    assertThat(cluster.getRole(cluster.gateways.getFirst()).getSealer().getRetainedBytes())
        .isLessThan(8L * SealingCluster.SEGMENT_BYTES);
  }

  @Test
  void refusesInputsAtTheRetentionLimitUntilACut() {
    assertRefusalUntilACut(new SealingCluster(1, 3, 1, 8L * SealingCluster.SEGMENT_BYTES));
  }

  @Test
  void refusesInputsAtTheRecordLimitUntilACut() {
    var settings =
        new GatewaySettings(
            Long.MAX_VALUE,
            400,
            SealingCluster.SEGMENT_BYTES,
            GatewaySettings.DEFAULT.resultRetention());
    assertRefusalUntilACut(new SealingCluster(1, 3, 1, settings, ScriptedManager.TIMING));
  }

  private static void assertRefusalUntilACut(SealingCluster cluster) {
    cluster.runForMs(40_000);
    cluster.assertReleasedSince(cluster.getTick() - 20, 0, HEALTHY_LATENCY_US);

    cluster.manager.advanceCuts();
    cluster.runForMs(4000);
    cluster.assertReleasedSince(
        cluster.getTick() - 20, InputFeed.ALL_PRESENT_MASK, HEALTHY_LATENCY_US);
  }

  @Test
  void groupWithoutCutsLeavesLogSpaceForOthersAndKeepsItsRecords() {
    long limitBytes = 16L * SealingCluster.SEGMENT_BYTES;
    SealingCluster cluster = new SealingCluster(1, 3, 2, limitBytes);
    long firstTick = cluster.getTick() + 1;
    for (int second = 0; second < 150; second++) {
      cluster.runForMs(1000);
      cluster.manager.advanceCuts(cluster.manager.getGroups().subList(1, 2));
      assertThat(cluster.getRole(cluster.gateways.getFirst()).getSealer().getRetainedBytes())
          .isLessThan(4 * limitBytes);
    }
    assertThat(cluster.history.getReleases(0).lastEntry().getValue().presentMask()).isZero();
    assertThat(cluster.history.getReleases(1).tailMap(firstTick).values())
        .hasSizeGreaterThan(2990)
        .allMatch(release -> release.presentMask() == InputFeed.ALL_PRESENT_MASK);

    // The history compares every tick that a restarted gateway reads with its first release.
    cluster.gateways.forEach(SimulatedNode::crash);
    cluster.gateways.forEach(SimulatedNode::start);
    cluster.waitUntilRecovered();
  }

  @Test
  void refusesInputsOnlyWhileAMajorityIsBacklogged() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    assertMaskAtBacklog(cluster, 0, 500, InputFeed.ALL_PRESENT_MASK);
    assertMaskAtBacklog(cluster, 1, 20, InputFeed.ALL_PRESENT_MASK);
    assertMaskAtBacklog(cluster, 1, 21, 0);
    assertMaskAtBacklog(cluster, 1, 3, 0);
    assertMaskAtBacklog(cluster, 1, 2, InputFeed.ALL_PRESENT_MASK);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1500, 5000, 20_000})
  void groupThatIsBehindActivatesAfterTheCommit(int stallMs) {
    for (int seed = 0; seed < 6; seed++) {
      SealingCluster cluster = new SealingCluster(seed, 3, 1);
      cluster.gateways.get(seed % 3).setClockOffsetUs(seed < 3 ? 0 : -3_000_000);
      cluster.feed.setOmissionProbability(0.1);
      Runnable heal = removeEstimates(cluster, _ -> true);
      cluster.runForMs(stallMs);
      long commitTick = cluster.getTick();
      cluster.manager.commitEpoch();
      heal.run();
      cluster.waitUntilApplied();
      assertThat(cluster.manager.getAppliedEpoch().activationTick()).isGreaterThan(commitTick);
    }
  }

  @Test
  void crashDuringTheInputWaitDelaysNoTick() {
    for (int index = 0; index < 3; index++) {
      SealingCluster cluster = new SealingCluster(1, 3, 3);
      cluster.runForMs(1020);
      cluster.feed.setSentMask(1);
      long firstTick = cluster.getTick() + 1;

      cluster.runForMs(1000);

      long startUs = ScriptedManager.TIMING.getStartUs(cluster.getTick() + 1);
      cluster.runForMs((startUs - cluster.simulation.getUnixUs()) / 1000);
      cluster.gateways.get(index).crash();
      cluster.runForMs(500);
      cluster.assertReleasedSince(
          firstTick, 1, ScriptedManager.TIMING.inputWaitUs() + HEALTHY_LATENCY_US);
    }
  }

  @Test
  void rolledBackGroupDoesNotPreventTruncationAfterARestart() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    cluster.manager.addGroup();
    cluster.runForMs(1000);
    cluster.manager.removeLastGroup();
    cluster.runForMs(1000);
    SimulatedNode gateway = cluster.gateways.getFirst();
    gateway.crash();
    gateway.start();
    cluster.runForMs(30_000);
    cluster.manager.advanceCuts();
    cluster.runForMs(2500);

    assertThat(cluster.getRole(gateway).getSealer().getRetainedBytes())
        .isLessThan(3L * SealingCluster.SEGMENT_BYTES);
  }

  @Test
  void fetchesTheRecordsAfterACorruptEntryFromPeers() throws IOException {
    SealingCluster cluster = new SealingCluster(1, 3, 2);
    cluster.runForMs(5000);
    SimulatedNode gateway = cluster.gateways.getFirst();
    gateway.crash();
    String segment = gateway.getStorage().list("seal-").get(1);
    try (StorageFile file = gateway.getStorage().open(segment, Storage.AccessPattern.RANDOM)) {
      file.write(1000, ByteBuffer.wrap("corruption".getBytes(StandardCharsets.UTF_8)));
    }
    gateway.start();

    cluster.waitUntilRecovered();
  }

  @Test
  void refusesASubstationOnlyWhileAMajorityReportsItStalled() {
    SealingCluster cluster = new SealingCluster(1, 3, 1);
    cluster.waitUntilRecovered();
    cluster.runForMs(1000);

    assertMaskAtStall(cluster, 0, List.of(0), InputFeed.ALL_PRESENT_MASK);
    assertMaskAtStall(cluster, 1, List.of(1), InputFeed.ALL_PRESENT_MASK);
    assertMaskAtStall(cluster, 2, List.of(1), InputFeed.ALL_PRESENT_MASK & ~0b10);
    assertMaskAtStall(cluster, 1, List.of(), InputFeed.ALL_PRESENT_MASK);
  }

  private static void assertMaskAtStall(
      SealingCluster cluster, int gatewayIndex, List<Integer> streamIds, int expectedMask) {
    SimulatedNode gateway = cluster.gateways.get(gatewayIndex);
    gateway.execute(() -> cluster.getRole(gateway).getSealer().setStalledSubstations(0, streamIds));
    cluster.runForMs(500);
    long firstTick = cluster.getTick() + 1;
    cluster.runForMs(2000);
    cluster.assertReleasedSince(firstTick, expectedMask, HEALTHY_LATENCY_US);
  }

  private static void assertMaskAtBacklog(
      SealingCluster cluster, int gatewayIndex, long tickCount, int expectedMask) {
    SimulatedNode gateway = cluster.gateways.get(gatewayIndex);
    gateway.execute(() -> cluster.getRole(gateway).getSealer().setBacklog(0, tickCount));
    cluster.runForMs(5);
    long firstTick = cluster.getTick() + 1;
    cluster.runForMs(2000);
    cluster.assertReleasedSince(firstTick, expectedMask, HEALTHY_LATENCY_US);
  }

  private static int countBatchesPerSecond(int groupCount) {
    SealingCluster cluster = new SealingCluster(1, 3, groupCount);
    List<Message> messages = new ArrayList<>();
    long firstTick = cluster.getTick();
    cluster.simulation.getNetwork().addFilter((_, _, message) -> messages.add(message));
    cluster.runForMs(1000);
    cluster.assertReleasedSince(firstTick, InputFeed.ALL_PRESENT_MASK, HEALTHY_LATENCY_US);
    return (int) messages.stream().filter(GatewayPeerMessage.class::isInstance).count();
  }

  private static Runnable dropBatchesWith(SealingCluster cluster, Class<?> type) {
    return cluster.simulation.getNetwork().addFilter((_, _, message) -> !hasMessage(message, type));
  }

  /** Loses the estimates to the selected receivers, but not the heartbeats in the same batches. */
  private static Runnable removeEstimates(SealingCluster cluster, Predicate<String> isAffected) {
    return cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (isAffected.test(receiver) && hasMessage(message, GroupMessage.Estimate.class)) {
                ((GatewayPeerMessage.Batch) message)
                    .messages()
                    .removeIf(addressed -> addressed.message() instanceof GroupMessage.Estimate);
              }
              return true;
            });
  }

  private static boolean hasMessage(Message message, Class<?> type) {
    return !listMessages(message, type).isEmpty();
  }

  private static <T> List<T> listMessages(Message message, Class<T> type) {
    return message instanceof GatewayPeerMessage.Batch batch
        ? batch.messages().stream()
            .map(GatewayPeerMessage.Addressed::message)
            .filter(type::isInstance)
            .map(type::cast)
            .toList()
        : List.of();
  }
}

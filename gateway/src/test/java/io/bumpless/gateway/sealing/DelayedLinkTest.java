package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.util.List;
import java.util.NavigableMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Times a sensor input and a delayed link at a worker, in virtual time. */
class DelayedLinkTest {
  private static final Timing TIMING = ScriptedManager.TIMING;
  private static final long HOP_US = 10_000;

  /** The fsyncs and the simulated network's own delays. */
  private static final long OVERHEAD_US = 5_000;

  private final SealingCluster cluster = new SealingCluster(1, 3, 1);
  private final List<String> gateways = cluster.manager.getGroups().getFirst().gateways();
  private final NavigableMap<Long, Long> sensorLatenciesUs =
      cluster.producer.recordLatenciesUs(gateways, InputFeed.getHandle(0, 3));
  private final NavigableMap<Long, Long> linkLatenciesUs =
      cluster.producer.recordLatenciesUs(gateways, LinkProducer.LINK.sealedStreamId());

  @BeforeEach
  void addLink() {
    cluster.manager.setLinkEpochs(epoch -> epoch > 1);
    cluster.applyEpoch();
    cluster
        .simulation
        .getNetwork()
        .setLinkDelaysNs(
            (sender, receiver) ->
                gateways.contains(sender) && gateways.contains(receiver) ? 1000 * HOP_US : 0);
    // The members measure the delay as the shortest round trip of up to four seconds.
    cluster.runForMs(5_000);
  }

  @Test
  void onTimeLinkArrivesWithTheSensorInputs() {
    cluster.producer.setDelaysUs(-10_000, -10_000);
    assertLinks(true, 0);
  }

  @Test
  void lateLinkDelaysNoSensorInput() {
    cluster.producer.setDelaysUs(30_000, 30_000);
    assertLinks(true, 30_000);
  }

  @Test
  void linkAfterTheInputWaitIsAbsentAfterOneRound() {
    cluster.producer.setDelaysUs(60_000, 60_000);
    assertLinks(false, TIMING.inputWaitUs());
  }

  @Test
  void stalledProducerIsAwaitedOnlyInEverySixteenthTick() {
    cluster.simulation.getNode(LinkProducer.NAME).crash();
    long firstTick = cluster.getTick() + 10;
    cluster.runForMs(3_000);
    assertThat(cluster.history.getReleasesBetween(firstTick, firstTick + 32))
        .filteredOn(release -> release.latencyUs() > HOP_US + OVERHEAD_US)
        .hasSize(2);
  }

  @Test
  void oneFastClockDropsNoLink() {
    cluster.producer.setDelaysUs(20_000, 20_000);
    for (SimulatedNode gateway : cluster.gateways) {
      gateway.setClockOffsetUs(35_000);
      assertLinks(true, 20_000 + HOP_US);
      gateway.setClockOffsetUs(0);
    }
  }

  @Test
  void bothPartsSurviveAPowerLossOfEveryMember() {
    cluster.producer.setDelaysUs(0, 60_000);
    cluster.runForMs(2_020);
    cluster.gateways.forEach(SimulatedNode::crash);
    cluster.gateways.forEach(SimulatedNode::start);

    // The history compares each tick that a member reads from its log with the first release.
    cluster.waitUntilRecovered();
    cluster.assertArchivesMatchReleases();
    assertThat(cluster.history.getLinkPresence(0).values()).contains(true, false);
  }

  private void assertLinks(boolean isPresent, long waitUs) {
    long firstTick = cluster.getTick() + 3;
    long endTick = firstTick + 10;
    cluster.runForMs(1_000);
    assertThat(cluster.history.getLinkPresence(0).subMap(firstTick, endTick).values())
        .containsOnly(isPresent);
    assertThat(sensorLatenciesUs.subMap(firstTick, endTick).values())
        .hasSize(10)
        .allMatch(latencyUs -> latencyUs <= HOP_US + OVERHEAD_US);
    assertThat(linkLatenciesUs.subMap(firstTick, endTick).values())
        .hasSize(10)
        .allMatch(latencyUs -> latencyUs <= waitUs + HOP_US + OVERHEAD_US);
  }
}

package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.TraceReply;
import io.bumpless.protocol.TraceRequest;
import io.bumpless.protocol.api.CyclePath;
import io.bumpless.protocol.api.CyclePath.Activity;
import io.bumpless.protocol.api.CyclePath.Segment;
import io.bumpless.protocol.api.CycleTiming;
import io.bumpless.protocol.api.LatencyStatus;
import io.bumpless.protocol.api.LatencyStatus.LateCause;
import io.bumpless.protocol.api.LatencyStatus.NodeLateness;
import io.bumpless.protocol.api.PhaseLatency;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.StallGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the leader concludes from the traces of a cluster in three zones, 2 ms apart. */
class CycleTimingTest {
  private static final long STEP_US = 2_000;
  private static final Duration LONG_STALL = Duration.ofMillis(150);

  private final FaultFixture fixture =
      new FaultFixture(
          1, SimulatedCluster.createTopology(3, 7, 3, 2_000), SimulatedCluster.MANAGER_SETTINGS);
  private final Testbed testbed = fixture.testbed;

  @Test
  void pathOfAnOnTimeCycleIsCompleteAndWithinTheAdmittedBound() {
    startChain(3);

    CycleTiming timing = fetchTiming(testbed.getCurrentTick() - 10);

    CyclePath path = timing.measured();
    assertThat(path.isLate()).isFalse();
    assertThat(path.missingNode()).isEmpty();
    assertThat(path.segments())
        .extracting(Segment::activity)
        .containsSubsequence(
            Activity.INPUT,
            Activity.VOTE_SYNC,
            Activity.DECIDING,
            Activity.STEPS,
            Activity.TRANSIT,
            Activity.STEPS,
            Activity.SENDING);
    assertThat(path.segments().stream().mapToLong(Segment::durationUs).sum())
        .isEqualTo(path.commandUs());
    assertThat(path.commandUs())
        .isBetween(2 * STEP_US, requireNonNull(timing.admitted()).deliveredUs());
    assertThat(fetchLatency().lateCauses()).isEmpty();
    assertThat(fetchLatency().recentPhases())
        .extracting(PhaseLatency::phase)
        .containsExactly(PhaseLatency.Phase.values());
  }

  @Test
  void pathsOfAStalledGridWithMissingInputsAndDelayedLinksAreComplete() {
    fixture.applyNetwork(
        new RegionalNetwork(2, 4, 0)
            .createNetwork(definition -> new ComponentSpec(definition, 3, List.of())));
    testbed.feed.setDropProbability(0.1);
    Stream.of(NodeRole.GATEWAY, NodeRole.WORKER)
        .flatMap(role -> testbed.getNames(role).stream())
        .forEach(node -> StallGenerator.startStalls(fixture.simulation, getNode(node), 1));
    fixture.runSeconds(3);

    List<CyclePath> paths = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      fixture.simulation.runFor(Duration.ofMillis(50));
      long tick = testbed.getCurrentTick() - 6;
      paths.add(testbed.callLeader(service -> service.getCycleTiming("r0-s0", tick)).measured());
    }

    // A path starts in an earlier tick only if that tick's delayed link is late.
    for (int count = 0; count < 10; count++) {
      long tick = testbed.getCurrentTick() + 2;
      fixture.runUntilJustBefore(tick);
      List<String> workers = testbed.getNames(NodeRole.WORKER);
      workers.forEach(worker -> getNode(worker).setPaused(true));
      fixture.simulation.runFor(Duration.ofMillis(65));
      workers.forEach(worker -> getNode(worker).setPaused(false));
      fixture.simulation.runFor(Duration.ofMillis(300));
      paths.add(
          testbed.callLeader(service -> service.getCycleTiming("r0-s0", tick + 1)).measured());
    }

    assertThat(paths).allMatch(path -> path.missingNode().isEmpty());
    assertThat(paths.stream().flatMap(path -> path.segments().stream()))
        .allMatch(segment -> segment.activity() == Activity.INPUT || segment.durationUs() >= -2)
        .anyMatch(segment -> segment.activity() == Activity.INPUT_WAIT);
    assertThat(paths).anyMatch(path -> path.segments().getFirst().tick() < path.tick());
  }

  @Test
  void lateCycleNamesTheStalledWorkerDespiteItsWrongClock() {
    startChain(1);
    getNode("worker-0").setClockOffsetUs(-3_000_000);
    fixture.runSeconds(3);

    long tick = stallAtNextTick("worker-0");

    CyclePath path = fetchTiming(tick).measured();
    assertThat(path.isLate()).isTrue();
    assertThat(path.waitedFor()).isEqualTo("worker-0");
    assertThat(path.waitedUs()).isBetween(120_000L, 160_000L);
    assertThat(path.clockErrorUs()).isBetween(1L, 6_000L);
  }

  @Test
  void statusCountsEachLateCycleForItsCauseForOneMinute() {
    startChain(1);
    stallAtNextTick("worker-0");
    stallAtNextTick("worker-0");
    stallAtNextTick("worker-3");
    fixture.runSeconds(3);

    List<LateCause> causes = fetchLatency().lateCauses();

    assertThat(causes).extracting(LateCause::name).containsExactly("worker-0", "worker-3");
    assertThat(causes.stream().mapToLong(LateCause::cycleCount).sum())
        .isEqualTo(
            testbed.feed.getResults().values().stream().filter(SubstationFeed::isMissed).count());
    assertThat(fetchTiming(causes.getLast().tick()).measured().waitedFor()).isEqualTo("worker-3");
    fixture.runSeconds(60);
    assertThat(fetchLatency().lateCauses()).isEmpty();
  }

  @Test
  void shortStallOutweighsStepsThatAlwaysTakeLonger() {
    startChain(1);
    getNode("worker-0").setStepTimeFactor(10);
    fixture.runSeconds(1);
    long tick = testbed.getCurrentTick() + 2;
    fixture.runUntilJustBefore(tick);
    stall("worker-3", Duration.ofMillis(40));
    fixture.simulation.runFor(Duration.ofMillis(200));

    CyclePath path = fetchTiming(tick).measured();

    assertThat(path.waitedFor()).isEqualTo("worker-3");
    assertThat(path.waitedUs()).isLessThan(10 * STEP_US);
  }

  @Test
  void hedgedFrameNamesTheStalledProducerAndNotItsSubstitutes() {
    startChain(3);
    fixture.runSeconds(8);
    long tick = testbed.getCurrentTick() + 2;
    fixture.runUntilJustBefore(tick);
    getNode("worker-4").setPaused(true);
    stall("worker-0", LONG_STALL);
    getNode("worker-4").setPaused(false);

    CyclePath path = fetchTiming(tick).measured();

    assertThat(path.isLate()).isFalse();
    assertThat(path.segments()).anyMatch(segment -> segment.activity() == Activity.HEDGE_WAIT);
    assertThat(path.waitedFor()).isEqualTo("worker-0");
  }

  @Test
  void oneStalledGatewayCausesNoLateCycle() {
    startChain(3);

    stallAtNextTick("gateway-2");
    fixture.runSeconds(3);

    assertThat(fetchLatency().lateCauses()).isEmpty();
  }

  @Test
  void tracesOfADeadNodeAreReportedAsMissing() {
    startChain(1);
    long tick = stallAtNextTick("worker-0");
    getNode("worker-0").crash();
    fixture.runSeconds(4);

    CyclePath path = fetchTiming(tick).measured();

    assertThat(path.missingNode()).isEqualTo("worker-0");
    assertThat(path.waitedFor()).isEmpty();
  }

  @Test
  void slowStepsCountForTheirWorkerAndNotForItsConsumer() {
    startChain(3);
    getNode("worker-0").setStepTimeFactor(4);

    fixture.runSeconds(9);
    assertThat(listSlowNodes()).containsExactly("worker-0");
    // After this, the window of ten seconds has only slow steps.
    fixture.runSeconds(4);

    assertThat(listSlowNodes()).containsExactly("worker-0");
    assertThat(fetchLatency().nodes().getFirst().taskUs()).isGreaterThan(5 * STEP_US / 2);
    assertThat(fetchLatency().nodes().get(1).sumLatenessUs()).isLessThan(500);
  }

  @Test
  void slowDiskCountsForItsGateway() {
    startChain(3);
    getNode("gateway-1").setMaxTaskNs(20_000_000);

    fixture.runSeconds(9);

    assertThat(listSlowNodes()).containsExactly("gateway-1");
  }

  @Test
  void idleWorkerThatKeepsStallingIsSlowUntilItHasStayedFast() {
    startChain(3);
    stall("worker-6", LONG_STALL);
    fixture.runSeconds(5);
    assertThat(listSlowNodes()).isEmpty();

    for (int count = 0; count < 150; count++) {
      stall("worker-6", Duration.ofMillis(25));
      fixture.simulation.runFor(Duration.ofMillis(28));
    }
    assertThat(listSlowNodes()).containsExactly("worker-6");

    fixture.runSeconds(13);
    assertThat(fetchLatency().nodes()).allMatch(node -> node.sumLatenessUs() < 500);
    assertThat(listSlowNodes()).containsExactly("worker-6");
    fixture.runSeconds(10);
    assertThat(listSlowNodes()).isEmpty();
  }

  @Test
  void eachNodeExchangesTwoMessagesASecondWithTheLeader() {
    startChain(3);
    AtomicInteger messageCount = new AtomicInteger();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              messageCount.addAndGet(
                  message instanceof TraceRequest || message instanceof TraceReply ? 1 : 0);
              return true;
            });

    fixture.runSeconds(10);

    assertThat(messageCount.get()).isBetween(2 * 10 * 9, 2 * 10 * 11);
  }

  /** Runs {@code filter} on the first workers, and the relay that reads it from worker 3 on. */
  private void startChain(int replicaCount) {
    List<String> workers = testbed.getNames(NodeRole.WORKER);
    workers.forEach(worker -> getNode(worker).setStepTimeFactor(1));
    fixture.applyNetwork(
        Probes.createNetwork(
            new ComponentSpec(
                Probes.createDefinition("filter", "1", "a", STEP_US, Map.of()),
                replicaCount,
                workers.subList(0, replicaCount)),
            new ComponentSpec(
                Probes.createDefinition("a-relay", "1", "filter", STEP_US, Map.of()),
                replicaCount,
                workers.subList(3, 3 + replicaCount))));
    fixture.runSeconds(3);
  }

  /** Returns the first tick that the stall delays. */
  private long stallAtNextTick(String node) {
    long tick = testbed.getCurrentTick() + 2;
    fixture.runUntilJustBefore(tick);
    stall(node, LONG_STALL);
    fixture.runSeconds(1);
    return tick;
  }

  private void stall(String node, Duration duration) {
    getNode(node).setPaused(true);
    fixture.simulation.runFor(duration);
    getNode(node).setPaused(false);
  }

  private List<String> listSlowNodes() {
    return fetchLatency().nodes().stream()
        .filter(NodeLateness::isSlow)
        .map(NodeLateness::name)
        .toList();
  }

  private CycleTiming fetchTiming(long tick) {
    return testbed.callLeader(service -> service.getCycleTiming("a", tick));
  }

  private LatencyStatus fetchLatency() {
    return testbed.fetchStatus().latency();
  }

  private SimulatedNode getNode(String name) {
    return fixture.simulation.getNode(name);
  }
}

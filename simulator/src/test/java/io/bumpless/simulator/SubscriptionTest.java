package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.subscription.SubscriptionEvent;
import io.bumpless.client.subscription.SubscriptionEvent.Interruption;
import io.bumpless.client.subscription.SubscriptionEvent.Loss;
import io.bumpless.client.subscription.SubscriptionEvent.Output;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.StepRate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber gets each voted output once and in order, or is told that it has lost it. */
class SubscriptionTest {
  private final FaultFixture fixture =
      new FaultFixture(
          1, SimulatedCluster.createTopology(4, 6, 3, 0), SimulatedCluster.MANAGER_SETTINGS);

  @BeforeEach
  void applyNetwork() {
    fixture.testbed.feed.setDropProbability(0);
    fixture.applyNetwork(createNetwork(1, 0, 1, 2));
    fixture.runSeconds(1);
  }

  @Test
  void losesNothingInASwapAMoveAndTheFailureOfEachGateway() {
    SimulatedSubscriber subscriber = subscribe(Duration.ZERO, "filter", "a-relay");
    fixture.runSeconds(1);
    fixture.applyNetwork(createNetwork(2, 3, 4, 5));
    for (String gateway : fixture.testbed.getNames(NodeRole.GATEWAY)) {
      fixture.testbed.waitUntil(() -> fixture.testbed.isSafeToStop(gateway), () -> gateway);
      fixture.simulation.getNode(gateway).crash();
      fixture.runSeconds(4);
      fixture.simulation.getNode(gateway).start();
      fixture.runSeconds(2);
    }
    fixture.crashNodes(NodeRole.MANAGER);
    fixture.runSeconds(5);

    assertThat(subscriber.listEvents(Loss.class)).isEmpty();
    assertThat(subscriber.listEvents(Interruption.class)).isEmpty();
    checkCoverage(subscriber, "filter");
    checkCoverage(subscriber, "a-relay");
    checkCommands(subscriber);
    assertThat(listOutputs(subscriber, "filter").stream().map(Output::epoch).distinct())
        .containsExactly(1L, 2L);
  }

  @Test
  void deliversNoOutputOfAnOutvotedReplica() {
    SimulatedSubscriber subscriber = subscribe(Duration.ZERO, "a-relay");
    fixture.runSeconds(1);
    fixture.corruptEveryInput("worker-0");
    fixture.runSeconds(3);

    assertThat(fixture.fetchDivergenceCount()).isPositive();
    checkCoverage(subscriber, "a-relay");
    checkCommands(subscriber);
  }

  @Test
  void deliversTheFirstOutputOfEachPeriod() {
    SimulatedSubscriber subscriber = subscribe(Duration.ofSeconds(1), "a-relay");
    fixture.runSeconds(6);

    assertThat(subscriber.listEvents(Loss.class)).isEmpty();
    assertThat(subscriber.listEvents(Output.class).stream().skip(1).map(Output::unixUs))
        .hasSizeBetween(5, 6)
        .doesNotHaveDuplicates()
        .allMatch(unixUs -> unixUs % 1_000_000 == 0);
  }

  @Test
  void deliversEachOutputOfASlowComponentThroughTheFailureOfAGateway() {
    var slow =
        Probes.createDefinition("slow", "1", "a", 100_000, Map.of())
            .withRate(new StepRate(100, 7, 20));
    fixture.applyNetwork(
        Probes.createNetwork(
            new ComponentSpec(slow, 3, List.of()), Probes.createProbe("a-relay", 1, "a")));
    SimulatedSubscriber subscriber = subscribe(Duration.ZERO, "slow");
    for (String gateway : fixture.testbed.getNames(NodeRole.GATEWAY)) {
      fixture.testbed.waitUntil(() -> fixture.testbed.isSafeToStop(gateway), () -> gateway);
      fixture.restartNodes(List.of(gateway));
      fixture.runSeconds(6);
    }

    List<Long> ticks = subscriber.listEvents(Output.class).stream().map(Output::tick).toList();
    assertThat(subscriber.listEvents(SubscriptionEvent.class)).hasSameSizeAs(ticks);
    assertThat(ticks).hasSizeGreaterThan(3).allMatch(tick -> tick % 100 == 7);
    assertThat(ticks.getLast() - ticks.getFirst()).isEqualTo(100L * (ticks.size() - 1));
  }

  @Test
  void reportsWhatASlowOrPausedSubscriberHasLostAndDelaysNoCycle() {
    SimulatedSubscriber subscriber = subscribe(Duration.ZERO, "filter");
    fixture.runSeconds(1);
    subscriber.setReading(false);
    fixture.runSeconds(1);
    subscriber.setReading(true);
    fixture.runSeconds(1);
    fixture.simulation.getNode("historian").setPaused(true);
    fixture.runSeconds(8);
    fixture.simulation.getNode("historian").setPaused(false);
    fixture.runSeconds(2);

    assertThat(subscriber.listEvents(Loss.class)).hasSize(2);
    checkCoverage(subscriber, "filter");
    fixture.testbed.checkDeadlines(_ -> true);
  }

  @Test
  void followsANameThroughItsRemovalAndAnOutage() {
    SimulatedSubscriber subscriber = subscribe(Duration.ZERO, "filter");
    fixture.runSeconds(1);
    fixture.applyNetwork(Probes.createNetwork(Probes.createProbe("a-relay", 1, "a")));
    fixture.runSeconds(2);
    fixture.applyNetwork(createNetwork(3, 0, 1, 2));
    fixture.runSeconds(2);
    fixture.crashNodes(NodeRole.WORKER);
    fixture.runSeconds(4);
    fixture.startNodes(NodeRole.WORKER);
    fixture.runSeconds(10);

    assertThat(subscriber.listEvents(Interruption.class).stream().map(Interruption::cause))
        .containsExactly(
            SubscriptionEvent.Cause.UNKNOWN_COMPONENT, SubscriptionEvent.Cause.UNAVAILABLE);
    assertThat(listOutputs(subscriber, "filter").getLast().tick())
        .isGreaterThan(fixture.testbed.getCurrentTick() - 3);
  }

  /** A reset gives the name another stream, at a tick that the gateways learn only afterwards. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void deliversOrReportsEachOutputAroundAStateReset(int periodTicks) {
    fixture.applyNetwork(createMonitoredNetwork("1", periodTicks));
    SimulatedSubscriber subscriber = subscribe(Duration.ZERO, "monitor");
    fixture.runSeconds(1);

    for (int index = 0; index < 3; index++) {
      fixture.applyNetwork(createMonitoredNetwork("2", periodTicks));
      fixture.revertLastChange(/* resetsState= */ true);
      fixture.runSeconds(2);
    }

    checkCoverage(subscriber, "monitor", periodTicks);
  }

  @Test
  void thinsOutALargeOutputAndNotTheOthers() {
    var large = Probes.createDefinition("large", "1", "a", 2000, Map.of("output_bytes", "1048576"));
    fixture.applyNetwork(
        Probes.createNetwork(
            new ComponentSpec(large, 3, List.of()), Probes.createProbe("a-relay", 1, "a")));
    SimulatedSubscriber subscriber = subscribe(Duration.ZERO, "large", "a-relay");
    fixture.runSeconds(3);

    assertThat(subscriber.listEvents(Loss.class).stream().map(Loss::component))
        .containsOnly("large");
    assertThat(listOutputs(subscriber, "large")).hasSizeBetween(16, 40);
    checkCoverage(subscriber, "a-relay");
  }

  private SimulatedSubscriber subscribe(Duration every, String... components) {
    return new SimulatedSubscriber(fixture.testbed, "historian", List.of(components), every);
  }

  /** No gateway and no other fragment reads the filter. */
  private static Network createNetwork(int version, int... workerIndexes) {
    return Probes.createNetwork(
        Probes.createProbe("filter", version, "a", workerIndexes),
        Probes.createProbe("a-relay", version, "filter", workerIndexes));
  }

  private static Network createMonitoredNetwork(String version, int periodTicks) {
    var monitor =
        Probes.createDefinition("monitor", version, "a", 200, Map.of())
            .withRate(new StepRate(periodTicks, 0, periodTicks));
    return Probes.createNetwork(
        new ComponentSpec(monitor, 3, List.of()), Probes.createProbe("a-relay", 1, "a"));
  }

  private static List<Output> listOutputs(SimulatedSubscriber subscriber, String component) {
    return subscriber.listEvents(Output.class).stream()
        .filter(output -> output.component().equals(component))
        .toList();
  }

  private void checkCoverage(SimulatedSubscriber subscriber, String component) {
    checkCoverage(subscriber, component, 1);
  }

  /** Checks that outputs and losses cover each step until now exactly once. */
  private void checkCoverage(SimulatedSubscriber subscriber, String component, int periodTicks) {
    LongPredicate isStep = tick -> tick % periodTicks == 0;
    List<Long> ticks = new ArrayList<>();
    for (SubscriptionEvent event : subscriber.listEvents(SubscriptionEvent.class)) {
      if (event instanceof Output output && output.component().equals(component)) {
        ticks.add(output.tick());
      } else if (event instanceof Loss loss && loss.component().equals(component)) {
        LongStream.range(loss.firstTick(), loss.endTick()).filter(isStep).forEach(ticks::add);
      }
    }
    assertThat(ticks.getLast()).isGreaterThan(fixture.testbed.getCurrentTick() - 2 - periodTicks);
    assertThat(ticks)
        .isEqualTo(
            LongStream.rangeClosed(ticks.getFirst(), ticks.getLast())
                .filter(isStep)
                .boxed()
                .toList());
  }

  private void checkCommands(SimulatedSubscriber subscriber) {
    fixture.testbed.feed.drainCycles();
    for (Output output : listOutputs(subscriber, "a-relay")) {
      CycleResult result =
          fixture.testbed.feed.getResults().get(new SubstationFeed.CycleId("a", output.tick()));
      assertThat(output.payload())
          .isEqualTo(requireNonNull(requireNonNull(result).command()).payload());
    }
  }
}

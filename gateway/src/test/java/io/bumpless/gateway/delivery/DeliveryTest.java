package io.bumpless.gateway.delivery;

import static io.bumpless.gateway.delivery.DeliveryFixture.FIRST_TICK;
import static io.bumpless.gateway.delivery.DeliveryFixture.GATEWAYS;
import static io.bumpless.gateway.delivery.DeliveryFixture.GROUP_ID;
import static io.bumpless.gateway.delivery.DeliveryFixture.TIMING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.CycleStatus;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.model.Timing;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeliveryTest {
  private DeliveryFixture fixture = new DeliveryFixture(1);

  @Test
  void keepsEveryCycleOnTimeWhileOneGatewayRestarts() {
    fixture.runForSeconds(1);
    getNode("gateway-0").crash();
    fixture.runForSeconds(2);
    getNode("gateway-0").start();
    fixture.runForSeconds(1);
    getNode("gateway-1").crash();
    getNode("gateway-2").crash();
    fixture.runForSeconds(1);

    assertThat(fixture.drainResults())
        .extracting(CycleResult::status)
        .containsOnly(CycleStatus.ON_TIME);
    assertThat(fixture.events).isEmpty();
  }

  @Test
  void switchesCommandSourcesAndSubstationsAtTheActivationTick() {
    fixture.fedSubstations.add("c");
    fixture.runForSeconds(1);
    long activationTick =
        fixture.addRevision(TIMING, Map.of("a", 2, "c", ScriptedWorker.FAILING_STREAM_ID));
    fixture.runForSeconds(2);

    for (CycleResult result : fixture.drainResults()) {
      boolean isNew = result.tick() >= activationTick;
      switch (result.substation()) {
        case "a" -> assertThat(result.status()).isEqualTo(CycleStatus.ON_TIME);
        case "b" -> assertThat(result.status() == CycleStatus.ON_TIME).isEqualTo(!isNew);
        default -> assertThat(result.status() == CycleStatus.FAILED).isEqualTo(isNew);
      }
    }
  }

  @Test
  void revisionsWithTheSameCommandStreamsShareTheirSubscriptions() {
    fixture.runForSeconds(1);
    List<StreamMessage.Control> requests = new ArrayList<>();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof StreamMessage.Controls controls) {
                requests.addAll(controls.controls());
              }
              return true;
            });
    for (int count = 0; count < 5; count++) {
      fixture.addRevision(TIMING, Map.of("a", 0, "b", 1));
      fixture.runForSeconds(1);
    }

    assertThat(requests).hasOnlyElementsOfType(StreamMessage.Renew.class);
    assertThat(fixture.drainResults())
        .extracting(CycleResult::status)
        .containsOnly(CycleStatus.ON_TIME);
  }

  @Test
  void returnsToEarlierCommandStreamsWhileTheirTicksArePending() {
    fixture.addRevision(TIMING, Map.of("a", 0, "b", ScriptedWorker.STALLED_STREAM_ID));
    fixture.runForSeconds(1);
    getNode(ScriptedWorker.STALLED_WORKER).start();
    fixture.addRevision(TIMING, Map.of("a", 2, "b", 1));
    fixture.simulation.runFor(Duration.ofMillis(100));
    fixture.addRevision(TIMING, Map.of("a", 0, "b", ScriptedWorker.STALLED_STREAM_ID));
    fixture.runForSeconds(2);

    assertThat(fixture.drainResults())
        .filteredOn(result -> result.substation().equals("a"))
        .extracting(CycleResult::status)
        .containsOnly(CycleStatus.ON_TIME);
  }

  @Test
  void servesTheMostSubstationsWithTheLongestNames() {
    Codec<Message> codec = Codec.of(Message.class);
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) ->
                !sender.equals("client") || codec.encode(message).length < 2 << 20);
    List<String> names = addMostSubstations();

    assertThat(
            fixture.simulation.runUntil(
                () ->
                    !fixture.executedCommands.isEmpty()
                        && fixture.executedCommands.getLast().substation().equals(names.getLast()),
                Duration.ofSeconds(5)))
        .isTrue();
  }

  @Test
  void clientReportsAGatewayThatIgnoresThePartsOfAnAttach() {
    fixture.runForSeconds(1);
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(message instanceof SubstationRequest.Attach attach && attach.generation() < 0));
    addMostSubstations();

    assertThat(
            fixture.simulation.runUntil(
                () -> !fixture.rejections.isEmpty(), Duration.ofSeconds(10)))
        .isTrue();
    assertThat(fixture.rejections).allMatch(reason -> reason.contains("upgrade the gateway"));
  }

  private List<String> addMostSubstations() {
    List<String> names =
        IntStream.range(2, SubstationRequest.MAX_SUBSTATION_COUNT)
            .mapToObj("%0200d"::formatted)
            .toList();
    fixture.fedSubstations.clear();
    fixture.addRevision(TIMING, names.stream().collect(Collectors.toMap(name -> name, _ -> 0)));
    fixture.executeOnClient(client -> names.forEach(client::addSubstation));
    return names;
  }

  @Test
  void countsRefusedInputsAsMissedButNotUnsentOnes() {
    fixture.runForSeconds(1);
    fixture.drainResults();
    fixture.runForSeconds(1);
    assertThat(getDelivery("gateway-0").getStatistics(GROUP_ID).lateCount()).isZero();

    SensorInput unsealed = new SensorInput("a", fixture.sealer.endTick - 1, new byte[9]);
    fixture.executeOnClient(client -> client.sendInput(unsealed));
    fixture.runForSeconds(2);

    assertThat(getDelivery("gateway-0").getStatistics(GROUP_ID).lateCount()).isOne();
  }

  @Test
  void countsTheCyclesThatWereMissedWhileRepliesWereLost() {
    checkLateCountAfterOutage((_, receiver, _) -> !receiver.equals("client"));
  }

  /** The client's transport stays writable, as a dead connection does until its timeout. */
  @Test
  void countsTheCyclesThatWereMissedOnADeadConnection() {
    checkLateCountAfterOutage(
        (sender, receiver, _) -> !sender.equals("client") && !receiver.equals("client"));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 241: no gateway confirms a late report, so a lost one is not repeated",
      withExceptions = AssertionError.class)
  void countsACycleWhoseReportWasInFlightWhenTheConnectionFailed() {
    fixture.runForSeconds(2);
    Runnable removeFilter =
        fixture
            .simulation
            .getNetwork()
            .addFilter((_, _, message) -> !(message instanceof SubstationRequest.ReportLate));
    SensorInput unsealed = new SensorInput("a", fixture.sealer.endTick - 1, new byte[9]);
    fixture.executeOnClient(client -> client.sendInput(unsealed));
    fixture.runForSeconds(2);
    removeFilter.run();
    fixture.runForSeconds(5);

    assertThat(getDelivery("gateway-0").getStatistics(GROUP_ID).lateCount()).isOne();
  }

  private void checkLateCountAfterOutage(SimulatedNetwork.Filter outage) {
    fixture.runForSeconds(1);
    Runnable removeFilter = fixture.simulation.getNetwork().addFilter(outage);
    fixture.runForSeconds(2);
    removeFilter.run();
    fixture.runForSeconds(5);
    long missedCount =
        fixture.drainResults().stream()
            .filter(result -> result.status() != CycleStatus.ON_TIME)
            .count();
    fixture.runForSeconds(10);

    assertThat(missedCount).isPositive();
    assertThat(getDelivery("gateway-0").getStatistics(GROUP_ID).lateCount()).isEqualTo(missedCount);
  }

  @Test
  void reportsABacklogOfLateCyclesInSmallRequests() {
    fixture.fedSubstations.remove("b");
    fixture.executeOnClient(client -> client.addSubstation("b"));
    fixture.runForSeconds(2);
    IntSummaryStatistics sizes = new IntSummaryStatistics();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (receiver.equals("gateway-0")
                  && message instanceof SubstationRequest.ReportLate report) {
                sizes.accept(report.handles().length);
              }
              return true;
            });
    long firstTick = fixture.sealer.endTick - 1000;

    fixture.executeOnClient(
        client ->
            LongStream.range(firstTick, firstTick + 900)
                .forEach(tick -> client.sendInput(new SensorInput("b", tick, new byte[1]))));
    fixture.runForSeconds(5);

    assertThat(sizes.getSum()).isEqualTo(900);
    assertThat(sizes.getMax()).isLessThanOrEqualTo(600);
  }

  @Test
  void substationThatOnlyReceivesEntersFailSafeWhenCommandsStop() {
    fixture.fedSubstations.remove("b");
    fixture.executeOnClient(client -> client.addSubstation("b"));
    fixture.runForSeconds(2);
    assertThat(fixture.events).isEmpty();
    getNode("worker").crash();
    fixture.runForSeconds(1);
    assertThat(fixture.events).containsExactlyInAnyOrder("enter a", "enter b");
    getNode("worker").start();
    fixture.runForSeconds(5);
    assertThat(fixture.events)
        .containsExactlyInAnyOrder("enter a", "enter b", "leave a", "leave b");
  }

  @Test
  void substationThatOnlyReceivesWaitsForTheTicksBeforeAShorterDeadline() {
    Map<String, Integer> commandStreamIds = Map.of("a", 0, "b", 1);
    fixture.fedSubstations.remove("b");
    fixture.executeOnClient(client -> client.addSubstation("b"));
    fixture.addRevision(new Timing(20, 2_000_000, 40_000), commandStreamIds);
    fixture.runForSeconds(2);

    fixture.addRevision(TIMING, commandStreamIds);
    getNode("worker").crash();
    fixture.runForSeconds(1);
    assertThat(fixture.events).doesNotContain("enter b");

    fixture.runForSeconds(2);
    assertThat(fixture.events).containsOnlyOnce("enter b");
  }

  @Test
  void countsEachCycleOnceThroughRestartsAndEmptyDisks() {
    long failureTick =
        fixture.addRevision(TIMING, Map.of("a", 0, "b", ScriptedWorker.FAILING_STREAM_ID));
    fixture.runForSeconds(2);
    getNode("worker").crash();
    for (String gateway : GATEWAYS) {
      getNode(gateway).crash();
      getNode(gateway).setStorage(new MemoryStorage());
      fixture.runForSeconds(1);
      getNode(gateway).start();
      fixture.runForSeconds(3);
    }
    getNode("worker").start();
    long failureEndTick = fixture.addRevision(TIMING, Map.of("a", 0, "b", 1));
    List<CycleResult> results = fixture.drainResults();
    fixture.runForSeconds(3);
    GATEWAYS.forEach(gateway -> getNode(gateway).crash());
    GATEWAYS.forEach(gateway -> getNode(gateway).start());
    fixture.runForSeconds(3);
    long lateCount = results.stream().filter(result -> result.status() == CycleStatus.LATE).count();
    assertThat(lateCount).isGreaterThan(400);
    for (String gateway : GATEWAYS) {
      GatewayReport.CycleStatistics statistics = getDelivery(gateway).getStatistics(GROUP_ID);
      assertThat(statistics.failedCount()).isEqualTo(failureEndTick - failureTick);
      assertThat(statistics.lateCount()).isEqualTo(lateCount);
    }
  }

  @Test
  void countsCyclesMissedWhileEveryGatewayWasDown() {
    fixture.runForSeconds(2);
    GATEWAYS.forEach(gateway -> getNode(gateway).crash());
    fixture.runForSeconds(5);
    GATEWAYS.forEach(gateway -> getNode(gateway).start());
    long missedCount =
        fixture.drainResults().stream()
            .filter(result -> result.status() != CycleStatus.ON_TIME)
            .count();
    fixture.runForSeconds(5);
    assertThat(missedCount).isGreaterThanOrEqualTo(200);
    assertThat(GATEWAYS)
        .map(gateway -> getDelivery(gateway).getStatistics(GROUP_ID).lateCount())
        .containsOnly(missedCount);
  }

  @Test
  void reportsSilentSubstationsMissesAndTheBacklog() {
    fixture.fedSubstations.remove("b");
    fixture.runForSeconds(2);
    GatewayReport.RecentCycles recent = getDelivery("gateway-0").getStatistics(GROUP_ID).recent();
    assertThat(recent.onTimeCount()).isPositive();
    assertThat(recent.missedCount()).isZero();
    assertThat(recent.substations())
        .containsExactly(
            new GatewayReport.SubstationStatus("b", fixture.sealer.endTick - FIRST_TICK, 0, ""));
    getNode("worker").crash();
    fixture.runForSeconds(5);
    recent = getDelivery("gateway-0").getStatistics(GROUP_ID).recent();
    assertThat(recent.onTimeCount()).isZero();
    assertThat(recent.backlogTickCount()).isBetween(99L, 101L);
    assertThat(recent.substations().getFirst().missedCount()).isBetween(97L, 101L);
  }

  /**
   * The on-time commands of {@code a} may depend on the inputs of {@code b}, so none may be
   * refused.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void groupHasNoBacklogWhileOneSubstationGetsItsCommandsOnTime(boolean sendsInputs) {
    int unpublishedStreamId = 9;
    fixture.addRevision(TIMING, Map.of("a", 0, "b", unpublishedStreamId));
    fixture.runForSeconds(1);
    if (!sendsInputs) {
      fixture.fedSubstations.remove("a");
    }

    fixture.runForSeconds(5);

    GatewayReport.RecentCycles recent = getDelivery("gateway-0").getStatistics(GROUP_ID).recent();
    assertThat(recent.missedCount()).isPositive();
    assertThat(recent.backlogTickCount()).isZero();
  }

  @Test
  void deliversOnTimeWhileAnotherSubstationStallsBeyondTheWindow() {
    assertOnTimeBesideStalledSubstations(1);
  }

  @Test
  void deliversOnTimeWhileOtherSubstationsStallBeyondTheMemoryBudget() {
    assertOnTimeBesideStalledSubstations(2_000);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 282: a subscription grows to 128 MiB in one array before ticks are evicted",
      withExceptions = AssertionError.class)
  void evictsTicksBeforeOneSubscriptionHoldsManyCommands() {
    fixture.addRevision(TIMING, Map.of("a", 0, "b", ScriptedWorker.STALLED_STREAM_ID));
    fixture.runForSeconds(1);
    ScriptedWorker worker = fixture.workers.getLast();
    worker.paddingBytes = 256 << 10;
    fixture.runForSeconds(4);
    worker.paddingBytes = 0;
    worker.discardOutputs();
    long endTick = fixture.sealer.endTick;

    getNode(ScriptedWorker.STALLED_WORKER).start();
    fixture.runForSeconds(10);

    assertThat(worker.replayCount).as("replays of evicted commands").isPositive();
    assertThat(getDelivery("gateway-0").getResultTick(GROUP_ID)).isGreaterThan(endTick);
  }

  /** The other worker no longer has the delivered commands. */
  @Test
  void logsTheEvictedTicksOnceTheStallHasEnded() {
    fixture.simulation.schedule(1_000_000_000, () -> fixture.fedSubstations.add("stalled-0"));
    assertOnTimeBesideStalledSubstations(2_000);
    fixture.workers.getLast().discardOutputs();
    long endTick = fixture.sealer.endTick;

    getNode(ScriptedWorker.STALLED_WORKER).start();
    fixture.runForSeconds(10);

    assertThat(getDelivery("gateway-0").getResultTick(GROUP_ID)).isGreaterThan(endTick);
    assertThat(fixture.workers.getLast().replayCount).isPositive();
    assertThat(fixture.drainResults())
        .filteredOn(result -> result.substation().equals("a") && result.tick() < endTick)
        .allMatch(result -> result.status() == CycleStatus.ON_TIME);
  }

  @Test
  void deliversANewEpochWhileAnotherSubstationStalls() {
    int unpublishedStreamId = 9;
    fixture.addRevision(TIMING, Map.of("a", 0, "b", unpublishedStreamId));
    fixture.runForSeconds(2);
    long activationTick = fixture.addRevision(TIMING, Map.of("a", 2, "b", unpublishedStreamId));
    fixture.runForSeconds(2);

    assertThat(fixture.executedCommands.getLast().tick()).isGreaterThan(activationTick);
  }

  @Test
  void appliesTheDeadlineOfEachEpoch() {
    long shortenedTick =
        fixture.addRevision(new Timing(20, 40_001, 40_000), Map.of("a", 0, "b", 1));
    fixture.runForSeconds(2);

    assertThat(fixture.drainResults())
        .allMatch(
            result ->
                result.status()
                    == (result.tick() < shortenedTick ? CycleStatus.ON_TIME : CycleStatus.LATE));
  }

  @Test
  void laggingGatewayRewindsNoWorkerWhileItsPeersAreSilent() {
    fixture.runForSeconds(1);
    var network = fixture.simulation.getNetwork();
    network.addFilter(
        (sender, receiver, _) -> !(receiver.equals("gateway-0") && sender.startsWith("gateway")));
    Runnable healPartition = network.partitionNodes(List.of("gateway-0"), false);
    fixture.runForSeconds(10);
    fixture.workers.getLast().discardOutputs();

    healPartition.run();
    fixture.runForSeconds(5);

    assertThat(fixture.workers.getLast().replayCount).isZero();
  }

  @Test
  void answersInputsAndResolvesCommandsAcrossWorkerOutageLongerThanTheWindow() {
    fixture.runForSeconds(1);
    getNode("worker").crash();
    long outageTick = fixture.sealer.endTick;
    fixture.runForSeconds(PendingWindow.CAPACITY_TICKS / TIMING.rateHz() + 10);
    // Counts are reported once they are stored.
    fixture.simulation.runFor(Duration.ofMillis(20));
    GatewayReport.CycleStatistics statistics = getDelivery("gateway-0").getStatistics(GROUP_ID);
    assertThat(statistics.recent().backlogTickCount())
        .as("answered ticks without commands")
        .isEqualTo(fixture.sealer.endTick - outageTick);
    assertThat(statistics.lateCount()).isGreaterThan(2 * PendingWindow.CAPACITY_TICKS);

    getNode("worker").start();
    fixture.runForSeconds(4);

    assertThat(fixture.drainResults())
        .extracting(CycleResult::input)
        .containsOnly(InputAnswer.ACCEPTED);
    assertThat(fixture.workers.getLast().replayCount).isPositive();
    assertThat(fixture.executedCommands)
        .allMatch(command -> command.receivedUs() <= TIMING.deadlineUs());
    assertThat(fixture.events)
        .containsExactlyInAnyOrder("enter a", "enter b", "leave a", "leave b");
  }

  @Test
  void servesResultsFromBeforeTheCutAfterRepairingEmptyDisk() {
    fixture.runForSeconds(1);
    Runnable heal = fixture.simulation.getNetwork().partitionNodes(List.of("client"), false);
    fixture.runForSeconds(20);
    fixture.cutTick = getDelivery("gateway-1").getResultTick(GROUP_ID);
    assertThat(fixture.cutTick).isBetween(fixture.sealer.endTick - 40, fixture.sealer.endTick - 1);
    getNode("gateway-0").crash();
    getNode("gateway-0").setStorage(new MemoryStorage());
    getNode("gateway-0").start();
    fixture.runForSeconds(3);
    getNode("gateway-1").crash();
    getNode("gateway-2").crash();
    heal.run();

    assertThat(fixture.drainResults()).extracting(CycleResult::input).contains(InputAnswer.REFUSED);
    long endTick = fixture.sealer.endTick;
    assertThat(fixture.readAbsentLinkTicks(FIRST_TICK, endTick))
        .isEqualTo(getAbsentLinkTicks(endTick));
  }

  @ParameterizedTest
  @ValueSource(longs = {700_000_000, 1_500_000_000})
  void historyPagesGrowAlthoughEachReadIsSlow(long readNs) {
    Map<String, Integer> commandStreamIds = new TreeMap<>(Map.of("a", 0, "b", 1));
    IntStream.range(0, 100).forEach(index -> commandStreamIds.put("silent-" + index, 2));
    fixture.addRevision(TIMING, commandStreamIds);
    fixture.runForSeconds(20);
    fixture.cutTick = getDelivery("gateway-1").getResultTick(GROUP_ID);
    List<Integer> pageSizes = new ArrayList<>();
    fixture.sealer.pageReader =
        (maxBytes, completion) -> {
          pageSizes.add(maxBytes);
          fixture.simulation.schedule(readNs, completion);
        };

    getNode("gateway-0").crash();
    getNode("gateway-0").setStorage(new MemoryStorage());
    getNode("gateway-0").start();
    fixture.runForSeconds(20);

    assertThat(pageSizes).anyMatch(sizeBytes -> sizeBytes >= 4 * pageSizes.getFirst());
  }

  @Test
  void syncsNoResultBeforeItsInputs() {
    fixture.runForSeconds(2);
    fixture.sealer.isDurable = false;
    long durableEndTick = fixture.sealer.endTick;
    fixture.runForSeconds(3);

    assertThat(getDelivery("gateway-0").getResultTick(GROUP_ID))
        .isBetween(FIRST_TICK, durableEndTick - 1);
    long endTick = fixture.sealer.endTick;
    assertThat(fixture.readAbsentLinkTicks(FIRST_TICK, endTick))
        .isEqualTo(getAbsentLinkTicks(endTick));
  }

  @Test
  void answersForTicksBeforeAndAfterTheLifeOfGroup() {
    fixture.runForSeconds(1);
    long removalTick = fixture.addRevision(TIMING, Map.of());
    fixture.runForSeconds(2);

    assertThat(fixture.drainResults())
        .allMatch(
            result -> (result.input() == InputAnswer.REFUSED) == (result.tick() >= removalTick));
    assertThat(fixture.readAbsentLinkTicks(0, removalTick + 1_000_000))
        .isEqualTo(getAbsentLinkTicks(removalTick));
  }

  @Test
  void keepsResultsOfRetiredGroupWhileEveryDiskIsReplacedInTurn() {
    fixture.runForSeconds(1);
    long removalTick = fixture.addRevision(TIMING, Map.of());
    fixture.runForSeconds(3);
    fixture.endGroup(removalTick);

    for (String gateway : GATEWAYS) {
      getNode(gateway).crash();
      getNode(gateway).setStorage(new MemoryStorage());
      getNode(gateway).start();
      fixture.runForSeconds(3);
    }

    assertThat(fixture.readAbsentLinkTicks(0, fixture.sealer.endTick))
        .isEqualTo(getAbsentLinkTicks(removalTick));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void resolvesEveryCycleAfterRandomCrashesAndMessageLoss(long seed) {
    fixture = new DeliveryFixture(seed);
    Random random = new Random(seed);
    fixture
        .simulation
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(100_000, 30_000_000, 0.2, 0.05));
    for (int step = 0; step < 30; step++) {
      SimulatedNode node =
          getNode(random.nextInt(5) == 0 ? "worker" : GATEWAYS.get(random.nextInt(3)));
      if (node.isRunning()) {
        node.crash();
      } else {
        node.start();
      }
      if (step % 5 == 0) {
        fixture.addRevision(TIMING, Map.of("a", random.nextInt(4), "b", random.nextInt(4)));
      }
      fixture.runForSeconds(1);
    }
    fixture.simulation.getNetwork().setConditions(SimulatedNetwork.Conditions.HEALTHY);
    GATEWAYS.forEach(gateway -> getNode(gateway).start());
    getNode("worker").start();

    assertThat(fixture.drainResults()).extracting(CycleResult::status).contains(CycleStatus.LATE);
    long endTick = fixture.sealer.endTick;
    fixture.runForSeconds(10);
    assertThat(GATEWAYS)
        .allMatch(gateway -> getDelivery(gateway).getResultTick(GROUP_ID) >= endTick);
  }

  private void assertOnTimeBesideStalledSubstations(int stalledCount) {
    Map<String, Integer> commandStreamIds = new TreeMap<>(Map.of("a", 0));
    for (int index = 0; index < stalledCount; index++) {
      commandStreamIds.put("stalled-" + index, ScriptedWorker.STALLED_STREAM_ID);
    }
    fixture.fedSubstations.remove("b");
    fixture.addRevision(TIMING, commandStreamIds);

    fixture.runForSeconds(110);

    assertThat(fixture.executedCommands.getLast().tick())
        .isGreaterThanOrEqualTo(fixture.sealer.endTick - 2);
  }

  private static List<Long> getAbsentLinkTicks(long endTick) {
    return LongStream.range(FIRST_TICK, endTick)
        .filter(tick -> tick % ScriptedSealer.ABSENT_LINK_INTERVAL == 0)
        .boxed()
        .toList();
  }

  private SimulatedNode getNode(String name) {
    return fixture.simulation.getNode(name);
  }

  private Delivery getDelivery(String gateway) {
    return requireNonNull(fixture.deliveries.get(gateway));
  }
}

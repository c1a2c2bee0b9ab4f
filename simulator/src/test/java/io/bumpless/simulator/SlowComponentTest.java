package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.Problem;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow components on workers with one core, where each step takes its declared time. */
class SlowComponentTest {
  private static final StepRate SCADA_RATE = new StepRate(40, 7, 30);
  private static final StepRate LONG_RATE = new StepRate(200, 0, 200);
  private static final long LONG_STEP_US = 7_000_000;
  private static final int ADMISSION_CASE_COUNT = 12;

  private Testbed testbed = createTestbed(1, 6);

  @Test
  void shortLatencyPreemptsALongStepOnTheSameWorkers() {
    applyNetwork(
        createSlow("scada", 1, SCADA_RATE, 1_000_000, 0, 1, 2),
        createSlow("agc", 1, new StepRate(8, 3, 2), 10_000, 0, 1, 2));
    runForSeconds(10);

    checkNothingIsLate();
  }

  @Test
  void shortStepsCatchUpWhileALongOneRuns() {
    applyNetwork(
        createSlow("scada", 1, LONG_RATE, LONG_STEP_US, 0, 1, 2),
        createSlow("agc", 1, new StepRate(8, 3, 2), 2_000, 0, 1, 2));
    runUntilRelease(LONG_RATE);
    runForSeconds(1);
    stallNode("worker-0", 1);
    runForSeconds(2);
    stallNode("worker-1", 1);
    runForSeconds(10);

    checkNothingIsLate();
  }

  @Test
  void longStepSurvivesASwapAMoveAndTheLossOfEachReplica() {
    applyNetwork(createSlow("scada", 1, LONG_RATE, LONG_STEP_US, 0, 1, 2));
    runForSeconds(12);
    applyNetwork(createSlow("scada", 2, LONG_RATE, LONG_STEP_US, 0, 1, 2));
    applyNetwork(createSlow("scada", 2, LONG_RATE, LONG_STEP_US, 3, 4, 5));
    for (int index = 3; index < 6; index++) {
      testbed.waitUntilHealthy();
      SimulatedNode worker = testbed.simulation.getNode("worker-" + index);
      worker.crash();
      runForSeconds(2);
      worker.start();
      runForSeconds(2);
    }
    testbed.waitUntilHealthy();
    runForSeconds(20);

    checkNothingIsLate();
  }

  @Test
  void clusterStaysHealthyAndTakesCutsDuringLongSteps() {
    applyNetwork(createSlow("scada", 1, new StepRate(1200, 100, 1200), 45_000_000, 0, 1, 2));
    testbed.waitUntilHealthy();
    long firstTick = testbed.getCurrentTick();
    for (int second = 0; second < 130; second++) {
      runForSeconds(1);
      assertThat(testbed.fetchStatus().problems()).isEmpty();
      assertThat(testbed.isHealthy()).isTrue();
    }

    assertThat(testbed.fetchStatus().regions())
        .allSatisfy(region -> assertThat(region.cutTick()).isGreaterThan(firstTick + 1200));
  }

  @Test
  void changeOfAnotherComponentDoesNotWaitForALongStep() {
    ComponentSpec scada = createSlow("scada", 1, LONG_RATE, LONG_STEP_US, 0, 1, 2);
    applyNetwork(scada);
    runUntilRelease(LONG_RATE);
    runForSeconds(1);
    long submittedTick = testbed.getCurrentTick();
    testbed.operator.applyNetwork(createNetwork(2, scada));

    assertThat(testbed.getCurrentTick() - submittedTick).isLessThan(20);
    runForSeconds(10);
    checkNothingIsLate();
  }

  @Test
  void slowVersionThatFailsInEveryStepIsRolledBack() {
    ComponentSpec running = createSlow("scada", 1, SCADA_RATE, 500_000, 0, 1, 2);
    applyNetwork(running);
    ComponentDefinition throwing =
        running
            .definition()
            .withParams(new TreeMap<>(Map.of("state_bytes", "8192", "fault", "throw")));
    ChangeRequest request =
        new ChangeRequest(
            "throwing",
            createNetwork(1, new ComponentSpec(throwing, 3, running.nodes())),
            null,
            false,
            "",
            new TreeMap<>(),
            false);

    ChangeStatus status = testbed.awaitChange(service -> service.submitChange("operator", request));

    assertThat(status.state()).isEqualTo(ChangeState.ROLLED_BACK);
    assertThat(status.reason()).contains("scada", "injected fault: throw");
  }

  @Test
  void gatewaysThatRestartGetAnOutputAgainBeforeItIsDue() {
    applyNetwork(createSlow("scada", 1, new StepRate(400, 0, 400), 1_000, 0, 1, 2));
    runUntilRelease(new StepRate(400, 0, 400));
    for (String gateway : testbed.getNames(NodeRole.GATEWAY)) {
      runForSeconds(4);
      testbed.simulation.getNode(gateway).crash();
      testbed.simulation.getNode(gateway).start();
    }
    runForSeconds(12);

    checkNothingIsLate();
  }

  @Test
  void outputThatIsNotDueYetSurvivesARestartOfAllNodes() {
    StepRate rate = new StepRate(1200, 100, 1200);
    applyNetwork(createSlow("scada", 1, rate, 1_000, 0, 1, 2));
    runUntilRelease(rate);
    runForSeconds(30);
    restartAllNodes();
    runForSeconds(35);

    assertThat(testbed.checkHistory()).isEmpty();
    assertThat(testbed.log.getCounters().get("slow output due")).isPositive();
  }

  /** The new rate's outputs must not wait behind the ticks that the workers no longer have. */
  @Test
  void outputOfAnOldRateSurvivesAMigrationAMoveAndARestartOfAllNodes() {
    StepRate oldRate = new StepRate(1200, 100, 1199);
    applyNetwork(createSlow("scada", 1, oldRate, 1_000, 0, 1, 2));
    runUntilRelease(oldRate);
    StepRate newRate = new StepRate(1200, 1000, 20);
    applyNetwork(createSlow("scada", 2, newRate, 1_000, 3, 4, 5));
    runForSeconds(25);

    restartAllNodes();
    runForSeconds(40);

    assertThat(testbed.checkHistory()).isEmpty();
    assertThat(testbed.log.getCounters().get("slow output due")).isEqualTo(4);
  }

  /** A silent substation makes the producer's group seal two ticks after the consumer's. */
  @Test
  void producerThatLagsWithinItsLatencyIsAwaitedAtEveryDueTick() {
    Timing timing = new Timing(50, 100_000, 40_000);
    testbed = new Testbed(new Simulation(1), SimulatedCluster.createTopology(3, 3, 3, 0), timing);
    testbed.feed.setDropProbability(0.3);
    Network network = createNetwork(1, createSlow("agc", 1, new StepRate(3, 1, 2), 10, 0, 1, 2));
    List<SubstationSpec> substations = new ArrayList<>(network.substations());
    substations.add(new SubstationSpec("c", "a-relay", "a-group"));
    testbed.operator.applyNetwork(new Network(timing, substations, network.components()));

    runForSeconds(10);

    checkNothingIsLate();
  }

  @Test
  void changesOfTheRateKeepEveryDueOutput() {
    List<StepRate> rates =
        List.of(
            SCADA_RATE,
            new StepRate(100, 3, 100),
            new StepRate(4, 1, 2),
            StepRate.EVERY_TICK,
            new StepRate(2, 0, 1),
            SCADA_RATE);
    for (StepRate rate : rates) {
      applyNetwork(createSlow("scada", 1, rate, 1_000, 0, 1, 2));
      runForSeconds(6);
    }

    checkNothingIsLate();
  }

  /** The new rate has a release for the same due tick, at which its input is absent. */
  @Test
  void outputOfAnOldRateIsSealedIfTheNewRateHasNoneForItsTick() {
    StepRate oldRate = new StepRate(200, 0, 100);
    testbed.feed.setDropProbability(0);
    applyNetwork(createSlow("scada", 1, oldRate, 1_000, 0, 1, 2));
    runUntilRelease(oldRate);
    runForSeconds(1);
    testbed.feed.setDropProbability(1);
    applyNetwork(createSlow("scada", 1, new StepRate(2, 0, 2), 1_000, 0, 1, 2));
    runForSeconds(5);
    testbed.feed.setDropProbability(0);
    runForSeconds(1);

    checkNothingIsLate();
  }

  /** The old and the new rate both have an output for one tick, which a lone gateway starts. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150})
  void gatewayThatLagsBehindAnActivationSealsNoSupersededOutput(int pauseDelayMs) {
    StepRate oldRate = new StepRate(60, 0, 40);
    applyNetwork(createSlow("scada", 1, oldRate, 1_000, 0, 1, 2));
    runUntilRelease(oldRate);
    testbed.simulation.runFor(Duration.ofMillis(900));
    runAtFirstActivation(
        pauseDelayMs,
        () -> Stream.of("gateway-1", "gateway-2").forEach(name -> stallNode(name, 3)));

    applyNetwork(createSlow("scada", 1, new StepRate(2, 0, 2), 1_000, 0, 1, 2));
    runForSeconds(5);

    testbed.checkHistory();
  }

  /** The gateway offers the output after the old latency, and its only running peer has none. */
  @ParameterizedTest
  @ValueSource(ints = {700, 750, 800, 850})
  void gatewayThatKnowsNothingOfANewRateSealsNoOutputEarly(int pauseDelayMs) {
    applyNetwork(createSlow("scada", 1, new StepRate(4, 0, 2), 1_000, 0, 1, 2));
    runForSeconds(2);
    Set<String> blockedSenders = new HashSet<>(testbed.getNames(NodeRole.MANAGER));
    var _ =
        testbed
            .simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, _) ->
                    !receiver.equals("gateway-0") || !blockedSenders.contains(sender));
    runAtFirstActivation(0, () -> blockedSenders.addAll(testbed.getNames(NodeRole.GATEWAY)));
    runAtFirstActivation(pauseDelayMs, () -> stallNode("gateway-1", 3));
    runAtFirstActivation(1500, blockedSenders::clear);

    applyNetwork(createSlow("scada", 1, new StepRate(4, 0, 4), 1_000, 0, 1, 2));
    runForSeconds(5);

    testbed.checkHistory();
  }

  @Test
  void switchToFastWaitsUntilTheRunningStepHasEnded() {
    applyNetwork(createSlow("scada", 1, LONG_RATE, LONG_STEP_US, 0, 1, 2));
    Network fast = createNetwork(1, createSlow("scada", 1, StepRate.EVERY_TICK, 1_000, 0, 1, 2));
    List<SubstationSpec> substations =
        List.of(new SubstationSpec("a", "scada", "a-group"), fast.substations().getLast());
    // The change is prepared between two steps, and committed just before the next.
    runUntilRelease(LONG_RATE);
    testbed.simulation.runFor(Duration.ofMillis(9_850));
    testbed.operator.applyNetwork(new Network(fast.timing(), substations, fast.components()));
    runForSeconds(10);

    checkNothingIsLate();
  }

  /** The fragments of the pending epoch have the slow component together with fast ones. */
  @Test
  void regionsMergeDuringALongStepWithoutAMissedCycle() {
    Network separate = createNetwork(1, createSlow("scada", 1, LONG_RATE, LONG_STEP_US, 0, 1, 2));
    List<SubstationSpec> substations = separate.substations().reversed();
    testbed.operator.applyNetwork(
        new Network(separate.timing(), substations, separate.components()));
    runUntilRelease(LONG_RATE);
    runForSeconds(1);
    List<ComponentSpec> components =
        new ArrayList<>(
            createNetwork(1, createSlow("scada", 1, StepRate.EVERY_TICK, 1_000, 0, 1, 2))
                .components());
    ComponentDefinition tie =
        NetworkGenerator.createProbe("tie", "1", List.of("a", "b"), List.of(), new TreeMap<>());
    components.add(new ComponentSpec(tie, 3, List.of()));

    testbed.operator.applyNetwork(new Network(separate.timing(), substations, components));
    runForSeconds(2);

    assertThat(testbed.checkHistory()).isEmpty();
    testbed.checkDeadlines(_ -> true);
  }

  /** Until the next cut, the plans of the earlier epoch have both in one fragment. */
  @Test
  void formerNeighborIsSwappedDuringTheFirstLongStepWithoutAMissedCycle() {
    applyNetwork(createSlow("scada", 1, StepRate.EVERY_TICK, 1_000, 0, 1, 2));
    StepRate rate = new StepRate(200, (int) ((testbed.getCurrentTick() + 12) % 200), 200);
    ComponentSpec scada = createSlow("scada", 1, rate, LONG_STEP_US, 0, 1, 2);
    applyNetwork(scada);
    assertThat(rate.findReleaseTick(testbed.getCurrentTick()) - testbed.getCurrentTick())
        .isLessThan(12);
    runUntilRelease(rate);

    testbed.operator.applyNetwork(createNetwork(2, scada));
    runForSeconds(10);

    checkNothingIsLate();
  }

  /** Their pending epoch has both in one fragment, and the migration polls the long one. */
  @Test
  void shortStepsContinueDuringALongOneWhileASwitchToFastIsHeld() {
    applyNetwork(
        createSlow("scada", 1, LONG_RATE, LONG_STEP_US, 0, 1, 2),
        createSlow("agc", 1, new StepRate(4, 3, 2), 2_000, 0, 1, 2));
    runUntilRelease(LONG_RATE);
    runForSeconds(8);
    Network fast =
        createNetwork(
            1,
            createSlow("scada", 2, StepRate.EVERY_TICK, 1_000, 0, 1, 2),
            createSlow("agc", 2, StepRate.EVERY_TICK, 1_000, 0, 1, 2));
    ChangeRequest held = new ChangeRequest("held", fast, null, true, "");

    testbed.callLeader(service -> service.submitChange("operator", held));
    runForSeconds(6);

    checkNothingIsLate();
  }

  /** Unlike a committed change, it can then be cancelled, or overtaken by a revert. */
  @Test
  void changeOfARateWaitsForTheRunningStepBeforeItsCommit() {
    applyNetwork(createSlow("scada", 1, LONG_RATE, LONG_STEP_US, 0, 1, 2));
    runUntilRelease(LONG_RATE);
    runForSeconds(1);

    testbed.operator.applyNetwork(
        createNetwork(1, createSlow("scada", 1, SCADA_RATE, 1_000, 0, 1, 2)));

    ChangeStatus change = testbed.operator.getActivations().getLast().status();
    assertThat(change.committedUs() - change.submittedUs()).isGreaterThan(5_000_000);
    assertThat(change.finishedUs() - change.committedUs()).isLessThan(2_500_000);
    runForSeconds(5);
    checkNothingIsLate();
  }

  @Test
  void statusReportsALateOutputUntilTheNextIsOnTime() {
    applyNetwork(createSlow("scada", 1, LONG_RATE, 1_000, 3, 4, 5));
    runUntilRelease(LONG_RATE);
    runForSeconds(9);
    Stream.of("worker-3", "worker-4", "worker-5").forEach(name -> stallNode(name, 12));
    runForSeconds(10);
    assertThat(listLateProducers()).isEmpty();

    runForSeconds(6);
    assertThat(listLateProducers()).containsOnly("scada");

    runForSeconds(8);
    assertThat(listLateProducers()).isEmpty();
    assertThat(testbed.checkHistory()).hasSize(2);
  }

  @Test
  void overrunningComponentCostsOnlyItsOwnOutputs() {
    applyNetwork(createSlow("scada", 1, SCADA_RATE, 1_000_000, 0, 1, 2));
    runForSeconds(5);
    setStepTimeFactor(testbed, 4);
    int maxUnavailableCount = 0;
    for (int second = 0; second < 20; second++) {
      runForSeconds(1);
      for (ClusterStatus.Region region : testbed.fetchStatus().regions()) {
        maxUnavailableCount = Math.max(maxUnavailableCount, region.unavailableCount());
      }
    }

    assertThat(maxUnavailableCount).isOne();

    assertThat(testbed.checkHistory())
        .isNotEmpty()
        .allSatisfy(
            link ->
                assertThat(SCADA_RATE.isReleaseTick(link.tick() - SCADA_RATE.latencyTicks()))
                    .isTrue());
    testbed.checkDeadlines(_ -> true);
  }

  /** The selected state has an output that is due after the resolution, and had no quorum. */
  @Test
  void disputedOutputReachesNoConsumer() {
    StepRate rate = new StepRate(1200, 100, 1200);
    DefectiveArtifact.uploadJar(testbed);
    ComponentSpec probe = createSlow("scada", 1, rate, 1_000, 0, 1, 2);
    long releaseTick = rate.findReleaseTick(testbed.getCurrentTick() + 80);
    ComponentDefinition diverging =
        DefectiveArtifact.createDefinition(
            probe.definition(), 1, DefectiveType.Defect.DIVERGE_IN_OUTPUT, releaseTick);
    applyNetwork(new ComponentSpec(diverging, 3, probe.nodes()));
    runUntilRelease(rate);
    runForSeconds(30);
    assertThat(testbed.selections.hasSelections()).isTrue();

    restartAllNodes();
    runForSeconds(35);

    HistoryChecker checker = new HistoryChecker(testbed);
    checker.allowDisputeDelay(Duration.ofSeconds(30));
    checker.checkHistory(testbed.operator.getActivations());
    assertThat(checker.getLateSlowLinks()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"DIVERGE_IN_OUTPUT", "DIVERGE_IN_STATE"})
  void disputeOverASlowComponentFailsItAndCostsNoCycle(DefectiveType.Defect defect) {
    DefectiveArtifact.uploadJar(testbed);
    ComponentSpec probe = createSlow("scada", 1, SCADA_RATE, 500_000, 0, 1, 2);
    applyNetwork(
        new ComponentSpec(
            DefectiveArtifact.createDefinition(
                probe.definition(), 1, defect, testbed.getCurrentTick() + 300),
            3,
            probe.nodes()));
    testbed.waitUntil(
        () ->
            testbed.fetchStatus().problems().stream()
                .anyMatch(problem -> problem.kind() == Problem.Kind.COMPONENT_FAILED),
        () -> testbed.fetchStatus().problems().toString());
    applyNetwork(
        new ComponentSpec(
            DefectiveArtifact.createDefinition(probe.definition(), 2, DefectiveType.Defect.NONE, 0),
            3,
            probe.nodes()));
    testbed.waitUntilHealthy();
    long repairedTick = testbed.getCurrentTick();
    runForSeconds(6);

    HistoryChecker checker = new HistoryChecker(testbed);
    checker.checkHistory(testbed.operator.getActivations());
    assertThat(checker.getLateSlowLinks())
        .allMatch(link -> link.tick() < repairedTick + SCADA_RATE.latencyTicks());
    testbed.checkDeadlines(_ -> true);
  }

  /** The step times grow together until admission refuses them, and the last ones run. */
  @Test
  void noOutputIsLateAtTheLimitOfAdmission() {
    for (int seed = 0; seed < ADMISSION_CASE_COUNT; seed++) {
      testbed = createTestbed(seed, 3);
      long admittedPercent = 0;
      for (long stepPercent = 64; stepPercent > 0; stepPercent /= 2) {
        Network network = createRandomNetwork(seed, admittedPercent + stepPercent);
        admittedPercent +=
            testbed.callLeader(service -> service.planChange(network)).refusals().isEmpty()
                ? stepPercent
                : 0;
      }
      assertThat(admittedPercent).as("seed %d", seed).isBetween(1L, 100L);
      testbed.operator.applyNetwork(createRandomNetwork(seed, admittedPercent));
      runForSeconds(15);

      checkNothingIsLate();
    }
  }

  private static Network createRandomNetwork(long seed, long latencyPercent) {
    SplittableRandom random = new SplittableRandom(seed);
    ComponentSpec[] components = new ComponentSpec[random.nextInt(2, 6)];
    for (int index = 0; index < components.length; index++) {
      int periodTicks = 4 * random.nextInt(1, 9);
      StepRate rate =
          new StepRate(
              periodTicks,
              random.nextInt(periodTicks),
              random.nextBoolean() ? 4 : random.nextInt(2, periodTicks + 1));
      long wcetUs = NetworkGenerator.TIMING.getStartUs(rate.latencyTicks()) * latencyPercent / 100;
      components[index] = createSlow("slow-" + index, 1, rate, wcetUs, 0, 1, 2);
    }
    return createNetwork(1, components);
  }

  private static Testbed createTestbed(long seed, int workerCount) {
    Testbed created =
        new Testbed(new Simulation(seed), SimulatedCluster.createTopology(3, workerCount, 3, 0));
    setStepTimeFactor(created, 1);
    return created;
  }

  private static void setStepTimeFactor(Testbed target, double factor) {
    target
        .getNames(NodeRole.WORKER)
        .forEach(worker -> target.simulation.getNode(worker).setStepTimeFactor(factor));
  }

  private static ComponentSpec createSlow(
      String name, int version, StepRate rate, long wcetUs, int... workerIndexes) {
    ComponentDefinition definition =
        Probes.createDefinition(
            name,
            Integer.toString(version),
            "a-meter",
            wcetUs,
            Map.of("state_bytes", "8192", "state_format", Integer.toString(version)));
    return new ComponentSpec(
        definition.withRate(rate),
        3,
        IntStream.of(workerIndexes).mapToObj(index -> "worker-" + index).toList());
  }

  /** The relays of two regions hold the outputs of all {@code slowComponents}. */
  private static Network createNetwork(int meterVersion, ComponentSpec... slowComponents) {
    List<ComponentSpec> components = new ArrayList<>(List.of(slowComponents));
    List<String> slowNames = components.stream().map(ComponentSpec::name).toList();
    components.add(Probes.createProbe("a-meter", meterVersion, "a", 0, 1, 2));
    for (String substation : List.of("a", "b")) {
      ComponentDefinition relay =
          new ComponentDefinition(
              substation + "-relay",
              "probe",
              null,
              "1",
              List.of(substation),
              slowNames,
              2_000,
              new TreeMap<>(),
              ComponentDefinition.FailedInputPolicy.FAIL,
              false);
      components.add(new ComponentSpec(relay, 3, List.of("worker-0", "worker-1", "worker-2")));
    }
    return Probes.createNetwork(components.toArray(ComponentSpec[]::new));
  }

  private void applyNetwork(ComponentSpec... slowComponents) {
    testbed.operator.applyNetwork(createNetwork(1, slowComponents));
  }

  private void runForSeconds(int seconds) {
    testbed.simulation.runFor(Duration.ofSeconds(seconds));
  }

  private void runUntilRelease(StepRate rate) {
    long releaseTick = rate.findReleaseTick(testbed.getCurrentTick() + 1);
    testbed.waitUntil(() -> testbed.getCurrentTick() >= releaseTick, () -> "no release");
  }

  private List<String> listLateProducers() {
    return testbed.fetchStatus().problems().stream()
        .filter(problem -> problem.kind() == Problem.Kind.SLOW_OUTPUT_LATE)
        .flatMap(problem -> problem.subjects().stream())
        .toList();
  }

  private void restartAllNodes() {
    for (Topology.Node node : testbed.cluster.getTopology().nodes()) {
      testbed.simulation.getNode(node.name()).crash();
      testbed.simulation.getNode(node.name()).start();
    }
  }

  private void stallNode(String name, int seconds) {
    testbed.simulation.getNode(name).stallProcess(Duration.ofSeconds(seconds).toNanos());
  }

  /** Runs {@code action} when {@code delayMs} have passed since the next request to activate. */
  private void runAtFirstActivation(int delayMs, Runnable action) {
    AtomicBoolean isRequested = new AtomicBoolean();
    var _ =
        testbed
            .simulation
            .getNetwork()
            .addFilter(
                (_, _, message) -> {
                  if (message instanceof GatewayCommand.Activate && !isRequested.getAndSet(true)) {
                    testbed.simulation.schedule(Duration.ofMillis(delayMs).toNanos(), action);
                  }
                  return true;
                });
  }

  private void checkNothingIsLate() {
    assertThat(testbed.checkHistory()).isEmpty();
    assertThat(testbed.log.getCounters().get("slow output due")).isPositive();
    testbed.checkDeadlines(_ -> true);
  }
}

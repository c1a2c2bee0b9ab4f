package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.HeldValue;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SignalSpec;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SignalOffer;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.PlanReport;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.SignalStatus;
import io.bumpless.protocol.api.SignalStatus.State;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value reaches each consumer exactly once, at the tick that its sender is told, or never. */
class SignalTest {
  private static final String SIGNAL = "limit";
  private static final Duration MAX_LATENCY = Duration.ofMillis(200);

  private final FaultFixture fixture = new FaultFixture(1, 3);
  private final Testbed testbed = fixture.testbed;
  private final Simulation simulation = fixture.simulation;
  private final HistoryChecker checker = new HistoryChecker(testbed.feed);

  @BeforeEach
  void applyNetwork() {
    fixture.applyNetwork(createNetwork(1, "a", "b"));
    fixture.runSeconds(1);
  }

  @Test
  void appliesInTimeDuringAFreezeAndBesideAHeldChangeAndDelaysNoCycle() {
    var held = new ChangeRequest("held", createNetwork(2, "a", "b", "c"), null, true, "");
    testbed.waitUntil(
        () ->
            testbed
                    .<ChangeStatus>callLeader(service -> service.submitChange("operator", held))
                    .state()
                == ChangeState.HELD,
        () -> "the change is not held");
    testbed.callLeader(
        service -> service.setSafeguard("root", new SafeguardRequest(Safeguard.FREEZE, true, "")));

    for (int count = 0; count < 20; count++) {
      SignalStatus status = sendValue(MAX_LATENCY);
      assertThat(status.state()).isEqualTo(State.APPLIED);
      assertThat(status.ticksByGroup())
          .isEqualTo(Map.of("a-group", status.originTick(), "b-group", status.originTick()));
      simulation.runFor(Duration.ofMillis(7L * count));
    }

    checkHistory();
    testbed.checkDeadlines(_ -> true);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000_000L, 3_600_000_000L})
  void appliesInTimeWhateverTheManagersClocksSay(long offsetUs) {
    testbed
        .getNames(NodeRole.MANAGER)
        .forEach(name -> simulation.getNode(name).setClockOffsetUs(offsetUs));
    assertThat(sendValue(MAX_LATENCY).state()).isEqualTo(State.APPLIED);
    checkHistory();
  }

  @Test
  void consumersHoldTheValueThroughAChangeARevertAndAPowerLoss() {
    long tick = sendValue(MAX_LATENCY).originTick();
    fixture.applyNetwork(createNetwork(2, "a", "b"));
    fixture.revertLastChange();
    fixture.waitForCutAfter(tick);
    fixture.restartAllNodes();
    fixture.runSeconds(10);
    checkHistory();
  }

  @Test
  void aNewConsumerHasTheCurrentValueAtItsActivationTick() {
    SignalStatus sent = sendValue(MAX_LATENCY);
    fixture.applyNetwork(createNetwork(2, "a", "b"));
    fixture.applyNetwork(createNetwork(2, "a", "b", "c"));
    long activationTick = fixture.activations.getLast().status().activationTick();
    List<HeldValue> firstValues = new ArrayList<>();
    checker.addCheck(
        (tick, reference) -> {
          if (tick == activationTick) {
            reference.forEachRun(
                run -> firstValues.addAll(run.getState("c-relay").getHeldValues().values()));
          }
        });
    checkHistory();

    assertThat(firstValues).extracting(HeldValue::originTick).containsExactly(sent.originTick());
    assertThat(testbed.drainSignals()).containsExactly(sent);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90, 120})
  void aResetConsumerKeepsTheNewestOfFrequentValuesAndDelaysNoCycle(int phaseMs) {
    upgradeRelay();
    for (int count = 0; count < 20; count++) {
      simulation.schedule(
          Duration.ofMillis(phaseMs + 150L * count).toNanos(),
          () -> testbed.dispatcher.sendValue(SIGNAL));
    }
    fixture.runSeconds(1);
    resetRelay();
    fixture.runSeconds(3);

    checkHistory();
    testbed.checkDeadlines(_ -> true);
  }

  @Test
  void aResetWaitsForTheAnswerToAValueThatIsSealedAlready() {
    sendValue(MAX_LATENCY);
    upgradeRelay();
    Runnable heal = dropMessages(message -> message instanceof GatewayReport.SignalOutcome);
    testbed.dispatcher.sendValue(SIGNAL);
    simulation.schedule(Duration.ofSeconds(3).toNanos(), heal);
    fixture.runSeconds(1);
    resetRelay();

    checkHistory();
  }

  @Test
  void aValueThatIsSentDuringAnActivationIsAppliedAfterItAndBlocksNoOtherRegion() {
    sendValue(MAX_LATENCY);
    upgradeRelay();
    Runnable heal = dropMessages(message -> message instanceof GatewayCommand.Activate);
    simulation.schedule(
        Duration.ofSeconds(2).toNanos(), () -> testbed.dispatcher.sendValue(SIGNAL));
    simulation.schedule(Duration.ofSeconds(3).toNanos(), heal);
    long activationTick = resetRelay();
    checkHistory();

    SignalStatus status = testbed.dispatcher.drainValues().getLast();
    assertThat(status.state()).isEqualTo(State.APPLIED);
    assertThat(status.ticksByGroup().get("a-group")).isGreaterThan(activationTick);
    assertThat(status.ticksByGroup().get("b-group")).isLessThan(activationTick);
  }

  @Test
  void aResetConsumerHasTheValueAndDelaysNoCycleIfTheManagersFailAtItsActivation() {
    sendValue(MAX_LATENCY);
    upgradeRelay();
    AtomicBoolean hasFailed = new AtomicBoolean();
    dropMessages(
        message -> {
          if (message instanceof GatewayCommand.Activate && !hasFailed.getAndSet(true)) {
            simulation.schedule(5_000_000, () -> fixture.crashNodes(NodeRole.MANAGER));
            simulation.schedule(2_000_000_000, () -> fixture.startNodes(NodeRole.MANAGER));
          }
          return false;
        });
    resetRelay();

    assertThat(hasFailed).isTrue();
    checkHistory();
    testbed.checkDeadlines(_ -> true);
  }

  @Test
  void anActivationWaitsForNoWorkerWhoseAssignmentLacksInitialValues() {
    fixture.applyNetwork(createPinnedNetwork(createRelay("a", 1), createRelay("b", 1, SIGNAL)));
    sendValue(MAX_LATENCY);
    fixture.applyNetwork(
        createPinnedNetwork(createRelay("a", 2, SIGNAL), createRelay("b", 2, SIGNAL)));

    checkHistory();
  }

  @Test
  void aWorkerThatLacksTheInitialValuesDoesNotStep() {
    sendValue(MAX_LATENCY);
    upgradeRelay();
    List<String> workers = testbed.getNames(NodeRole.WORKER);
    List<String> managers = testbed.getNames(NodeRole.MANAGER);
    var held = new ChangeRequest("held", createNetwork(1, "a", "b", "c"), null, true, "");
    Function<OperatorService, CompletableFuture<? extends ChangeStatus>> submission =
        service -> service.submitChange("operator", held);
    testbed.waitUntil(
        () -> testbed.callLeader(submission).state() == ChangeState.HELD,
        () -> "the change is not held");
    Runnable heal =
        simulation
            .getNetwork()
            .addFilter((from, to, _) -> !managers.contains(from) || !workers.contains(to));
    testbed.callLeader(service -> service.commitChange("operator", held.id()));
    fixture.addActivation(createNetwork(1, "a", "b", "c"), testbed.awaitChange(submission));
    fixture.runSeconds(1);
    heal.run();
    fixture.runSeconds(3);

    checkHistory();
  }

  @Test
  void refusesToGiveAHeldNameAnotherMeaning() {
    Network running = createNetwork(1, "a", "b");
    List<ComponentSpec> withProducer = new ArrayList<>(running.components());
    withProducer.add(Probes.createProbe(SIGNAL, 1, "a"));
    var event = new SignalSpec(SIGNAL, SignalSpec.Type.EVENT);

    assertThat(listRefusals(new Network(running.timing(), running.substations(), withProducer)))
        .contains("signal limit: a-relay would keep its held value, although the name passes");
    assertThat(
            listRefusals(
                new Network(
                    running.timing(), running.substations(), running.components(), List.of(event))))
        .contains("although the type or length changes");
  }

  @Test
  void appliesOnceWheneverThePowerFails() {
    for (int delayMs = 0; delayMs < 100; delayMs += 9) {
      testbed.dispatcher.sendValue(SIGNAL);
      simulation.runFor(Duration.ofMillis(delayMs));
      fixture.restartAllNodes();
      testbed.dispatcher.drainValues();
      testbed.waitUntilHealthy();
    }
    assertThat(testbed.dispatcher.drainValues())
        .anyMatch(status -> status.state() == State.APPLIED);
    checkHistory();
  }

  @Test
  void offersAMissedValueAgainButNeitherAfterItsTimeoutNorAfterANewerOne() {
    Runnable heal = dropMessages(message -> message instanceof GatewayCommand.OfferSignal);
    String superseded = testbed.dispatcher.sendValue(SIGNAL);
    fixture.runSeconds(1);
    String retried = testbed.dispatcher.sendValue(SIGNAL);
    fixture.runSeconds(1);
    heal.run();
    fixture.runSeconds(1);
    heal = dropMessages(message -> message instanceof GatewayCommand.OfferSignal);
    String expired = testbed.dispatcher.sendValue(SIGNAL);
    fixture.runSeconds(6);
    heal.run();
    testbed.dispatcher.drainValues();

    assertThat(Stream.of(superseded, retried, expired).map(id -> getStatus(id).state()))
        .containsExactly(State.NOT_APPLIED, State.APPLIED, State.NOT_APPLIED);
    assertThat(getStatus(retried).ticksByGroup().values())
        .allMatch(tick -> tick > getStatus(retried).originTick());
    checkHistory();
  }

  @Test
  void aGroupThatMissesTheValueUntilItsConsumerIsRewiredHasMissedIt() {
    Runnable heal = dropMessages(message -> message instanceof GatewayCommand.OfferSignal);
    String id = testbed.dispatcher.sendValue(SIGNAL);
    fixture.applyNetwork(
        createNetwork(1, "a", "b")
            .withComponents(List.of(createRelay("a", 1), createRelay("b", 1, SIGNAL))));
    heal.run();
    checkHistory();

    assertThat(getStatus(id).missedGroups()).contains("a-group");
  }

  @Test
  void noCutDiscardsTheRecordOfAnUnansweredOffer() {
    Runnable heal = dropMessages(message -> message instanceof GatewayReport.SignalOutcome);
    String id = testbed.dispatcher.sendValue(SIGNAL);
    fixture.runSeconds(15);
    heal.run();
    testbed.dispatcher.drainValues();

    assertThat(getStatus(id).state()).isEqualTo(State.APPLIED);
    fixture.waitForCutAfter(getStatus(id).originTick());
    checkHistory();
  }

  @Test
  void aSilentGroupBlocksNoOtherGroup() {
    Set<Integer> groupIds = new HashSet<>();
    Runnable heal =
        dropMessages(
            message -> {
              if (!(message instanceof GatewayReport.SignalOutcome(SignalOffer offer, _))) {
                return false;
              }
              if (groupIds.isEmpty()) {
                groupIds.add(offer.groupId());
              }
              return groupIds.contains(offer.groupId());
            });
    for (int count = 0; count < 40; count++) {
      testbed.dispatcher.sendValue(SIGNAL);
      simulation.runFor(Duration.ofMillis(100));
    }
    SignalStatus status = sendValue(MAX_LATENCY);
    heal.run();

    assertThat(status.state()).isEqualTo(State.PARTLY_APPLIED);
    assertThat(status.missedGroups()).hasSize(1);
    checkHistory();
  }

  private void upgradeRelay() {
    fixture.applyNetwork(
        createNetwork(1, "a", "b")
            .withComponents(List.of(createRelay("a", 2, SIGNAL), createRelay("b", 1, SIGNAL))));
  }

  /** Reverts {@link #upgradeRelay} with a reset of the state, and returns the activation tick. */
  private long resetRelay() {
    var request = new RevertRequest("reset", fixture.activations.getLast().status().id(), true, "");
    ChangeStatus status = testbed.awaitChange(service -> service.revertChange("operator", request));
    fixture.addActivation(createNetwork(1, "a", "b"), status);
    checker.expectReset("a-relay", status.activationTick());
    return status.activationTick();
  }

  private String listRefusals(Network network) {
    return testbed
        .<PlanReport>callLeader(service -> service.planChange(network))
        .refusals()
        .toString();
  }

  private SignalStatus sendValue(Duration timeout) {
    String id = testbed.dispatcher.sendValue(SIGNAL);
    assertThat(simulation.runUntil(() -> testbed.dispatcher.findStatus(id) != null, timeout))
        .isTrue();
    return getStatus(id);
  }

  private SignalStatus getStatus(String id) {
    return requireNonNull(testbed.dispatcher.findStatus(id));
  }

  private Runnable dropMessages(Predicate<Message> isDropped) {
    return simulation.getNetwork().addFilter((_, _, message) -> !isDropped.test(message));
  }

  private void checkHistory() {
    fixture.runSeconds(1);
    testbed.addSignalsTo(checker);
    fixture.runSeconds(1);
    checker.checkHistory(fixture.activations);
  }

  /** One region for each of {@code substations} reads the signal. */
  private static Network createNetwork(int version, String... substations) {
    Network network =
        Probes.createNetwork(
            Stream.of(substations)
                .map(name -> createRelay(name, version, SIGNAL))
                .toArray(ComponentSpec[]::new));
    return new Network(
        network.timing(),
        network.substations(),
        network.components(),
        List.of(new SignalSpec(SIGNAL, SignalSpec.Type.NUMBER)));
  }

  /** Each of {@code relays} has one replica, on a worker of its own. */
  private static Network createPinnedNetwork(ComponentSpec... relays) {
    return createNetwork(1, "a", "b")
        .withComponents(
            IntStream.range(0, relays.length)
                .mapToObj(
                    index ->
                        new ComponentSpec(
                            relays[index].definition(), 1, List.of("worker-" + index)))
                .toList());
  }

  private static ComponentSpec createRelay(String substation, int version, String... signals) {
    return new ComponentSpec(
        new ComponentDefinition(
            substation + "-relay",
            "probe",
            null,
            Integer.toString(version),
            List.of(substation),
            List.of(signals),
            200,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false),
        3,
        List.of());
  }
}

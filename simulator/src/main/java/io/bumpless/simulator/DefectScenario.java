package io.bumpless.simulator;

import static io.bumpless.simulator.NetworkGenerator.TIMING;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.simulator.DefectiveType.Defect;
import io.bumpless.simulator.SimulatedOperator.Activation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A version in one of two regions shows a defect after its activation, in half of the runs beside a
 * fault of one node. The remedy, by an operator or by the managers, must work whatever state the
 * region is in.
 */
final class DefectScenario {
  private static final String REGION = "r0";
  private static final long DEFECT_DELAY_TICKS = 60;
  private static final long AUTO_REVERT_MS = 60_000;
  private static final int MAX_REMEDY_DELAY_MS = 6000;

  /** A remedy that starts within this time can activate before the dispute is resolved. */
  private static final int DISPUTE_DURATION_MS = 200;

  private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);

  /** Each step of these has a command downstream that shows whether it failed. */
  private static final List<String> CANDIDATES =
      List.of("r0-s0-filter0", "r0-s1-filter2", "r0-estimator");

  private enum Remedy {
    REVERT,
    RESET,
    REPLACE,
    REMOVE,
    AUTOMATIC_REVERT
  }

  private final Testbed testbed;
  private final Disturbance disturbance;
  private final RandomGenerator random;
  private final RandomFaultInjector faults;
  private final HistoryChecker checker;
  private final Network probes;
  private final String component;
  private final Defect defect;
  private final Remedy remedy;
  private int changeCount;

  DefectScenario(Testbed testbed, Disturbance disturbance) {
    this.testbed = testbed;
    this.disturbance = disturbance;
    random = testbed.simulation.splitRandom();
    faults = new RandomFaultInjector(testbed.simulation, testbed.cluster, testbed.log);
    checker = new HistoryChecker(testbed);
    probes =
        new RegionalNetwork(2, 2, 0)
            .createNetwork(
                new RandomPlacement(random, testbed.getNames(NodeRole.WORKER), 3)::placeComponent);
    component = CANDIDATES.get(random.nextInt(CANDIDATES.size()));
    defect = Defect.values()[random.nextInt(1, Defect.values().length)];
    remedy = Remedy.values()[random.nextInt(Remedy.values().length)];
  }

  void run() {
    DefectiveArtifact.uploadJar(testbed);
    Activation initial = applyNetwork(createNetwork(1, Defect.NONE, 0));
    testbed.feed.setSubstations(probes.substations().stream().map(SubstationSpec::name).toList());
    testbed.simulation.runFor(Duration.ofMillis(random.nextInt(4000)));
    faults.copyDisks();
    long defectTick = testbed.getCurrentTick() + DEFECT_DELAY_TICKS;
    ChangeStatus upgrade = applyNetwork(createNetwork(2, defect, defectTick)).status();
    testbed.waitUntil(() -> testbed.getCurrentTick() >= defectTick, () -> "time has stopped");
    Runnable stopDisturbance =
        disturbance.startOn(testbed.simulation, testbed.cluster.getTopology());
    runWithDefect();
    Activation repair = applyRemedy(initial.network(), upgrade);
    stopDisturbance.run();
    testbed.waitUntil(() -> faults.isHealedFor(Duration.ZERO), () -> "a fault has not ended");
    testbed.simulation.runFor(RECOVERY_TIME);
    long recoveredTick = testbed.getCurrentTick();
    testbed.simulation.runFor(Duration.ofSeconds(1));
    testbed.waitUntilHealthy();

    // A crashing step must look like one that throws.
    Defect visibleDefect = defect == Defect.CRASH ? Defect.THROW : defect;
    checker.checkHistory(
        List.of(
            initial, new Activation(createNetwork(2, visibleDefect, defectTick), upgrade), repair));
    testbed.checkDeadlines(
        result ->
            (disturbance.equals(Disturbance.NONE)
                    && (!result.substation().startsWith(REGION) || defect == Defect.THROW))
                || result.tick() >= recoveredTick);
    testbed.log.incrementCounter("defect " + defect + " ended by " + remedy);
  }

  private void runWithDefect() {
    testbed.log.addEvent(defect + " of " + component + " starts");
    int remedyDelayMs =
        random.nextInt(1, random.nextBoolean() ? DISPUTE_DURATION_MS : MAX_REMEDY_DELAY_MS);
    if (random.nextBoolean()) {
      testbed.simulation.schedule(1_000_000L * random.nextInt(remedyDelayMs), this::injectFault);
    }
    testbed.simulation.runFor(Duration.ofMillis(remedyDelayMs));
    // A replacement before the next snapshots passes the differing states on to a correct version.
    if (defect == Defect.DIVERGE_IN_STATE && remedyDelayMs % 2 == 0) {
      testbed.waitUntil(
          () -> findFirstFailedTick().isPresent(), () -> "nothing detects that the states differ");
    }
  }

  private void injectFault() {
    checker.allowDisputeDelay(Duration.ofNanos(RandomFaultInjector.MAX_LONG_DURATION_NS));
    faults.injectFault(faults.chooseNode().name(), faults.chooseFault(Fault.ALL));
  }

  private Activation applyRemedy(Network initial, ChangeStatus upgrade) {
    testbed.log.addEvent(remedy + " of " + component + " starts");
    return switch (remedy) {
      case REPLACE -> {
        Network replaced = createNetwork(3, Defect.NONE, 0);
        yield applyNetwork(random.nextBoolean() ? addDelayedReader(replaced) : replaced);
      }
      case REMOVE -> applyNetwork(createNetworkWithoutComponent());
      case REVERT, RESET -> new Activation(initial, revertChange(upgrade));
      case AUTOMATIC_REVERT -> new Activation(initial, awaitAutomaticRevert(upgrade));
    };
  }

  private ChangeStatus revertChange(ChangeStatus upgrade) {
    RevertRequest request = new RevertRequest("revert", upgrade.id(), remedy == Remedy.RESET, "");
    ChangeStatus revert = testbed.awaitChange(service -> service.revertChange("operator", request));
    checkApplied(revert);
    if (request.resetState()) {
      checker.expectReset(component, revert.activationTick());
    }
    return revert;
  }

  private ChangeStatus awaitAutomaticRevert(ChangeStatus upgrade) {
    Supplier<List<ChangeStatus>> listReverts =
        () -> testbed.callLeader(service -> service.listChanges(upgrade.sequence(), 10));
    testbed.waitUntil(
        () -> listReverts.get().stream().anyMatch(revert -> revert.state() == ChangeState.APPLIED),
        () -> "no automatic revert is applied: " + listReverts.get());
    String revertId = listReverts.get().getLast().id();
    return checkApplied(testbed.awaitChange(service -> service.awaitChange(revertId, null, 0)));
  }

  private Activation applyNetwork(Network network) {
    ChangeRequest request =
        new ChangeRequest("change-" + changeCount++, network, null, false, "")
            .withAutoRevertMs(remedy == Remedy.AUTOMATIC_REVERT ? AUTO_REVERT_MS : 0);
    return new Activation(
        network,
        checkApplied(testbed.awaitChange(service -> service.submitChange("operator", request))));
  }

  private ChangeStatus checkApplied(ChangeStatus status) {
    if (status.state() != ChangeState.APPLIED) {
      throw new AssertionError(status.id() + " is " + status.state() + ": " + status.reason());
    }
    testbed.log.incrementCounter("change " + status.state());
    return status;
  }

  private OptionalLong findFirstFailedTick() {
    return testbed.feed.getResults().values().stream()
        .filter(CycleResult::hasFailed)
        .mapToLong(CycleResult::tick)
        .min();
  }

  private Network createNetwork(int version, Defect versionDefect, long defectTick) {
    return new Network(
        TIMING,
        probes.substations(),
        probes.components().stream()
            .map(
                spec ->
                    !spec.name().equals(component)
                        ? spec
                        : new ComponentSpec(
                            DefectiveArtifact.createDefinition(
                                spec.definition(), version, versionDefect, defectTick),
                            spec.replicas(),
                            spec.nodes()))
            .toList());
  }

  /** Lets the other region read the component, through a new one and a delayed input. */
  private Network addDelayedReader(Network network) {
    List<ComponentSpec> specs = new ArrayList<>();
    for (ComponentSpec spec : network.components()) {
      ComponentDefinition probe = spec.definition();
      if (spec.name().equals("r1-estimator")) {
        specs.add(rewireComponent(spec, spec.name(), probe.inputs(), List.of("r0-summary")));
        specs.add(rewireComponent(spec, "r0-summary", List.of(component), List.of()));
      } else {
        specs.add(spec);
      }
    }
    return new Network(TIMING, network.substations(), specs);
  }

  private static ComponentSpec rewireComponent(
      ComponentSpec spec, String name, List<String> inputs, List<String> delayedInputs) {
    ComponentDefinition old = spec.definition();
    return new ComponentSpec(
        new ComponentDefinition(
            name,
            old.type(),
            old.artifactSha256(),
            old.version(),
            inputs,
            delayedInputs,
            old.wcetUs(),
            old.params(),
            old.onFailedInput(),
            old.stepWhenAbsent()),
        spec.replicas(),
        spec.nodes());
  }

  private Network createNetworkWithoutComponent() {
    return new Network(
        TIMING,
        probes.substations(),
        probes.components().stream()
            .filter(spec -> !spec.name().equals(component))
            .map(this::bypassComponent)
            .toList());
  }

  /** Returns {@code consumer} with a substation of the region in place of the removed component. */
  private ComponentSpec bypassComponent(ComponentSpec consumer) {
    String substation = probes.substations().getFirst().name();
    return rewireComponent(
        consumer,
        consumer.name(),
        consumer.definition().inputs().stream()
            .map(input -> input.equals(component) ? substation : input)
            .toList(),
        consumer.definition().delayedInputs().stream()
            .filter(input -> !input.equals(component))
            .toList());
  }
}

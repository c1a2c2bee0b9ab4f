package io.bumpless.simulator;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.SubstationReply.AbsentLink;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Random changes of a random network, under faults. Then the faults end, the cluster must make
 * progress again, and the whole history is checked.
 */
final class FaultScenario {
  private static final Duration ROUND = Duration.ofMillis(230);
  private static final Duration ACTIVATION_TIME = Duration.ofMillis(250);
  private static final int ROUND_COUNT = 130;
  private static final int MEAN_DRAIN_INTERVAL_ROUNDS = 50;
  private static final int MEAN_SIGNAL_INTERVAL_ROUNDS = 3;
  private static final List<String> SUBSCRIBED_COMPONENTS = List.of("c0", "c4");
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);
  private static final Duration FINAL_LOAD = Duration.ofSeconds(1);

  /** Until then, a manager may still have a node's report from before its fault. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(1);

  private final Testbed testbed;
  private final Disturbance disturbance;
  private final SimulatedOperator operator;
  private final RandomGenerator random;
  private final NetworkGenerator generator;

  /** In every third seed, the network is one connected grid, and changes are streams of edits. */
  private final @Nullable GridEditor grid;

  private final RandomFaultInjector faults;
  private final SavedStateMonitor savedStates = new SavedStateMonitor();
  private final SimulatedSubscriber subscriber;
  private Set<String> componentNames = Set.of();

  FaultScenario(Testbed testbed, Disturbance disturbance, int minReplicas) {
    this.testbed = testbed;
    this.disturbance = disturbance;
    operator = testbed.operator;
    random = testbed.simulation.splitRandom();
    generator =
        new NetworkGenerator(
            testbed.simulation.splitRandom(), testbed.getNames(NodeRole.WORKER), minReplicas);
    grid =
        testbed.simulation.getSeed() % 3 == 0
            ? new GridEditor(
                testbed.simulation.splitRandom(), testbed.getNames(NodeRole.WORKER), minReplicas)
            : null;
    faults = new RandomFaultInjector(testbed.simulation, testbed.cluster, testbed.log);
    testbed.simulation.getNetwork().addFilter(savedStates);
    subscriber =
        new SimulatedSubscriber(testbed, "historian", SUBSCRIBED_COMPONENTS, Duration.ZERO);
  }

  void runWithoutFaults() {
    runRounds(() -> {});
    checkRecovery(Long.MAX_VALUE);
  }

  void runSingleFaults() {
    runRounds(() -> injectFaultIfSafe(Fault.ALL));
    checkRecovery(Long.MAX_VALUE);
  }

  void runDiskLosses() {
    runRounds(() -> injectFaultIfSafe(Fault.DISK_LOSSES));
    long outageTick = testbed.getCurrentTick();
    faults.crashAllNodes();
    Timing timing = testbed.feed.getTiming();
    checkRecovery(outageTick - timing.countTicks(timing.deadlineUs()));
  }

  void runWrongMemory(boolean hasOtherFaults) {
    List<String> workers = testbed.getNames(NodeRole.WORKER);
    MemoryFaults memory = new MemoryFaults(testbed, workers.get(random.nextInt(workers.size())));
    int meanIntervalRounds = random.nextInt(1, 20);
    runRounds(
        () -> {
          if (!operator.isIdle() || random.nextInt(meanIntervalRounds) == 0) {
            memory.flipRandomBit();
          }
          if (hasOtherFaults) {
            injectFaultIfSafe(Fault.ALL);
          }
        });
    checkRecovery(hasOtherFaults ? 0 : Long.MAX_VALUE);
  }

  void runMultipleFaults() {
    // Saved data is on two disks, so the promises cover one unannounced loss for each role.
    Set<NodeRole> rolesWithLostDisk = EnumSet.noneOf(NodeRole.class);
    Runnable endInterruptions = interruptActivations();
    runRounds(
        () -> {
          if (hasNewRemoval() && random.nextBoolean()) {
            testbed.log.incrementCounter("fault RESTART_AFTER_REMOVAL");
            testbed
                .getNames(NodeRole.WORKER)
                .forEach(worker -> faults.injectFault(worker, Fault.CRASH));
          } else if (random.nextInt(6) == 0) {
            Topology.Node node = faults.chooseNode();
            Fault fault = faults.chooseFault(Fault.ALL);
            boolean isCovered =
                !Fault.DISK_LOSSES.contains(fault) || rolesWithLostDisk.add(node.role());
            faults.injectFault(node.name(), isCovered ? fault : Fault.CRASH);
          } else if (random.nextInt(300) == 0) {
            faults.crashAllNodes();
          }
        });
    endInterruptions.run();
    checkRecovery(0);
  }

  /** Stops all gateways during one in three activations. Returns the action that ends this. */
  private Runnable interruptActivations() {
    Set<Long> epochs = new HashSet<>();
    Runnable removeFilter =
        testbed
            .simulation
            .getNetwork()
            .addFilter(
                (_, _, message) -> {
                  if (message instanceof GatewayCommand.Activate activate
                      && epochs.add(activate.epoch())
                      && random.nextInt(3) == 0) {
                    Fault fault = faults.chooseFault(List.of(Fault.CRASH, Fault.PAUSE));
                    testbed.simulation.schedule(
                        random.nextLong(ACTIVATION_TIME.toNanos()),
                        () ->
                            testbed
                                .getNames(NodeRole.GATEWAY)
                                .forEach(name -> faults.injectFault(name, fault)));
                  }
                  return true;
                });
    return () -> {
      removeFilter.run();
      testbed.simulation.runFor(ACTIVATION_TIME);
    };
  }

  /** Returns true if a change has removed a component since the previous call. */
  private boolean hasNewRemoval() {
    Set<String> previousNames = componentNames;
    componentNames =
        operator.getActivations().getLast().network().components().stream()
            .map(ComponentSpec::name)
            .collect(Collectors.toSet());
    return !componentNames.containsAll(previousNames);
  }

  private void runRounds(Runnable injectFaults) {
    applyValidChange();
    Runnable stopDisturbance =
        disturbance.startOn(testbed.simulation, testbed.cluster.getTopology());
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (round == 0 || random.nextInt(50) == 0) {
        faults.copyDisks();
      }
      if (operator.isIdle() && random.nextInt(10) == 0) {
        submitBatch();
      }
      if (random.nextInt(MEAN_DRAIN_INTERVAL_ROUNDS) == 0) {
        drainNextGateway();
      }
      if (random.nextInt(MEAN_SIGNAL_INTERVAL_ROUNDS) == 0) {
        testbed.dispatcher.sendValue(generator.chooseSignalName());
      }
      testbed.simulation.runFor(ROUND);
      injectFaults.run();
    }
    stopDisturbance.run();
  }

  /** Drains one gateway and no other, if a manager gets the request. Its groups change members. */
  private void drainNextGateway() {
    List<String> gateways = testbed.getNames(NodeRole.GATEWAY);
    String drained = gateways.get(random.nextInt(gateways.size()));
    testbed.log.addEvent("Draining " + drained);
    testbed.cluster.callManagers(
        service -> {
          for (String gateway : gateways) {
            var _ = service.setDrained("operator", gateway, gateway.equals(drained));
          }
        });
  }

  private void injectFaultIfSafe(List<Fault> candidates) {
    String node = faults.chooseNode().name();
    if (faults.isHealedFor(REPORT_DELAY) && testbed.isSafeToStop(node)) {
      faults.injectFault(node, faults.chooseFault(candidates));
    }
  }

  /**
   * Cycles may be missed only until the end of the recovery time: any from {@code firstFaultyTick}
   * on, and before that as many as the disturbance permits.
   */
  private void checkRecovery(long firstFaultyTick) {
    testbed.waitUntil(() -> faults.isHealedFor(Duration.ZERO), () -> "a fault has not ended");
    testbed.simulation.runFor(RECOVERY_TIME);
    long recoveredTick = testbed.getCurrentTick();
    testbed.waitUntil(operator::isIdle, operator::describeChange);
    applyValidChange();
    testbed.simulation.runFor(FINAL_LOAD);
    testbed.waitUntilHealthy();
    testbed.waitUntil(
        () -> savedStates.listMissingCopies().isEmpty(),
        () -> savedStates.listMissingCopies().toString());
    List<AbsentLink> lateLinks = testbed.checkHistory(subscriber.createCheck());
    testbed.checkDeadlines(result -> result.tick() >= recoveredTick);
    long firstExemptTick = disturbance.mayCostCycles() ? 0 : firstFaultyTick;
    List<AbsentLink> violations =
        lateLinks.stream()
            .filter(link -> link.tick() < firstExemptTick || link.tick() >= recoveredTick)
            .toList();
    if (!violations.isEmpty()) {
      throw new AssertionError("P2: slow outputs were late: " + violations);
    }
    if (firstFaultyTick > 0) {
      testbed.checkMissedShare(
          result -> result.tick() < Math.min(firstFaultyTick, recoveredTick),
          disturbance.getMaxMissedPercent());
    }
  }

  private void submitBatch() {
    if (grid == null) {
      operator.submitChange(generator, true);
    } else {
      operator.submitEdits(grid);
    }
  }

  private void applyValidChange() {
    List<SimulatedOperator.Activation> activations = operator.getActivations();
    if (grid == null) {
      operator.submitChange(generator, false);
    } else {
      operator.submitNetwork(
          activations.isEmpty()
              ? grid.createGrid(testbed.feed.getTiming())
              : grid.upgradeMany(activations.getLast().network()),
          false);
    }
    operator.awaitActivation();
  }
}

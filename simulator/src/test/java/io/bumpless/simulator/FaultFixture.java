package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.ManagerSettings;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Topology;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.simulator.SimulatedOperator.Activation;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** A testbed with faults that a test times exactly. */
final class FaultFixture {
  final Simulation simulation;
  final Testbed testbed;

  /** The changes of {@link #applyNetwork} and {@link #revertLastChange}. */
  final List<Activation> activations = new ArrayList<>();

  FaultFixture(long seed, int workerCount) {
    this(
        seed,
        SimulatedCluster.createTopology(3, workerCount, 3, 0),
        SimulatedCluster.MANAGER_SETTINGS);
  }

  FaultFixture(long seed, Topology topology, ManagerSettings managerSettings) {
    this(new Simulation(seed), topology, managerSettings);
  }

  FaultFixture(Simulation simulation, Topology topology, ManagerSettings managerSettings) {
    this.simulation = simulation;
    testbed = new Testbed(simulation, topology, managerSettings);
  }

  void runSeconds(int secondCount) {
    simulation.runFor(Duration.ofSeconds(secondCount));
  }

  /**
   * Unlike the testbed's operator, it allows an unproven change and requests no automatic revert.
   */
  void applyNetwork(Network network) {
    ChangeRequest request =
        new ChangeRequest(
            "change-" + activations.size(),
            network,
            null,
            false,
            "",
            new TreeMap<>(),
            false,
            null,
            true,
            0);
    addActivation(
        network, testbed.awaitChange(service -> service.submitChange("operator", request)));
  }

  void revertLastChange() {
    revertLastChange(false);
  }

  void revertLastChange(boolean resetsState) {
    String revertedId = activations.getLast().status().id();
    RevertRequest request = new RevertRequest("revert-" + revertedId, revertedId, resetsState, "");
    addActivation(
        activations.get(activations.size() - 2).network(),
        testbed.awaitChange(service -> service.revertChange("operator", request)));
  }

  void crashNodes(NodeRole role) {
    testbed.getNames(role).forEach(name -> simulation.getNode(name).crash());
  }

  void startNodes(NodeRole role) {
    testbed.getNames(role).forEach(name -> simulation.getNode(name).start());
  }

  void restartNodes(List<String> names) {
    for (String name : names) {
      simulation.getNode(name).crash();
      simulation.getNode(name).start();
    }
  }

  void restartAllNodes() {
    for (NodeRole role : NodeRole.values()) {
      restartNodes(testbed.getNames(role));
    }
  }

  /** Unlike {@link #restartNodes}, it keeps the unsynced writes. */
  void restartProcesses(List<String> names) {
    for (String name : names) {
      simulation.getNode(name).killProcess();
      simulation.getNode(name).start();
    }
  }

  void replaceDisk(String name) {
    SimulatedNode node = simulation.getNode(name);
    node.crash();
    node.setStorage(new MemoryStorage());
    node.start();
  }

  /** Runs until 2 ms before the start of {@code tick}, when the tick before it is delivered. */
  void runUntilJustBefore(long tick) {
    simulation.runFor(
        Duration.of(
            NetworkGenerator.TIMING.getStartUs(tick) - 2000 - simulation.getUnixUs(),
            ChronoUnit.MICROS));
  }

  void waitForResolution(Resolution.Kind kind) {
    if (!simulation.runUntil(() -> simulation.getPathCount(kind) > 0, Duration.ofMinutes(2))) {
      throw new AssertionError("there is no resolution of kind " + kind);
    }
  }

  List<Problem> listProblems(Problem.Kind kind) {
    return testbed.fetchStatus().problems().stream()
        .filter(problem -> problem.kind() == kind)
        .toList();
  }

  void waitForProblem(Problem.Kind kind) {
    testbed.waitUntil(
        () -> testbed.fetchStatus().problems().stream().anyMatch(problem -> problem.kind() == kind),
        () -> "status has no problem of kind " + kind);
  }

  /**
   * Gives {@code worker} wrong copies of the next input of substation {@code a}, and returns its
   * tick.
   */
  long corruptInput(String worker) {
    return corruptCopies(worker, false);
  }

  /** Like {@link #corruptInput(String)}, but also in every recomputation. */
  void corruptInputPermanently(String worker) {
    corruptCopies(worker, true);
  }

  /** From now on, corrupts every copy of the newest input of substation a at {@code worker}. */
  void corruptEveryInput(String worker) {
    simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (receiver.equals(worker)
                  && !testbed.feed.getSentPayloads().isEmpty()
                  && message instanceof StreamMessage.Entries(byte[] batch, int sizeBytes)) {
                flipPayloadBit(batch, sizeBytes, getSentPayload(testbed.feed.getLastTick()));
              }
              return true;
            });
  }

  private byte[] getSentPayload(long tick) {
    return requireNonNull(
        testbed.feed.getSentPayloads().get(new SubstationFeed.CycleId("a", tick)));
  }

  /** Returns true if {@code batch} contained {@code payload}. */
  private static boolean flipPayloadBit(byte[] batch, int sizeBytes, byte[] payload) {
    boolean isFound = false;
    for (int end = payload.length; end <= sizeBytes; end++) {
      if (Arrays.equals(batch, end - payload.length, end, payload, 0, payload.length)) {
        batch[end - 1] ^= 1;
        isFound = true;
      }
    }
    return isFound;
  }

  private long corruptCopies(String worker, boolean isPermanent) {
    long lastTick = testbed.feed.getLastTick();
    assertThat(
            simulation.runUntil(() -> testbed.feed.getLastTick() > lastTick, Duration.ofSeconds(1)))
        .isTrue();
    long tick = testbed.feed.getLastTick();
    byte[] payload = getSentPayload(tick);
    AtomicBoolean isCorrupted = new AtomicBoolean();
    Runnable removeFilter =
        simulation
            .getNetwork()
            .addFilter(
                (_, receiver, message) -> {
                  if (receiver.equals(worker)
                      && message instanceof StreamMessage.Entries(byte[] batch, int sizeBytes)) {
                    isCorrupted.compareAndSet(false, flipPayloadBit(batch, sizeBytes, payload));
                  }
                  return true;
                });
    simulation.runFor(Duration.ofMillis(10));
    if (!isPermanent) {
      removeFilter.run();
    }
    assertThat(isCorrupted).as("a copy of the input reached %s", worker).isTrue();
    return tick;
  }

  /** Returns the newest cut of any region. */
  long fetchCutTick() {
    return testbed.fetchStatus().regions().stream()
        .mapToLong(ClusterStatus.Region::cutTick)
        .max()
        .orElseThrow();
  }

  void waitForCutAfter(long tick) {
    testbed.waitUntil(() -> fetchCutTick() > tick, () -> "there is no cut after tick " + tick);
  }

  long fetchDivergenceCount() {
    return testbed.fetchStatus().nodes().stream()
        .mapToLong(ClusterStatus.Node::divergenceCount)
        .sum();
  }

  void addActivation(Network network, ChangeStatus status) {
    assertThat(status.state()).as("%s", status).isEqualTo(ChangeState.APPLIED);
    activations.add(new Activation(network, status));
    testbed.feed.setSubstations(network.substations().stream().map(SubstationSpec::name).toList());
  }

  /** Returns the sizes of the workers' statuses and assignments. */
  IntSummaryStatistics measureControlMessages() {
    IntSummaryStatistics sizes = new IntSummaryStatistics();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof WorkerReport report) {
                sizes.accept(Codec.of(WorkerReport.class).encode(report).length);
              } else if (message instanceof AssignmentMessage.Update update) {
                sizes.accept(update.edits().length);
              }
              return true;
            });
    return sizes;
  }
}

package io.bumpless.simulator;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.manager.ManagerSettings;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.SubstationReply.AbsentLink;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.SignalStatus;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.sdk.simulation.InjectedNoise;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A simulated cluster with its substations and its operator. Methods that wait advance the
 * simulation.
 */
final class Testbed {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  final Simulation simulation;
  final RunLog log;
  final SimulatedCluster cluster;
  final SubstationFeed feed;
  final SimulatedOperator operator;
  final SimulatedDispatcher dispatcher;
  final SelectionMonitor selections;

  Testbed(Simulation simulation, Topology topology) {
    this(simulation, topology, NetworkGenerator.TIMING);
  }

  Testbed(Simulation simulation, Topology topology, Timing timing) {
    this(simulation, topology, SimulatedCluster.MANAGER_SETTINGS, timing);
  }

  Testbed(Simulation simulation, Topology topology, ManagerSettings managerSettings) {
    this(simulation, topology, managerSettings, NetworkGenerator.TIMING);
  }

  private Testbed(
      Simulation simulation, Topology topology, ManagerSettings managerSettings, Timing timing) {
    this.simulation = simulation;
    InjectedNoise.setSeed(simulation.getSeed());
    log = new RunLog(simulation);
    SealingMonitor.install(simulation);
    selections = new SelectionMonitor(simulation);
    simulation.getNetwork().addFilter(selections.createFilter());
    cluster = new SimulatedCluster(simulation, topology, managerSettings);
    feed = new SubstationFeed(simulation, topology.getNames(NodeRole.GATEWAY), timing);
    operator = new SimulatedOperator(simulation, cluster, feed, log);
    dispatcher = new SimulatedDispatcher(simulation, cluster, log);
  }

  List<String> getNames(NodeRole role) {
    return cluster.getTopology().getNames(role);
  }

  long getCurrentTick() {
    return feed.getTiming().getTickAt(simulation.getUnixUs());
  }

  /** Repeats {@code call} on every manager until one answers. */
  <T> T callLeader(Function<OperatorService, CompletableFuture<? extends T>> call) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    waitUntil(
        () -> {
          cluster.callManagers(
              service -> {
                var _ = call.apply(service).thenAccept(answer::complete);
              });
          return simulation.runUntil(answer::isDone, POLL_INTERVAL);
        },
        () -> "no manager answers");
    return answer.join();
  }

  /** Repeats the idempotent {@code submission} until its change has ended. */
  ChangeStatus awaitChange(
      Function<OperatorService, CompletableFuture<? extends ChangeStatus>> submission) {
    Supplier<ChangeStatus> status = () -> callLeader(submission);
    waitUntil(() -> status.get().state().isFinal(), () -> status.get().toString());
    return status.get();
  }

  ClusterStatus fetchStatus() {
    return callLeader(OperatorService::getStatus);
  }

  boolean isHealthy() {
    ClusterStatus status = fetchStatus();
    return status.regions().stream()
            .allMatch(region -> region.degradedCount() + region.unavailableCount() == 0)
        && status.nodes().stream().allMatch(ClusterStatus.Node::isUp);
  }

  /** Returns true if an operator who follows the manual would stop {@code node} now. */
  boolean isSafeToStop(String node) {
    return isHealthy() && callLeader(service -> service.checkSafeToStop(node)).isSafe();
  }

  void waitUntilHealthy() {
    waitUntil(this::isHealthy, () -> "the cluster reports " + fetchStatus().problems());
  }

  /** Polls {@code condition}, which may itself advance the simulation. */
  void waitUntil(BooleanSupplier condition, Supplier<String> waitReason) {
    long endNs = simulation.getNowNs() + SimulationRun.PROGRESS_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulation.getNowNs() > endNs) {
        throw new AssertionError("no progress: " + waitReason.get());
      }
      simulation.runFor(POLL_INTERVAL);
    }
  }

  /**
   * Ends the load, and compares every result with the sequential interpreter's.
   *
   * @return the outputs of slow components that were too late
   */
  List<AbsentLink> checkHistory(HistoryChecker.TickCheck... tickChecks) {
    HistoryChecker checker = new HistoryChecker(feed);
    addSignalsTo(checker);
    Stream.of(tickChecks).forEach(checker::addCheck);
    checker.checkHistory(operator.getActivations());
    log.addToCounter("slow output due", checker.getSlowLinkCount());
    log.addToCounter("slow output late", checker.getLateSlowLinks().size());
    return checker.getLateSlowLinks();
  }

  /** Waits for the outcomes of the signals, and makes {@code checker} expect them. */
  void addSignalsTo(HistoryChecker checker) {
    List<SignalStatus> statuses = drainSignals();
    if (!statuses.isEmpty()) {
      NetworkHistory history = callLeader(service -> service.getNetworkHistory(0, Long.MAX_VALUE));
      checker.expectSignals(statuses, history.components());
    }
  }

  /** Waits for the outcome of each value, also of those that the managers repeat by themselves. */
  List<SignalStatus> drainSignals() {
    List<SignalStatus> answers = dispatcher.drainValues();
    if (answers.isEmpty()) {
      return answers;
    }
    Supplier<List<SignalStatus>> audit =
        () -> callLeader(service -> service.getSignalService().listSentValues(null));
    waitUntil(
        () ->
            audit.get().stream().noneMatch(status -> status.state() == SignalStatus.State.PENDING),
        () -> "a signal stays pending");
    List<SignalStatus> statuses = audit.get();
    if (!statuses.containsAll(answers)) {
      throw new AssertionError("P4: the audit record lacks an answered signal: " + answers);
    }
    return statuses;
  }

  /** Checks that {@code isCovered} accepts some cycles, and that none of them was missed. */
  void checkDeadlines(Predicate<CycleResult> isCovered) {
    checkMissedShare(isCovered, 0);
  }

  /** Like {@link #checkDeadlines}, but {@code maxMissedPercent} of the cycles may be missed. */
  void checkMissedShare(Predicate<CycleResult> isCovered, double maxMissedPercent) {
    List<CycleResult> covered = feed.getResults().values().stream().filter(isCovered).toList();
    List<CycleResult> missed =
        covered.stream()
            .filter(result -> SubstationFeed.isMissed(result, feed.getTiming()))
            .toList();
    if (covered.isEmpty()) {
      throw new AssertionError("no progress: no cycle that must be on time has a result");
    }
    if (missed.size() > covered.size() * maxMissedPercent / 100) {
      throw new AssertionError(
          "P2: %d of %d cycles were missed, first %s"
              .formatted(missed.size(), covered.size(), missed.getFirst()));
    }
  }
}

package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of a given size, with one region of 20 substations per 30 machines. It swaps 50
 * components, and swaps them back while a worker that is being assigned loses power.
 */
final class ScaleRun {
  private static final int MACHINES_PER_REGION = 30;
  private static final int SUBSTATIONS_PER_REGION = 20;
  private static final int SWAPPED_COUNT = 50;
  private static final int REPLICA_COUNT = 3;
  private static final Duration STEADY_LOAD = Duration.ofSeconds(2);

  /** Long enough for the manager to repair the replicas of the dead worker. */
  private static final Duration LOAD_AFTER_FAULT = Duration.ofSeconds(8);

  /**
   * The figures of a run whose history is correct. Durations are virtual time, from submission to
   * the activation tick.
   */
  record Result(
      int machineCount,
      int componentCount,
      long cycleCount,
      long activationMs,
      long activationWithFaultMs,
      String failedWorker,
      String traffic) {
    String formatReport() {
      return "%d machines, %d components: %d cycles correct and on time; activation after %d ms, and after %d ms while %s failed%n%s"
          .formatted(
              machineCount,
              componentCount,
              cycleCount,
              activationMs,
              activationWithFaultMs,
              failedWorker,
              traffic);
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final int regionCount;
  private final SimulatedCluster cluster;
  private final SubstationFeed feed;
  private final SimulatedOperator operator;
  private @Nullable String failedWorker;

  private ScaleRun(int machineCount) {
    regionCount = Math.max(1, machineCount / MACHINES_PER_REGION);
    int gatewayCount = REPLICA_COUNT * regionCount;
    cluster =
        new SimulatedCluster(
            simulation, gatewayCount, machineCount - gatewayCount - SimulatedCluster.MANAGER_COUNT);
    feed = new SubstationFeed(simulation, cluster.getTopology().getNames(NodeRole.GATEWAY));
    operator = new SimulatedOperator(simulation, cluster, feed, new RunLog(simulation));
  }

  /**
   * Runs a cluster of {@code machineCount} machines.
   *
   * @throws AssertionError if a promise is violated, or a cycle is missed
   */
  static Result runCluster(int machineCount) {
    return new ScaleRun(machineCount).runChanges();
  }

  private Result runChanges() {
    applyNetwork(0);
    simulation.runFor(STEADY_LOAD);
    TrafficCounter traffic = new TrafficCounter();
    Runnable stopCounting = simulation.getNetwork().addFilter(traffic);
    simulation.runFor(STEADY_LOAD);
    stopCounting.run();

    long activationMs = applyNetwork(SWAPPED_COUNT);
    simulation.runFor(STEADY_LOAD);
    crashNextAssignedWorker();
    long activationWithFaultMs = applyNetwork(0);
    simulation.runFor(LOAD_AFTER_FAULT);

    new HistoryChecker(feed).checkHistory(operator.getActivations());
    var missed = feed.getResults().values().stream().filter(SubstationFeed::isMissed).toList();
    if (!missed.isEmpty()) {
      throw new AssertionError(
          "P2: " + missed.size() + " cycles were missed, first " + missed.getFirst());
    }
    return new Result(
        cluster.getTopology().nodes().size(),
        operator.getActivations().getLast().network().components().size(),
        feed.getSentPayloads().size(),
        activationMs,
        activationWithFaultMs,
        requireNonNull(failedWorker),
        traffic.formatReport(cluster.getTopology(), STEADY_LOAD));
  }

  /** Returns the milliseconds until the start of the activation tick. */
  private long applyNetwork(int upgradedCount) {
    Network network =
        new RegionalNetwork(regionCount, SUBSTATIONS_PER_REGION, upgradedCount)
            .createNetwork(definition -> new ComponentSpec(definition, REPLICA_COUNT, List.of()));
    long submittedUs = simulation.getUnixUs();
    operator.applyNetwork(network);
    long tick = operator.getActivations().getLast().status().activationTick();
    return (NetworkGenerator.TIMING.getStartUs(tick) - submittedUs) / 1000;
  }

  private void crashNextAssignedWorker() {
    simulation
        .getNetwork()
        .addFilter(
            (_, receiver, message) -> {
              if (failedWorker == null
                  && receiver.startsWith("worker")
                  && message instanceof AssignmentMessage.Update) {
                failedWorker = receiver;
                simulation.schedule(0, simulation.getNode(receiver)::crash);
              }
              return true;
            });
  }
}

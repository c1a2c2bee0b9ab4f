package io.bumpless.simulator;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Topology;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Measures the missed cycles and the latency of one network in virtual time. */
final class LatencyRun {
  static final String SITE_CLIENT = "site-client";

  private static final Duration WARM_UP = Duration.ofSeconds(2);

  /**
   * The CPU time that nodes need.
   *
   * @param stepTimeFactor the time of a step, as a share of its {@code wcet_us}
   * @param messageCpuNs the time to send or to receive one message
   */
  record CpuCosts(double stepTimeFactor, long messageCpuNs) {}

  /**
   * The figures of a measurement whose history is correct.
   *
   * @param latenciesUs ascending times from the start of the tick to the arrival of each command
   * @param missedCountsBySecond only the seconds of the measurement that have a missed cycle
   */
  record Result(
      long cycleCount,
      SortedMap<Long, Long> missedCountsBySecond,
      List<Long> latenciesUs,
      long relocationCount,
      String traffic) {
    long missedCount() {
      return missedCountsBySecond.values().stream().mapToLong(Long::longValue).sum();
    }

    long getQuantileUs(double quantile) {
      return latenciesUs.get((int) (quantile * (latenciesUs.size() - 1)));
    }

    String formatReport() {
      return String.format(
          Locale.ROOT,
          "%d of %d cycles missed (%.3f%%); p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms; %d relocations%n  missed by second: %s%n%s",
          missedCount(),
          cycleCount,
          100.0 * missedCount() / cycleCount,
          getQuantileUs(0.5) / 1e3,
          getQuantileUs(0.99) / 1e3,
          getQuantileUs(0.999) / 1e3,
          getQuantileUs(1) / 1e3,
          relocationCount,
          missedCountsBySecond,
          traffic);
    }
  }

  final Testbed testbed;

  private final Network network;
  private final Set<String> siteSubstations;

  LatencyRun(long seed, Topology topology, Network network, CpuCosts costs) {
    this(seed, topology, network, costs, List.of());
  }

  /**
   * Starts a cluster that runs {@code network}, and sends every input of every substation.
   *
   * @param siteSubstations those whose client an outage of a zone cuts off. They are not measured
   */
  LatencyRun(
      long seed, Topology topology, Network network, CpuCosts costs, List<String> siteSubstations) {
    this.network = network;
    this.siteSubstations = Set.copyOf(siteSubstations);
    testbed = new Testbed(new Simulation(seed), topology, network.timing());
    testbed.feed.setDropProbability(0);
    if (!siteSubstations.isEmpty()) {
      testbed.feed.addClient(SITE_CLIENT, siteSubstations);
    }
    testbed.operator.applyNetwork(network);
    for (Topology.Node member : topology.nodes()) {
      SimulatedNode node = testbed.simulation.getNode(member.name());
      node.setStepTimeFactor(costs.stepTimeFactor());
      node.setMessageCpuNs(costs.messageCpuNs());
    }
    testbed.simulation.runFor(WARM_UP);
  }

  /** Stops the inputs of {@code substations}, so that their groups wait for the input timeout. */
  void silenceSubstations(String... substations) {
    testbed.feed.setSubstations(
        network.substations().stream()
            .map(SubstationSpec::name)
            .filter(name -> !Arrays.asList(substations).contains(name))
            .toList());
  }

  void disableRelocation() {
    var request = new SafeguardRequest(Safeguard.NO_RELOCATION, true, "");
    var _ = testbed.callLeader(service -> service.setSafeguard("administrator", request));
  }

  /** Cuts {@code zone} off from all other nodes and the first client, from {@code delay} on. */
  void scheduleZoneOutage(String zone, Duration delay, Duration duration) {
    testbed.simulation.schedule(
        delay.toNanos(),
        () ->
            testbed.simulation.schedule(
                duration.toNanos(), testbed.cluster.isolateZone(zone, SITE_CLIENT)));
  }

  /**
   * Runs for {@code duration} under {@code disturbance}, ends the load, and checks the history.
   *
   * @throws AssertionError if a command is wrong
   */
  Result measureCycles(Disturbance disturbance, Duration duration) {
    return measureCycles(disturbance, Duration.ZERO, duration);
  }

  /** Like the other overload, but the measurement starts after {@code warmUp}. */
  Result measureCycles(Disturbance disturbance, Duration warmUp, Duration duration) {
    Topology topology = testbed.cluster.getTopology();
    Runnable stopDisturbance = disturbance.startOn(testbed.simulation, topology);
    testbed.simulation.runFor(warmUp);
    long firstTick = testbed.getCurrentTick() + 1;
    TrafficCounter traffic = new TrafficCounter();
    Runnable stopCounting = testbed.simulation.getNetwork().addFilter(traffic);
    testbed.simulation.runFor(duration);
    stopCounting.run();
    stopDisturbance.run();
    testbed.checkHistory();

    List<CycleResult> cycles =
        testbed.feed.getResults().values().stream()
            .filter(cycle -> cycle.tick() >= firstTick && cycle.input() != InputAnswer.UNSENT)
            .filter(cycle -> !siteSubstations.contains(cycle.substation()))
            .toList();
    return new Result(
        cycles.size(),
        cycles.stream()
            .filter(cycle -> SubstationFeed.isMissed(cycle, network.timing()))
            .collect(
                Collectors.groupingBy(
                    cycle -> (cycle.tick() - firstTick) / network.timing().rateHz(),
                    TreeMap::new,
                    Collectors.counting())),
        cycles.stream()
            .<Long>mapMulti(
                (cycle, latenciesUs) -> {
                  if (cycle.command() != null) {
                    latenciesUs.accept(cycle.command().receivedUs());
                  }
                })
            .sorted()
            .toList(),
        testbed.fetchStatus().latency().relocationCount(),
        traffic.formatReport(topology, duration));
  }
}

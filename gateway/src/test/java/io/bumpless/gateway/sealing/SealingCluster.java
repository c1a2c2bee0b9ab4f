package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.gateway.GatewaySettings;
import io.bumpless.gateway.delivery.log.InputHistory;
import io.bumpless.model.Timing;
import io.bumpless.protocol.ResultPeerMessage.FetchResults;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Simulated gateways with a scripted manager, an input feed and the producer of a delayed link. */
final class SealingCluster {
  static final int SEGMENT_BYTES = 8 * 1024;

  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(15);

  final Simulation simulation;
  final SealHistory history;
  final List<SimulatedNode> gateways = new ArrayList<>();
  final ScriptedManager manager;
  final InputFeed feed;
  final LinkProducer producer;

  private final Map<String, SealerRole> newestRoles = new HashMap<>();
  private final List<SealingCounters> counters = new ArrayList<>();

  SealingCluster(long seed, int gatewayCount, int groupCount) {
    this(seed, gatewayCount, groupCount, Long.MAX_VALUE);
  }

  SealingCluster(long seed, int gatewayCount, int groupCount, long sealLogLimitBytes) {
    this(seed, gatewayCount, groupCount, sealLogLimitBytes, ScriptedManager.TIMING);
  }

  SealingCluster(
      long seed, int gatewayCount, int groupCount, long sealLogLimitBytes, Timing timing) {
    this(
        seed,
        gatewayCount,
        groupCount,
        new GatewaySettings(
            sealLogLimitBytes, SEGMENT_BYTES, GatewaySettings.DEFAULT.resultRetention()),
        timing);
  }

  /** Starts the cluster, and runs it until its first epoch is active. */
  SealingCluster(
      long seed, int gatewayCount, int groupCount, GatewaySettings settings, Timing timing) {
    simulation = new Simulation(seed);
    history = new SealHistory(simulation, timing);
    for (int index = 0; index < gatewayCount; index++) {
      gateways.add(
          simulation.addNode("gateway-" + index, environment -> createRole(environment, settings)));
      gateways.getLast().start();
    }
    List<String> names = gateways.stream().map(SimulatedNode::getName).toList();
    manager = startRole("manager", environment -> new ScriptedManager(environment, names, timing));
    feed = startRole("feed", environment -> new InputFeed(environment, manager));
    producer = startRole(LinkProducer.NAME, environment -> new LinkProducer(environment, timing));
    for (int index = 0; index < groupCount; index++) {
      manager.addGroup();
    }
    applyEpoch();
  }

  long getTick() {
    return manager.timing.getTickAt(simulation.getUnixUs());
  }

  void runForMs(long durationMs) {
    simulation.runFor(Duration.ofMillis(durationMs));
  }

  /** Commits an epoch, and runs until its activation tick. */
  void applyEpoch() {
    manager.commitEpoch();
    waitUntilApplied();
  }

  void waitUntilApplied() {
    waitUntil(
        "the epoch is active",
        () -> manager.isApplied() && getTick() >= manager.getAppliedEpoch().activationTick());
  }

  /** Runs until every member votes and has released the current tick. */
  void waitUntilRecovered() {
    long tick = getTick() + 1;
    waitUntil("every member has recovered", () -> manager.isReadEverywhere(tick));
  }

  /** Runs until every group has only the members that it was asked to have. */
  void waitUntilMembersChanged() {
    waitUntil(
        "the members have changed",
        () ->
            manager.getGroups().stream()
                .allMatch(group -> !group.isChangingMembers() && manager.hasTargetMembers(group)));
  }

  /** Returns true if {@code gateway} runs and votes in each of its groups. */
  boolean isVoter(SimulatedNode gateway) {
    return gateway.isRunning()
        && manager.getGroups().stream()
            .filter(group -> group.gateways().contains(gateway.getName()))
            .allMatch(group -> getRole(gateway).isVoter(group.id()));
  }

  SealerRole getRole(SimulatedNode gateway) {
    return requireNonNull(newestRoles.get(gateway.getName()));
  }

  /** Returns the sum over every gateway process, crashed ones included. */
  long getCount(SealingCounters.Event event) {
    return counters.stream().mapToLong(process -> process.getCount(event)).sum();
  }

  /**
   * Asserts what every group released from {@code firstTick} until now, and its virtual latency.
   */
  void assertReleasedSince(long firstTick, int expectedMask, long maxLatencyUs) {
    long endTick = getTick();
    runForMs(maxLatencyUs / 1000);
    assertThat(history.getReleasesBetween(firstTick, endTick))
        .as(simulation.describeMoment())
        .isNotEmpty()
        .hasSize((int) (endTick - firstTick) * manager.getGroups().size())
        .filteredOn(
            release -> release.presentMask() != expectedMask || release.latencyUs() > maxLatencyUs)
        .isEmpty();
  }

  /** Asserts that each archive has the decided records since the cut, and no estimate that lost. */
  void assertArchivesMatchReleases() {
    for (ScriptedManager.Group group : List.copyOf(manager.getGroups())) {
      for (String name : group.gateways()) {
        GroupSealer sealer = requireNonNull(newestRoles.get(name)).getSealer();
        var range = new FetchResults(group.id(), sealer.getFirstTick(group.id()), getTick() - 5);
        List<InputHistory.Page> pages = new ArrayList<>();
        InputHistory archive = sealer.getInputHistory();
        simulation
            .getNode(name)
            .execute(
                () ->
                    archive.runWhenDurable(
                        () -> archive.readPage(List.of(range), Integer.MAX_VALUE, pages::add)));
        waitUntil("the archive is read", () -> !pages.isEmpty());
        long tick = range.firstTick();
        for (SealRecord sealed : pages.getFirst().getRecords(group.id())) {
          assertThat(sealed.tick())
              .as("%s: no gap at %s", simulation.describeMoment(), name)
              .isLessThanOrEqualTo(tick);
          history.checkArchived(group.id(), sealed);
          tick = Math.max(tick, sealed.getEndTick());
        }
        assertThat(tick).as(simulation.describeMoment()).isGreaterThanOrEqualTo(range.endTick());
      }
    }
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNs = simulation.getNowNs() + PROGRESS_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getNowNs())
          .as("%s: waiting until %s", simulation.describeMoment(), description)
          .isLessThan(deadlineNs);
      runForMs(5);
    }
  }

  private SealerRole createRole(Environment environment, GatewaySettings settings) {
    SealerRole role = new SealerRole(environment, settings, history);
    newestRoles.put(environment.nodeName(), role);
    counters.add(role.getSealer().getCounters());
    return role;
  }

  private <T extends Role> T startRole(String name, Function<Environment, T> factory) {
    List<T> roles = new ArrayList<>();
    simulation
        .addNode(
            name,
            environment -> {
              roles.add(factory.apply(environment));
              return roles.getLast();
            })
        .start();
    return roles.getFirst();
  }
}

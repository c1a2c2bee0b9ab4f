package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.Gateway;
import io.bumpless.gateway.GatewaySettings;
import io.bumpless.gateway.sealing.SealingCounters;
import io.bumpless.manager.Manager;
import io.bumpless.manager.ManagerSettings;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.runtime.trace.TracedRole;
import io.bumpless.worker.Worker;
import io.bumpless.worker.snapshot.IncrementalPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The production managers, gateways and workers on simulated machines. */
final class SimulatedCluster {
  static final int MANAGER_COUNT = 3;
  private static final int ZONE_COUNT = 5;
  private static final long MEMORY_BYTES = 4L << 30;

  /** Small segments make a short run rotate and truncate the seal log. */
  private static final GatewaySettings GATEWAY_SETTINGS =
      new GatewaySettings(1 << 30, 32 << 10, GatewaySettings.DEFAULT.resultRetention());

  /** Short intervals make a short run repair replicas and complete many cuts. */
  static final ManagerSettings MANAGER_SETTINGS =
      new ManagerSettings(Duration.ofSeconds(5), Duration.ofSeconds(2));

  /** Half of the generated states are then written as deltas, and a short run compacts them. */
  private static final IncrementalPolicy INCREMENTAL_POLICY = new IncrementalPolicy(64, 4);

  private final Simulation simulation;
  private final Topology topology;
  private final ManagerSettings managerSettings;
  private final Map<String, OperatorService> services = new HashMap<>();
  private final Map<String, Worker> workers = new HashMap<>();
  private final Set<String> isolatedNodes = new HashSet<>();

  private final List<SealingCounters> sealingCounters = new ArrayList<>();

  SimulatedCluster(Simulation simulation, int gatewayCount, int workerCount) {
    this(simulation, createTopology(gatewayCount, workerCount, ZONE_COUNT, 0));
  }

  /** Starts the nodes of {@code topology}, whose links delay the messages between their zones. */
  SimulatedCluster(Simulation simulation, Topology topology) {
    this(simulation, topology, MANAGER_SETTINGS);
  }

  SimulatedCluster(Simulation simulation, Topology topology, ManagerSettings managerSettings) {
    this.simulation = simulation;
    this.managerSettings = managerSettings;
    this.topology = topology;
    applyLinkDelays();
    ConsensusModel consensus =
        new ConsensusModel(
            simulation, topology.getNames(NodeRole.MANAGER).size(), isolatedNodes::contains);
    for (Topology.Node node : topology.nodes()) {
      simulation
          .addNode(node.name(), environment -> createRole(node.role(), environment, consensus))
          .start();
    }
  }

  /** Puts node i of each role into zone i modulo {@code zoneCount}. */
  static Topology createTopology(
      int gatewayCount, int workerCount, int zoneCount, long linkDelayUs) {
    List<Topology.Node> nodes = new ArrayList<>();
    addNodes(nodes, NodeRole.MANAGER, MANAGER_COUNT, zoneCount);
    addNodes(nodes, NodeRole.GATEWAY, gatewayCount, zoneCount);
    addNodes(nodes, NodeRole.WORKER, workerCount, zoneCount);
    List<Topology.Link> links = new ArrayList<>();
    for (int first = 0; first < zoneCount && linkDelayUs > 0; first++) {
      for (int second = first + 1; second < zoneCount; second++) {
        links.add(new Topology.Link("zone-" + first, "zone-" + second, linkDelayUs));
      }
    }
    return new Topology(nodes, links);
  }

  /** Returns the role of the newest process of the worker {@code name}. */
  Worker getWorker(String name) {
    return requireNonNull(workers.get(name));
  }

  Topology getTopology() {
    return topology;
  }

  /** Adds the rare paths that every process has taken to {@code log}. */
  void reportCounters(RunLog log) {
    simulation.getPathCounts().forEach(log::addToCounter);
    for (SealingCounters counters : sealingCounters) {
      for (SealingCounters.Event event : SealingCounters.Event.values()) {
        log.addToCounter("gateway " + event, counters.getCount(event));
      }
    }
  }

  /** Cuts {@code node} off, also from the manager log, and returns the action that heals it. */
  Runnable isolateNode(String node, boolean isOneWay) {
    return isolateNodes(Set.of(node), isOneWay);
  }

  /** Like {@link #isolateNode}, for {@code clients} and the nodes of {@code zone} together. */
  Runnable isolateZone(String zone, String... clients) {
    Set<String> names = new HashSet<>(List.of(clients));
    topology.nodes().stream()
        .filter(node -> node.zone().equals(zone))
        .forEach(node -> names.add(node.name()));
    return isolateNodes(names, false);
  }

  private Runnable isolateNodes(Set<String> nodes, boolean isOneWay) {
    isolatedNodes.addAll(nodes);
    Runnable healNetwork = simulation.getNetwork().partitionNodes(nodes, isOneWay);
    return () -> {
      isolatedNodes.removeAll(nodes);
      healNetwork.run();
    };
  }

  /** Passes the service of each manager that an operator can reach to {@code request}. */
  void callManagers(Consumer<OperatorService> request) {
    for (String manager : topology.getNames(NodeRole.MANAGER)) {
      if (simulation.getNode(manager).isRunning() && !isolatedNodes.contains(manager)) {
        request.accept(requireNonNull(services.get(manager)));
      }
    }
  }

  private void applyLinkDelays() {
    Map<String, String> zones = new HashMap<>();
    topology.nodes().forEach(node -> zones.put(node.name(), node.zone()));
    Map<List<String>, Long> delaysNs = new HashMap<>();
    for (Topology.Link link : topology.links()) {
      delaysNs.put(List.of(link.firstZone(), link.secondZone()), 1000 * link.delayUs());
      delaysNs.put(List.of(link.secondZone(), link.firstZone()), 1000 * link.delayUs());
    }
    simulation
        .getNetwork()
        .setLinkDelaysNs(
            (sender, receiver) ->
                delaysNs.getOrDefault(
                    List.of(zones.getOrDefault(sender, ""), zones.getOrDefault(receiver, "")), 0L));
  }

  private Role createRole(NodeRole role, Environment environment, ConsensusModel consensus) {
    return switch (role) {
      case GATEWAY -> {
        Gateway gateway = new Gateway(environment, GATEWAY_SETTINGS);
        sealingCounters.add(gateway.getCounters());
        yield new TracedRole(gateway, role, environment, null);
      }
      case WORKER -> {
        Worker worker = new Worker(environment, topology, INCREMENTAL_POLICY);
        workers.put(environment.nodeName(), worker);
        yield new TracedRole(worker, role, environment, null);
      }
      case MANAGER -> {
        Manager manager =
            new Manager(environment, topology, consensus.createLog(environment), managerSettings);
        services.put(
            environment.nodeName(),
            manager.createOperatorService(action -> environment.scheduler().schedule(0, action)));
        yield manager;
      }
    };
  }

  private static void addNodes(List<Topology.Node> nodes, NodeRole role, int count, int zoneCount) {
    for (int i = 0; i < count; i++) {
      String name = role.name().toLowerCase(Locale.ROOT) + "-" + i;
      nodes.add(new Topology.Node(name, role, "zone-" + i % zoneCount, MEMORY_BYTES));
    }
  }
}

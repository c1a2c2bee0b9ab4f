package io.bumpless.rig.cluster;

import io.bumpless.node.launch.ClusterSize;
import io.bumpless.rig.relay.Relay;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.FaultEffect;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.scenario.Zones;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Routes through the relay the connections that a scenario delays or that its link faults can hit,
 * and no others. Nodes know each other by host name, and each JVM gets its own hosts file. That
 * covers Raft too.
 */
final class RelayRouting {
  /** The rig's clients, which are outside every partition. */
  private static final String RIG_NAME = "rig";

  /**
   * Clients whose traffic the relay treats alike. They share its listeners, which would otherwise
   * grow with the square of the node count.
   *
   * @param partitions the partitions that contain them
   * @param name that of a client that a fault can hit by itself; otherwise empty
   */
  private record ClientClass(String zone, List<Action.Fault> partitions, String name) {}

  private final Relay relay;
  private final LoopbackAddresses addresses;
  private final Cluster cluster;
  private final Zones zones;
  private final Set<String> relayedNodes;
  private final List<Action.Fault> linkFaults;
  private final ClusterSize size;
  private final Map<ClientClass, String> relayHostsByClass = new HashMap<>();
  private final Set<InetSocketAddress> listenAddresses = new HashSet<>();

  RelayRouting(Scenario scenario, Cluster cluster, LoopbackAddresses addresses, Relay relay) {
    this.relay = relay;
    this.addresses = addresses;
    this.cluster = cluster;
    this.zones = scenario.zones();
    this.size = scenario.cluster();
    this.linkFaults =
        scenario.getFaults().stream()
            .filter(fault -> fault.effect() instanceof FaultEffect.LinkEffect)
            .toList();
    this.relayedNodes =
        linkFaults.stream()
            .flatMap(fault -> fault.getCandidateNodes(scenario.cluster()).stream())
            .collect(Collectors.toSet());
  }

  /** Returns the cluster as the nodes see it, where a node's host is its name. */
  Cluster getNodeView() {
    return new Cluster(
        cluster.members().stream().map(node -> replaceHost(node, node.name())).toList(),
        cluster.links());
  }

  /** Opens the routes of {@code client}, and returns the lines of its hosts file. */
  List<String> routeNode(Member client) throws IOException {
    List<String> lines = new ArrayList<>();
    // Libraries look up the machine's own name.
    lines.add(
        "127.0.0.1 localhost "
            + Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst());
    for (Member server : openRoutes(client.name(), cluster.members().indexOf(client))) {
      lines.add(server.host() + " " + server.name());
    }
    return lines;
  }

  /** Opens the routes of the rig's clients, and returns the cluster as they see it. */
  Cluster routeClients() throws IOException {
    return new Cluster(openRoutes(RIG_NAME, cluster.members().size()), cluster.links());
  }

  private List<Member> openRoutes(String client, int clientIndex) throws IOException {
    String relayHost =
        relayHostsByClass.computeIfAbsent(
            classifyClient(client, clientIndex), _ -> addresses.getProxyHost(clientIndex));
    List<Member> servers = new ArrayList<>();
    for (Member server : cluster.members()) {
      long delayUs =
          client.equals(RIG_NAME)
              ? 0
              : zones.getDelayUs(cluster.members().get(clientIndex), server);
      boolean isRelayed =
          !server.name().equals(client)
              && (delayUs > 0
                  || relayedNodes.contains(client)
                  || relayedNodes.contains(server.name()));
      servers.add(isRelayed ? replaceHost(server, relayHost) : server);
      for (int port : server.getPorts()) {
        InetSocketAddress listenAddress = new InetSocketAddress(relayHost, port);
        if (isRelayed && listenAddresses.add(listenAddress)) {
          relay.addRoute(
              new Relay.Route(
                  client,
                  listenAddress,
                  server.name(),
                  new InetSocketAddress(server.host(), port),
                  delayUs));
        }
      }
    }
    return servers;
  }

  private ClientClass classifyClient(String client, int clientIndex) {
    List<Action.Fault> faults =
        linkFaults.stream()
            .filter(fault -> fault.getCandidateNodes(size).contains(client))
            .toList();
    boolean isHitAlone =
        client.equals(RIG_NAME)
            || faults.stream()
                .anyMatch(
                    fault ->
                        fault.effect() instanceof FaultEffect.SlowLink
                            || fault.nodes().contains(Action.Fault.MANAGER_LEADER));
    return isHitAlone
        ? new ClientClass("", List.of(), client)
        : new ClientClass(
            zones.names().isEmpty() ? "" : cluster.members().get(clientIndex).zone(), faults, "");
  }

  /** Returns the count of the relay's listening sockets. */
  int countListeners() {
    return listenAddresses.size();
  }

  private static Member replaceHost(Member node, String host) {
    return new Member(
        node.name(),
        node.role(),
        node.zone(),
        node.memoryBytes(),
        host,
        node.port(),
        node.raftPort(),
        node.httpPort());
  }
}

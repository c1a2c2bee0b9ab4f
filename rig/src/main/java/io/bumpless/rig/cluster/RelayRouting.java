package io.bumpless.rig.cluster;

import io.bumpless.rig.relay.Relay;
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
import java.util.List;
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

  private final Relay relay;
  private final LoopbackAddresses addresses;
  private final Cluster cluster;
  private final Zones zones;
  private final Set<String> relayedNodes;

  RelayRouting(Scenario scenario, Cluster cluster, LoopbackAddresses addresses, Relay relay) {
    this.relay = relay;
    this.addresses = addresses;
    this.cluster = cluster;
    this.zones = scenario.zones();
    this.relayedNodes =
        scenario.getFaults().stream()
            .filter(fault -> fault.effect() instanceof FaultEffect.LinkEffect)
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
    String relayHost = addresses.getProxyHost(clientIndex);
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
        if (isRelayed) {
          relay.addRoute(
              new Relay.Route(
                  client,
                  new InetSocketAddress(relayHost, port),
                  server.name(),
                  new InetSocketAddress(server.host(), port),
                  delayUs));
        }
      }
    }
    return servers;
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

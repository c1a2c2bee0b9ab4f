package io.bumpless.runtime.transport;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.Credential;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The transport of a gateway on a real port, with a role that only passes its messages on. */
final class TestGateway implements Role, Closeable {
  final ClusterDirectory directory;
  private final Member node;
  private final Credential credential;
  private final RoleHost host;
  private final BiConsumer<String, Message> handler;
  private final List<RawPeer> peers = new ArrayList<>();

  TestGateway(Path path, BiConsumer<String, Message> handler) throws IOException {
    this.handler = handler;
    LoopbackAddresses addresses = new LoopbackAddresses();
    node =
        new Member(
            "gateway",
            NodeRole.GATEWAY,
            "zone",
            0,
            addresses.getNodeHost(),
            addresses.allocatePort(),
            0,
            0);
    directory = new ClusterDirectory(path);
    directory.createCluster(new Cluster(List.of(node), List.of()));
    credential = directory.readCredential(node.name());
    host =
        RoleHost.createNode(
            directory.readCluster(), credential, directory.getDataDirectory(node.name()));
    host.start(this);
  }

  Transport getTransport() {
    return host.getEnvironment().transport();
  }

  RawPeer connectConcentrator(Transport.TrafficClass trafficClass) throws Exception {
    return connectPeer(directory.readCredential(ClusterDirectory.CONCENTRATOR), trafficClass);
  }

  RawPeer connectPeer(Credential client, Transport.TrafficClass trafficClass) throws Exception {
    peers.add(new RawPeer(node, client, credential, trafficClass));
    return peers.getLast().exchangeHello();
  }

  @Override
  public void start() {}

  @Override
  public void handleMessage(String sender, Message message) {
    handler.accept(sender, message);
  }

  @Override
  public boolean finishTurn() {
    return false;
  }

  @Override
  public void close() throws IOException {
    for (RawPeer peer : peers) {
      peer.close();
    }
    host.close();
  }
}

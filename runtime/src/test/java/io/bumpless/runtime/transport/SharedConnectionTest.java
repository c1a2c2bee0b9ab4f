package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.RoleHost;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class SharedConnectionTest {
  private static final Message MESSAGE = new StreamMessage.Controls(List.of(), 1);

  @ParameterizedTest
  @CsvSource({"GATEWAY, WORKER", "WORKER, GATEWAY"})
  void nodeAnswersOnThePeersConnectionAndClosesItWithoutAReceipt(
      String nodeName, String peerName, @TempDir Path path) throws Exception {
    ClusterDirectory directory = createCluster(path);
    Cluster cluster = directory.readCluster();
    var credential = directory.readCredential(nodeName);
    try (RoleHost host =
        RoleHost.createNode(cluster, credential, directory.getDataDirectory(nodeName))) {
      host.start(new EchoRole(host.getEnvironment()));
      try (RawPeer peer =
          new RawPeer(
              cluster.getMember(nodeName), directory.readCredential(peerName), credential)) {
        peer.exchangeHello().sendMessage(MESSAGE);

        assertThat(Codec.of(Message.class).decode(peer.readFrame())).isEqualTo(MESSAGE);
        assertThatThrownBy(peer::readFrame)
            .isInstanceOf(IOException.class)
            .isNotInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  private static ClusterDirectory createCluster(Path path) throws IOException {
    List<Member> members = new ArrayList<>();
    LoopbackAddresses addresses = new LoopbackAddresses();
    for (NodeRole role : NodeRole.values()) {
      int port = addresses.allocatePort();
      members.add(
          new Member(role.name(), role, "zone", 0, addresses.getNodeHost(), port, port, port));
    }
    ClusterDirectory directory = new ClusterDirectory(path);
    directory.createCluster(new Cluster(members, List.of()));
    return directory;
  }

  private record EchoRole(Environment environment) implements Role {
    @Override
    public void start() {}

    @Override
    public void handleMessage(String sender, Message message) {
      environment.transport().send(sender, message);
    }

    @Override
    public boolean finishTurn() {
      return false;
    }
  }
}

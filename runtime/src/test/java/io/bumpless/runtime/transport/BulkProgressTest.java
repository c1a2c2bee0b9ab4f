package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.transfer.LinkProgress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BulkProgressTest implements Role {
  private static final int MESSAGE_BYTES = 32 << 20;

  private final BlockingQueue<String> senders = new LinkedBlockingQueue<>();
  private RoleHost host;
  private RawPeer peer;
  private LinkProgress link;

  @BeforeEach
  void connectPeer(@TempDir Path path) throws Exception {
    LoopbackAddresses addresses = new LoopbackAddresses();
    Member node =
        new Member(
            "gateway",
            NodeRole.GATEWAY,
            "zone",
            0,
            addresses.getNodeHost(),
            addresses.allocatePort(),
            0,
            0);
    ClusterDirectory directory = new ClusterDirectory(path);
    directory.createCluster(new Cluster(List.of(node), List.of()));
    Credential credential = directory.readCredential(node.name());
    host =
        RoleHost.createNode(
            directory.readCluster(), credential, directory.getDataDirectory(node.name()));
    host.start(this);
    peer =
        new RawPeer(
            node,
            directory.readCredential(ClusterDirectory.CONCENTRATOR),
            credential,
            Transport.TrafficClass.BULK);
    peer.exchangeHello().sendMessage(new SubstationRequest.Heartbeat(1));
    link = new LinkProgress(host.getEnvironment().transport(), senders.take());
  }

  @AfterEach
  void closeConnection() throws IOException {
    peer.close();
    host.close();
  }

  @Test
  void reportsAMessageThatArrivesSlowly() throws Exception {
    peer.sendMessage(new SubstationRequest.Heartbeat(2));
    senders.take();
    assertThat(link.checkProgress()).isFalse();

    peer.sendBytes(ByteBuffer.allocate(Integer.BYTES).putInt(1 << 20).array());
    while (!link.checkProgress()) {
      peer.sendBytes(new byte[100]);
      Thread.sleep(20);
    }
  }

  @Test
  void reportsAMessageThatLeavesSlowly() throws Exception {
    peer.sendMessage(new SubstationRequest.Heartbeat(2));
    host.getEnvironment()
        .transport()
        .send(
            senders.take(),
            Transport.TrafficClass.BULK,
            new TransferMessage.Chunk(0, 0, new byte[MESSAGE_BYTES]));

    int readBytes = 0;
    while (!link.checkProgress()) {
      readBytes += peer.readBytes(16 << 10).length;
      Thread.sleep(20);
    }

    assertThat(readBytes).isLessThan(MESSAGE_BYTES);
  }

  @Override
  public void start() {}

  @Override
  public void handleMessage(String sender, Message message) {
    senders.add(sender);
  }

  @Override
  public boolean finishTurn() {
    return false;
  }
}

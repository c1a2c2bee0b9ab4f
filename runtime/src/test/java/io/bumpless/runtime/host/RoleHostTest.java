package io.bumpless.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.Transport.TrafficClass;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RoleHostTest {
  private record Received(String sender, Message message) {}

  /** A running host whose role records its messages. */
  private static final class Peer implements Role {
    final BlockingQueue<Received> inbox = new LinkedBlockingQueue<>();
    final RoleHost host;

    Peer(RoleHost host) {
      this.host = host;
    }

    @Override
    public void start() {}

    @Override
    public void handleMessage(String sender, Message message) {
      inbox.add(new Received(sender, message));
    }

    @Override
    public boolean finishTurn() {
      return false;
    }

    Transport getTransport() {
      return host.getEnvironment().transport();
    }

    void sendMessage(String peer, TrafficClass trafficClass, Message message) {
      host.execute(() -> getTransport().send(peer, trafficClass, message));
    }

    /** Repeats a message, as protocols do, and returns the first that {@code receiver} gets. */
    Received sendUntilReceived(
        String name, Peer receiver, TrafficClass trafficClass, Message message)
        throws InterruptedException {
      while (true) {
        sendMessage(name, trafficClass, message);
        Received received = receiver.inbox.poll(300, TimeUnit.MILLISECONDS);
        if (received != null) {
          return received;
        }
      }
    }

    <T extends Message> T takeMessage(Class<T> type) throws InterruptedException {
      Message message = inbox.take().message();
      return type.isInstance(message) ? type.cast(message) : takeMessage(type);
    }
  }

  private static final Message NODE_MESSAGE = new StreamMessage.Controls(List.of(), 0);

  private final LoopbackAddresses addresses = new LoopbackAddresses();
  private final List<Peer> peers = new ArrayList<>();
  private ClusterDirectory directory;

  @BeforeEach
  void createCluster(@TempDir Path path) throws IOException {
    directory = new ClusterDirectory(path);
    directory.createCluster(
        new Cluster(
            List.of(
                createMember("gateway", NodeRole.GATEWAY), createMember("worker", NodeRole.WORKER)),
            List.of()));
  }

  @AfterEach
  void closeHosts() {
    peers.forEach(peer -> peer.host.close());
  }

  @Test
  void deliversLargeMessagesInOrderOnBothTrafficClasses() throws Exception {
    Peer gateway = startNode("gateway");
    Peer worker = startNode("worker");
    for (TrafficClass trafficClass : TrafficClass.values()) {
      assertThat(worker.sendUntilReceived("gateway", gateway, trafficClass, NODE_MESSAGE))
          .isEqualTo(new Received("worker", NODE_MESSAGE));
      for (int index = 0; index < 200; index++) {
        worker.sendMessage(
            "gateway", trafficClass, new StreamMessage.Entries(new byte[index * 1_000]));
      }
      for (int index = 0; index < 200; index++) {
        assertThat(gateway.takeMessage(StreamMessage.Entries.class).sizeBytes())
            .isEqualTo(index * 1_000);
      }
    }
  }

  @Test
  void sendsBatchesOfEverySize() throws Exception {
    Peer gateway = startNode("gateway");
    Peer worker = startNode("worker");
    worker.sendUntilReceived("gateway", gateway, TrafficClass.CYCLE, NODE_MESSAGE);
    byte[] batch = new byte[1 << 20];
    new Random(1).nextBytes(batch);

    for (int sizeBytes : new int[] {0, 1, 63, 64, 16_368, 16_369, 16_384, batch.length}) {
      worker.host.execute(
          () -> worker.getTransport().getEntrySender("gateway").sendEntries(batch, sizeBytes));

      StreamMessage.Entries received = gateway.takeMessage(StreamMessage.Entries.class);
      assertThat(Arrays.copyOf(received.batch(), received.sizeBytes()))
          .isEqualTo(Arrays.copyOf(batch, sizeBytes));
    }
  }

  @Test
  void reconnectsToRestartedNode() throws Exception {
    Peer gateway = startNode("gateway");
    Peer worker = startNode("worker");
    worker.sendUntilReceived("gateway", gateway, TrafficClass.CYCLE, NODE_MESSAGE);
    gateway.host.close();

    Peer restarted = startNode("gateway");

    assertThat(
            worker
                .sendUntilReceived("gateway", restarted, TrafficClass.CYCLE, NODE_MESSAGE)
                .sender())
        .isEqualTo("worker");
  }

  @Test
  void repliesToSubstationAndAuthorizesOnlyItsOwnName() throws Exception {
    Peer gateway = startNode("gateway");
    Credential credential =
        directory.issueCredential(new Identity(Identity.Kind.SUBSTATION, "sub-1"));
    Peer client = startPeer(RoleHost.createClient(directory.readCluster(), credential));

    String sender =
        client
            .sendUntilReceived(
                "gateway", gateway, TrafficClass.BULK, new SubstationRequest.Heartbeat(1))
            .sender();
    gateway.sendMessage(sender, TrafficClass.BULK, new SubstationReply.Rejected("reason"));

    assertThat(client.inbox.take())
        .isEqualTo(new Received("gateway", new SubstationReply.Rejected("reason")));
    assertThat(gateway.getTransport().mayActFor(sender, "sub-1")).isTrue();
    assertThat(gateway.getTransport().mayActFor(sender, "sub-2")).isFalse();
    assertThat(gateway.getTransport().mayReadResults(sender)).isFalse();
  }

  @Test
  void dropsManagerCommandFromWorker() throws Exception {
    Peer gateway = startNode("gateway");
    Peer worker = startNode("worker");

    worker.sendMessage("gateway", TrafficClass.CYCLE, new GatewayCommand.Poll(1, true));

    assertThat(
            worker
                .sendUntilReceived("gateway", gateway, TrafficClass.CYCLE, NODE_MESSAGE)
                .message())
        .isEqualTo(NODE_MESSAGE);
  }

  @Test
  void stopsWithCauseOfFailedExecutorTask() throws Exception {
    RoleHost host = startNode("worker").host;
    Scheduler.Task task =
        () -> {
          throw new IOException("disk full");
        };

    host.execute(
        () -> host.getEnvironment().scheduler().execute(Scheduler.Executor.DISK, task, () -> {}));

    assertThatThrownBy(() -> host.getTermination().get()).hasRootCauseMessage("disk full");
  }

  private Peer startNode(String name) throws IOException {
    return startPeer(
        RoleHost.createNode(
            directory.readCluster(),
            directory.readCredential(name),
            directory.getDataDirectory(name)));
  }

  private Peer startPeer(RoleHost host) throws IOException {
    peers.add(new Peer(host));
    host.start(peers.getLast());
    return peers.getLast();
  }

  private Member createMember(String name, NodeRole role) throws IOException {
    return new Member(
        name, role, "zone", 0, addresses.getNodeHost(), addresses.allocatePort(), 0, 0);
  }
}

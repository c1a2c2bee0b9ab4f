package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.CertificateAuthority;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import io.bumpless.runtime.security.Identity.Kind;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class TransportSecurityTest {
  private static final Message HEARTBEAT = new SubstationRequest.Heartbeat(1);

  private record Recorder(BlockingQueue<Message> inbox) implements Role {
    @Override
    public void start() {}

    @Override
    public void handleMessage(String sender, Message message) {
      inbox.add(message);
    }

    @Override
    public boolean finishTurn() {
      return false;
    }
  }

  private final BlockingQueue<Message> inbox = new LinkedBlockingQueue<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private RoleHost host;
  private ClusterDirectory directory;
  private Credential nodeCredential;
  private Member node;

  @BeforeEach
  void createCluster(@TempDir Path path) throws IOException {
    List<Member> members = new ArrayList<>();
    LoopbackAddresses addresses = new LoopbackAddresses();
    for (NodeRole role : NodeRole.values()) {
      int port = addresses.allocatePort();
      members.add(
          new Member(role.name(), role, "zone", 0, addresses.getNodeHost(), port, port, port));
    }
    directory = new ClusterDirectory(path);
    directory.createCluster(new Cluster(members, List.of()));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @EnumSource
  void acceptsNodesEverywhereAndClientsOnlyAtGateways(NodeRole role) throws Exception {
    startNode(role);
    for (Kind kind : Kind.values()) {
      // Issuing a node's credential again would rotate the running node's certificate.
      Credential credential =
          kind.isNode()
              ? directory.readCredential(kind.name())
              : issueCredential(kind, kind.name());
      RawPeer peer = connectPeer(credential);
      if (kind.isNode() || role == NodeRole.GATEWAY) {
        assertThat(peer.exchangeHello().getNodeCertificate())
            .isEqualTo(nodeCredential.certificate());
      } else {
        assertClosed(peer::exchangeHello);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void refusesMissingForeignExpiredRevokedAndUnlistedCertificates(
      NodeRole role, @TempDir Path foreignPath) throws Exception {
    Identity worker = new Identity(Kind.WORKER, "WORKER");
    Credential foreign =
        CertificateAuthority.createAuthority(foreignPath.resolve("authority"))
            .issueCredential(worker, foreignPath.resolve("worker"));
    Credential expired = directory.issueCredential(worker, Duration.ofMinutes(-1));
    Credential revoked = directory.issueCredential(worker);
    directory.revokeCertificate(revoked.certificate().getSerialNumber());
    Credential unlisted = issueCredential(Kind.WORKER, "unlisted");
    Credential wrongRole = issueCredential(Kind.GATEWAY, "WORKER");
    Credential valid = directory.issueCredential(worker);
    startNode(role);

    for (Credential credential :
        Arrays.asList(null, foreign, expired, revoked, unlisted, wrongRole)) {
      connectPeer(valid).exchangeHello();
      assertClosed(connectPeer(credential)::exchangeHello);
    }
  }

  @Test
  void revocationClosesOnlyConnectionsOfThatCertificate() throws Exception {
    startNode(NodeRole.GATEWAY);
    Credential previous = issueCredential(Kind.SUBSTATION, "sub-1");
    RawPeer revokedPeer = connectPeer(previous).exchangeHello();
    RawPeer validPeer = connectSubstation("sub-1");

    directory.revokeCertificate(previous.certificate().getSerialNumber());

    assertClosed(revokedPeer::readFrame);
    assertClosed(connectPeer(previous)::exchangeHello);
    validPeer.sendMessage(HEARTBEAT);
    assertThat(inbox.take()).isEqualTo(HEARTBEAT);
  }

  @Test
  void runningNodeReplacesItsConnectionsAfterRotation() throws Exception {
    startNode(NodeRole.GATEWAY);
    RawPeer peer = connectSubstation("sub-1");

    Credential rotated = directory.issueCredential(nodeCredential.identity());

    assertClosed(peer::readFrame);
    assertThat(connectSubstation("sub-1").sendMessage(HEARTBEAT).getNodeCertificate())
        .isEqualTo(rotated.certificate());
    assertThat(inbox.take()).isEqualTo(HEARTBEAT);
  }

  @Test
  void runningNodeReplacesAConnectionWhoseKeyIsExhausted() throws Exception {
    startNode(NodeRole.GATEWAY);
    RawPeer peer = connectSubstation("sub-1");

    System.setProperty(TlsSocket.KEY_LIMIT_PROPERTY, "1");
    try {
      assertClosed(peer::readFrame);
    } finally {
      System.clearProperty(TlsSocket.KEY_LIMIT_PROPERTY);
    }

    connectSubstation("sub-2").sendMessage(HEARTBEAT);
    assertThat(inbox.take()).isEqualTo(HEARTBEAT);
  }

  @Test
  void refusesNodeOfAnotherProtocolVersionByName() throws Exception {
    startNode(NodeRole.GATEWAY);
    Credential worker = directory.readCredential("WORKER");
    RawPeer older = connectPeer(worker).sendHello(1);

    assertThat(ByteBuffer.wrap(older.readFrame()).getInt()).isEqualTo(FormatVersions.NODE_PROTOCOL);
    assertClosed(older::readFrame);
    Transport transport = host.getEnvironment().transport();
    assertThat(transport.findVersionMismatch("WORKER"))
        .contains(
            "WORKER has protocol version 1, and GATEWAY has version "
                + FormatVersions.NODE_PROTOCOL);

    connectPeer(worker).exchangeHello().sendMessage(new StreamMessage.Entries(new byte[1]));
    assertThat(inbox.take()).isInstanceOf(StreamMessage.Entries.class);
    assertThat(transport.findVersionMismatch("WORKER")).isEmpty();
  }

  @Test
  void onlyNodeCertificatesHaveServerUsage() throws Exception {
    String serverAuth = "1.3.6.1.5.5.7.3.1";
    String clientAuth = "1.3.6.1.5.5.7.3.2";

    assertThat(directory.readCredential("GATEWAY").certificate().getExtendedKeyUsage())
        .containsExactly(clientAuth, serverAuth);
    assertThat(issueCredential(Kind.SUBSTATION, "sub-1").certificate().getExtendedKeyUsage())
        .containsExactly(clientAuth);
  }

  @Test
  void tellsClientWhyItsFrameIsRefusedAndServesOthers() throws Exception {
    startNode(NodeRole.GATEWAY);
    RawPeer validPeer = connectSubstation("valid");
    RawPeer newerPeer = connectPeer(issueCredential(Kind.SUBSTATION, "newer")).sendHello(99);
    newerPeer.readFrame();

    assertThat(newerPeer.readRejection()).contains("version 99", "version 1");
    assertThat(connectSubstation("malformed").sendFrame(new byte[] {126}).readRejection())
        .contains("malformed");
    assertThat(connectSubstation("oversized").sendBytes(new byte[] {127, 0, 0, 0}).readRejection())
        .contains("exceeds");
    assertThat(
            connectSubstation("forbidden")
                .sendMessage(new GatewayCommand.Poll(1, true))
                .readRejection())
        .contains("may not send Poll");
    Message longList = new SubstationRequest.Locate(Collections.nCopies(10_000, ""));
    assertThat(connectSubstation("list").sendMessage(longList).readRejection())
        .contains("limit of 4096");

    validPeer.sendMessage(
        new SubstationRequest.Inputs(1, new byte[SubstationRequest.MAX_INPUT_BYTES]));
    assertThat(inbox.take()).isInstanceOf(SubstationRequest.Inputs.class);
  }

  @Test
  void disconnectsClientThatExceedsItsRateAndServesOthers() throws Exception {
    startNode(NodeRole.GATEWAY);
    RawPeer validPeer = connectSubstation("valid");
    byte[] emptyFrames = new byte[Integer.BYTES * 8 * ClientLimits.FRAMES_PER_SECOND];

    assertThat(connectSubstation("flooding").sendBytes(emptyFrames).readRejection())
        .contains("flooding exceeds its rate limit");

    validPeer.sendMessage(HEARTBEAT);
    assertThat(inbox.take()).isEqualTo(HEARTBEAT);
  }

  @Test
  void limitsTheIncompleteFramesOfOneCertificate() throws Exception {
    startNode(NodeRole.GATEWAY);
    Credential viewer = issueCredential(Kind.VIEWER, "viewer");
    int bodyBytes = 2_000_000;
    byte[] incompleteFrame = ByteBuffer.allocate(bodyBytes).putInt(bodyBytes).array();
    for (int index = 0; index < 8; index++) {
      connectPeer(viewer).exchangeHello().sendBytes(incompleteFrame);
      // Stays below the rate limit.
      Thread.sleep(400);
    }

    RawPeer lastPeer = connectPeer(viewer).exchangeHello();
    Thread.startVirtualThread(new FutureTask<>(() -> lastPeer.sendBytes(incompleteFrame)));

    assertThat(lastPeer.readRejection()).contains("incomplete frames");
    connectSubstation("valid").sendMessage(HEARTBEAT);
    assertThat(inbox.take()).isEqualTo(HEARTBEAT);
  }

  @ParameterizedTest
  @EnumSource
  void refusesTheDataDirectoryOfAnotherClusterOrNode(NodeRole role, @TempDir Path foreignPath)
      throws IOException {
    Cluster cluster = directory.readCluster();
    ClusterDirectory foreign = new ClusterDirectory(foreignPath);
    foreign.createCluster(cluster);
    Path dataDirectory = directory.getDataDirectory(role.name());
    Credential owner = directory.readCredential(role.name());
    RoleHost.createNode(cluster, owner, dataDirectory).close();

    for (Credential other :
        List.of(
            foreign.readCredential(role.name()),
            directory.readCredential(role == NodeRole.WORKER ? "GATEWAY" : "WORKER"))) {
      assertThatThrownBy(() -> RoleHost.createNode(cluster, other, dataDirectory).close())
          .hasMessageContaining("belongs to another node or cluster");
    }
    RoleHost.createNode(cluster, directory.issueCredential(owner.identity()), dataDirectory)
        .close();
  }

  private static void assertClosed(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(SocketTimeoutException.class);
  }

  private void startNode(NodeRole role) throws IOException {
    node = directory.readCluster().getMember(role.name());
    nodeCredential = directory.readCredential(role.name());
    host =
        RoleHost.createNode(
            directory.readCluster(), nodeCredential, directory.getDataDirectory(role.name()));
    resources.add(host);
    host.start(new Recorder(inbox));
  }

  private Credential issueCredential(Kind kind, String name) throws IOException {
    return directory.issueCredential(new Identity(kind, name));
  }

  private RawPeer connectSubstation(String name) throws Exception {
    return connectPeer(issueCredential(Kind.SUBSTATION, name)).exchangeHello();
  }

  private RawPeer connectPeer(Credential credential) throws Exception {
    RawPeer peer = new RawPeer(node, credential, nodeCredential);
    resources.add(peer);
    return peer;
  }
}

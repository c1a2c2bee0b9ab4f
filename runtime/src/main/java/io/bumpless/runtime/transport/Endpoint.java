package io.bumpless.runtime.transport;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.cluster.AddressCache;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** What all connections of one process share: who it is, whom it knows, and its TLS contexts. */
final class Endpoint {
  final Credential credential;
  final Identity identity;

  /** Tells apart the processes that use one client credential. */
  final long instanceId;

  final TransportThreads threads;

  /** Takes each received message, on the cycle loop. */
  final BiConsumer<String, Message> receiver;

  final Codec<Message> codec = Codec.of(Message.class);
  final ClientLimits clientLimits = new ClientLimits(codec);
  private final Map<String, Member> membersByName = new ConcurrentHashMap<>();
  private final Map<String, String> versionMismatchesByNode = new ConcurrentHashMap<>();
  private volatile long clusterRevision;
  private final SslContext clientContext;
  private final SslContext serverContext;

  Endpoint(
      Cluster cluster,
      Credential credential,
      long instanceId,
      TransportThreads threads,
      BiConsumer<String, Message> receiver)
      throws IOException {
    this.credential = credential;
    this.identity = credential.identity();
    this.instanceId = instanceId;
    this.threads = threads;
    this.receiver = receiver;
    updateCluster(cluster);
    var keys = credential.getKeyManager();
    this.clientContext = buildContext(SslContextBuilder.forClient().keyManager(keys), credential);
    this.serverContext = buildContext(SslContextBuilder.forServer(keys), credential);
  }

  void updateCluster(Cluster cluster) {
    for (Member member : cluster.members()) {
      credential.addRevocations(member.revokedSerials());
      membersByName.put(member.name(), member);
    }
    cluster.removedMembers().forEach(member -> membersByName.remove(member.name()));
    clusterRevision = cluster.getRevision();
    List<Member> peers =
        identity.kind().isNode() ? cluster.members() : cluster.getMembers(NodeRole.GATEWAY);
    AddressCache.getShared().prefetchHosts(peers.stream().map(Member::host).toList());
  }

  /** Records the result of the last version check of {@code peer}, which is null if it passed. */
  void recordVersionMismatch(Identity peer, @Nullable String mismatch) {
    if (peer.kind().isNode()) {
      versionMismatchesByNode.compute(peer.name(), (_, _) -> mismatch);
    }
  }

  @Nullable String findVersionMismatch(String node) {
    return versionMismatchesByNode.get(node);
  }

  long getClusterRevision() {
    return clusterRevision;
  }

  @Nullable Member findMember(String name) {
    return membersByName.get(name);
  }

  List<String> getNodeNames(NodeRole role) {
    return membersByName.values().stream()
        .filter(member -> member.role() == role)
        .map(Member::name)
        .sorted()
        .toList();
  }

  SSLEngine createEngine(boolean isOutbound) {
    return (isOutbound ? clientContext : serverContext).newEngine(UnpooledByteBufAllocator.DEFAULT);
  }

  private SslContext buildContext(SslContextBuilder builder, Credential credential)
      throws IOException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .clientAuth(ClientAuth.REQUIRE)
        .endpointIdentificationAlgorithm(null)
        .trustManager(credential.createTrustManager(this::isKnownPeer))
        .build();
  }

  /** A node must be in the cluster file with its role, and clients connect to gateways only. */
  private boolean isKnownPeer(Identity peer) {
    if (!peer.kind().isNode()) {
      return identity.kind() == Identity.Kind.GATEWAY;
    }
    Member member = membersByName.get(peer.name());
    return member != null && peer.kind() == Identity.Kind.fromRole(member.role());
  }
}

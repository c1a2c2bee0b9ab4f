package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.codec.ChunkArrays;
import io.bumpless.runtime.EntrySender;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Transport} over TCP, with mutual TLS 1.3. */
public final class NettyTransport implements Transport {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);

  /**
   * Bulk messages have no known size until the bulk loop encodes them, so their count is bounded.
   */
  private static final int MAX_UNENCODED_BULK_COUNT = 64;

  private final Endpoint endpoint;
  private final PoolGroup cyclePools;
  private final PoolGroup bulkPools;
  private final ConnectionPool cyclePool;
  private final ConnectionPool bulkPool;
  private final AtomicInteger unencodedBulkCount = new AtomicInteger();

  /**
   * Creates a transport that connects to nobody yet.
   *
   * @param instanceId random; tells apart the processes that use one client credential
   * @param receiver takes each message and the name of its sender, on the cycle loop
   */
  public NettyTransport(
      Cluster cluster,
      Credential credential,
      long instanceId,
      TransportThreads threads,
      BiConsumer<String, Message> receiver)
      throws IOException {
    this.endpoint = new Endpoint(cluster, credential, instanceId, threads, receiver);
    cyclePools =
        new PoolGroup(endpoint, TrafficClass.CYCLE, threads.cycleLoop(), threads.clientLoops());
    bulkPools = new PoolGroup(endpoint, TrafficClass.BULK, threads.bulkLoop(), List.of());
    cyclePool = cyclePools.mainPool;
    bulkPool = bulkPools.mainPool;
  }

  /** Starts watching connections, and opens a node's port. It blocks. */
  public void start() throws IOException {
    cyclePools.startTimeoutChecks();
    bulkPools.startTimeoutChecks();
    if (endpoint.identity.kind().isNode()) {
      Member member = requireNonNull(endpoint.findMember(endpoint.identity.name()));
      new PortListener(Socket.newSocketStream(), cyclePools, bulkPools).open(member);
      LOGGER.info("{} listens on {}:{}", member.name(), member.host(), member.port());
    }
  }

  /** Adopts a newer revision of the cluster file. Any thread may call it. */
  public void updateCluster(Cluster cluster) {
    endpoint.updateCluster(cluster);
  }

  @Override
  public long getClusterRevision() {
    return endpoint.getClusterRevision();
  }

  @Override
  public Optional<String> findVersionMismatch(String node) {
    return Optional.ofNullable(endpoint.findVersionMismatch(node));
  }

  @Override
  public List<String> getNodeNames(NodeRole role) {
    return endpoint.getNodeNames(role);
  }

  /** Writes the cycle messages of this turn. */
  public void flush() {
    cyclePools.flushMessages();
  }

  @Override
  public void send(String peer, TrafficClass trafficClass, Message message) {
    if (isThisNode(peer)) {
      cyclePool.eventLoop.execute(() -> endpoint.receiver.accept(peer, message));
    } else if (trafficClass == TrafficClass.CYCLE) {
      cyclePool.sendMessage(peer, message);
    } else {
      unencodedBulkCount.incrementAndGet();
      bulkPool.eventLoop.execute(() -> sendBulkMessage(peer, message));
    }
  }

  @Override
  public boolean isWritable(String peer, TrafficClass trafficClass) {
    if (isThisNode(peer)) {
      return true;
    }
    return trafficClass == TrafficClass.CYCLE
        ? cyclePool.isWritable(peer)
        : unencodedBulkCount.get() < MAX_UNENCODED_BULK_COUNT && bulkPool.isWritable(peer);
  }

  @Override
  public long getBulkProgress(String peer) {
    return bulkPool.getProgress(peer);
  }

  @Override
  public boolean probeNode(String node) {
    Dialer dialer = cyclePool.findDialer(node);
    Connection connection = dialer == null ? null : dialer.openConnection();
    return connection != null && connection.requestReceipt();
  }

  @Override
  public boolean isInOtherZone(String node) {
    Member own = endpoint.findMember(endpoint.identity.name());
    Member other = endpoint.findMember(node);
    return own != null && other != null && !own.zone().equals(other.zone());
  }

  @Override
  public EntrySender getEntrySender(String peer) {
    Dialer dialer = isThisNode(peer) ? null : cyclePool.findDialer(peer);
    return dialer != null ? dialer : Transport.super.getEntrySender(peer);
  }

  @Override
  public boolean mayActFor(String peer, String substation) {
    Identity identity = findIdentity(peer);
    return identity != null && MessagePolicy.mayActFor(identity, substation);
  }

  @Override
  public void scaleClientFrameRate(int factor) {
    endpoint.clientLimits.scaleFrameRate(factor);
  }

  @Override
  public void scaleClientByteRate(int factor) {
    endpoint.clientLimits.scaleByteRate(factor);
  }

  @Override
  public boolean mayReadResults(String peer) {
    Identity identity = findIdentity(peer);
    return identity != null && MessagePolicy.mayReadResults(identity);
  }

  private boolean isThisNode(String peer) {
    return peer.equals(endpoint.identity.name()) && endpoint.identity.kind().isNode();
  }

  private @Nullable Identity findIdentity(String peer) {
    Identity identity = cyclePool.findIdentity(peer);
    return identity != null ? identity : bulkPool.findIdentity(peer);
  }

  private void sendBulkMessage(String peer, Message message) {
    try {
      bulkPool.sendMessage(peer, message);
      if (message instanceof TransferMessage.Chunk chunk) {
        ChunkArrays.releaseArray(chunk.bytes());
      }
      bulkPool.flushConnections();
    } finally {
      unencodedBulkCount.decrementAndGet();
    }
  }
}

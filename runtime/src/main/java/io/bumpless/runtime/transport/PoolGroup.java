package io.bumpless.runtime.transport;

import io.bumpless.runtime.Transport.TrafficClass;
import io.bumpless.runtime.security.Identity;
import io.netty.channel.IoEventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The pools of one traffic class. The main pool has every node, and the first clients. A gateway's
 * client pools do the handshakes, and keep the further clients, because the system calls and
 * encryption for thousands of them exceed one thread. See journal/client-loops.md.
 */
final class PoolGroup {
  /** A few concentrators cost the main loop less than handing their messages over would. */
  static final int MAX_MAIN_CLIENT_COUNT = 32;

  final TrafficClass trafficClass;
  final InboundRegistry inbound = new InboundRegistry();
  final AtomicInteger connectionCount = new AtomicInteger();
  final ConnectionPool mainPool;
  private final List<ConnectionPool> clientPools;
  private final AtomicInteger mainClientCount = new AtomicInteger();
  private int acceptedCount;

  PoolGroup(
      Endpoint endpoint,
      TrafficClass trafficClass,
      IoEventLoop mainLoop,
      List<IoEventLoop> clientLoops) {
    this.trafficClass = trafficClass;
    mainPool = new ConnectionPool(endpoint, this, mainLoop);
    clientPools =
        clientLoops.stream().map(loop -> new ConnectionPool(endpoint, this, loop)).toList();
  }

  void startTimeoutChecks() {
    mainPool.startTimeoutChecks();
    clientPools.forEach(ConnectionPool::startTimeoutChecks);
  }

  /** Returns the pool on whose loop the port is polled. */
  ConnectionPool getListenerPool() {
    return clientPools.isEmpty() ? mainPool : clientPools.getFirst();
  }

  /** Returns the pool for an accepted socket. Call it on the loop that polls the port. */
  ConnectionPool selectHandshakePool() {
    return clientPools.isEmpty()
        ? mainPool
        : clientPools.get(Math.floorMod(acceptedCount++, clientPools.size()));
  }

  /**
   * Returns true if the connection of {@code peer} belongs in the main pool. It must then call
   * {@link #leaveMainPool} when it closes. Any thread may call it.
   */
  boolean enterMainPool(Identity peer) {
    return peer.kind().isNode()
        || mainClientCount.getAndUpdate(count -> Math.min(count + 1, MAX_MAIN_CLIENT_COUNT))
            < MAX_MAIN_CLIENT_COUNT;
  }

  void leaveMainPool(Identity peer) {
    if (!peer.kind().isNode()) {
      mainClientCount.decrementAndGet();
    }
  }

  /** Writes what the main loop has sent in this turn. Call it on that loop. */
  void flushMessages() {
    for (int index = 0; index < clientPools.size(); index++) {
      clientPools.get(index).outgoing.flush();
    }
    mainPool.flushConnections();
  }
}

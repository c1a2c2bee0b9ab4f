package io.bumpless.node.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Detects the start and the end of a partition on the Raft port. gRPC keeps a connection whose
 * packets are dropped, and TCP then waits up to two minutes between retransmissions. The kernel of
 * a peer that is merely slow still accepts a probe, so its connections are left alone.
 */
final class PeerProber implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 500;
  private static final long RETRY_INTERVAL_NS = 100_000_000;
  private static final long REACHABLE_INTERVAL_NS = 1_000_000_000;

  private final Function<String, InetSocketAddress> addressResolver;
  private final Consumer<String> onReachableAgain;
  private final Set<String> probedPeers = ConcurrentHashMap.newKeySet();
  private final Set<String> unreachablePeers = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  /** Both functions may block. */
  PeerProber(
      Function<String, InetSocketAddress> addressResolver, Consumer<String> onReachableAgain) {
    this.addressResolver = addressResolver;
    this.onReachableAgain = onReachableAgain;
  }

  /** Probes {@code peer} in the background until it is reachable, unless that is under way. */
  void startProbing(String peer) {
    if (probedPeers.add(peer)) {
      Thread.startVirtualThread(() -> probePeer(peer));
    }
  }

  /** Returns true if the last probe of {@code peer} has failed. */
  boolean isUnreachable(String peer) {
    return unreachablePeers.contains(peer);
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void probePeer(String peer) {
    while (!isClosed && !isReachable(peer)) {
      unreachablePeers.add(peer);
      LockSupport.parkNanos(RETRY_INTERVAL_NS);
    }
    if (unreachablePeers.remove(peer) && !isClosed) {
      onReachableAgain.accept(peer);
    }
    LockSupport.parkNanos(REACHABLE_INTERVAL_NS);
    probedPeers.remove(peer);
  }

  private boolean isReachable(String peer) {
    try (Socket socket = new Socket()) {
      socket.connect(addressResolver.apply(peer), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}

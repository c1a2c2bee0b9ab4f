package io.bumpless.runtime.transport;

import io.bumpless.runtime.EntrySender;
import io.bumpless.runtime.Transport.TrafficClass;
import io.bumpless.runtime.cluster.AddressCache;
import io.bumpless.runtime.cluster.Member;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the connection of one traffic class to one node open, for as long as it is used. */
final class Dialer implements EntrySender {
  private static final long RETRY_INTERVAL_NS = 200_000_000;

  private final ConnectionPool pool;
  private final Endpoint endpoint;
  private final Member member;
  private final boolean hasPeerPrecedence;
  private volatile @Nullable Connection connection;
  private volatile boolean hasFailed;
  private int failedAttemptCount;
  private boolean isResolving;
  private volatile long nextAttemptNs = System.nanoTime();

  Dialer(ConnectionPool pool, Endpoint endpoint, Member member) {
    this.pool = pool;
    this.endpoint = endpoint;
    this.member = member;
    hasPeerPrecedence = member.name().compareTo(endpoint.identity.name()) < 0;
  }

  /** Returns the connection, which may still be opening, or null between attempts. */
  @Nullable Connection openConnection() {
    if (isAttemptDue()) {
      Connection opening = pool.addConnection(member);
      opening.setFailedAttemptCount(failedAttemptCount);
      connection = opening;
      nextAttemptNs = System.nanoTime() + RETRY_INTERVAL_NS;
      opening.setCloseListener(
          () -> {
            hasFailed = true;
            failedAttemptCount = opening.getPeerName() == null ? failedAttemptCount + 1 : 0;
            connection = null;
          });
      startLookup();
    }
    return connection;
  }

  /** Returns the connection for the next message, which may still be opening, or null. */
  @Nullable Connection selectConnection() {
    Connection shared = findSharedConnection();
    return shared != null ? shared : openConnection();
  }

  @Nullable Connection getConnection() {
    return connection;
  }

  /** Also reconnects, because a sender that waits for a writable connection sends nothing. */
  boolean isWritable() {
    Connection shared = findSharedConnection();
    if (shared != null) {
      return shared.hasShortQueue();
    }
    Connection current = connection;
    if (current == null) {
      if (isAttemptDue()) {
        pool.eventLoop.execute(this::openConnection);
      }
      return !hasFailed;
    }
    return current.hasShortQueue() && (!hasFailed || current.getPeerName() != null);
  }

  @Override
  public boolean sendEntries(byte[] batch, int sizeBytes) {
    Connection current = selectConnection();
    if (current != null) {
      current.sendEntries(batch, sizeBytes);
    }
    return isWritable();
  }

  /**
   * Returns the peer's cycle connection if this side should send on it too, so that TCP's
   * acknowledgements travel with the messages. If both have dialed, the lower name's is used.
   */
  private @Nullable Connection findSharedConnection() {
    return pool.trafficClass == TrafficClass.CYCLE && (hasPeerPrecedence || connection == null)
        ? pool.findInbound(member.name())
        : null;
  }

  private boolean isAttemptDue() {
    return connection == null && System.nanoTime() - nextAttemptNs >= 0;
  }

  /**
   * A lookup that outlasts its attempt serves the next one. A replacement machine may have another
   * address, so each attempt reads it from the cluster file.
   */
  private void startLookup() {
    if (isResolving) {
      return;
    }
    isResolving = true;
    Member current = Objects.requireNonNullElse(endpoint.findMember(member.name()), member);
    InetAddress literal = AddressCache.parseLiteral(current.host());
    if (literal != null) {
      pool.eventLoop.execute(() -> finishLookup(new InetSocketAddress(literal, current.port())));
    } else {
      // The lookup may have to start a thread, for which the event loop must not wait.
      endpoint.threads.connector().execute(() -> resolveAddress(current));
    }
  }

  private void resolveAddress(Member current) {
    var _ =
        AddressCache.getShared()
            .lookUpHost(current.host())
            .thenApply(addresses -> new InetSocketAddress(addresses.getFirst(), current.port()))
            .exceptionally(_ -> InetSocketAddress.createUnresolved(current.host(), current.port()))
            .thenAcceptAsync(this::finishLookup, pool.eventLoop);
  }

  private void finishLookup(InetSocketAddress address) {
    isResolving = false;
    Connection opening = connection;
    if (opening != null) {
      opening.connect(address);
    }
  }
}

package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.bumpless.runtime.cluster.Member;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Keeps the connection of one traffic class to one node open, for as long as it is used. */
final class Dialer {
  private static final long RETRY_INTERVAL_NS = 200_000_000;

  private final ConnectionPool pool;
  private final Endpoint endpoint;
  private final Member member;
  private volatile @Nullable Connection connection;
  private volatile boolean hasFailed;
  private int failedAttemptCount;
  private volatile long nextAttemptNs = System.nanoTime();

  Dialer(ConnectionPool pool, Endpoint endpoint, Member member) {
    this.pool = pool;
    this.endpoint = endpoint;
    this.member = member;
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
      endpoint.threads.connector().execute(() -> resolveAddress(opening));
    }
    return connection;
  }

  /** Also reconnects, because a sender that waits for a writable connection sends nothing. */
  boolean isWritable() {
    Connection current = connection;
    if (current == null) {
      if (isAttemptDue()) {
        pool.eventLoop.execute(this::openConnection);
      }
      return !hasFailed;
    }
    return current.hasShortQueue() && (!hasFailed || current.getPeerName() != null);
  }

  private boolean isAttemptDue() {
    return connection == null && System.nanoTime() - nextAttemptNs >= 0;
  }

  /** Blocks, so it runs off the event loop. A replacement machine may have another address. */
  private void resolveAddress(Connection opening) {
    Member current = requireNonNull(endpoint.findMember(member.name()));
    InetSocketAddress address = new InetSocketAddress(current.host(), current.port());
    pool.eventLoop.execute(() -> opening.connect(address));
  }
}

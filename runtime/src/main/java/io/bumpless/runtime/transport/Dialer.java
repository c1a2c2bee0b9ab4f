package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.bumpless.runtime.cluster.Member;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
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
      Channel channel = new EpollSocketChannel();
      Connection opening = pool.addConnection(channel, member);
      opening.setFailedAttemptCount(failedAttemptCount);
      connection = opening;
      nextAttemptNs = System.nanoTime() + RETRY_INTERVAL_NS;
      var _ = pool.eventLoop.register(channel);
      channel
          .closeFuture()
          .addListener(
              _ -> {
                hasFailed = true;
                failedAttemptCount = opening.getPeerName() == null ? failedAttemptCount + 1 : 0;
                connection = null;
              });
      endpoint.threads.connector().execute(() -> connectChannel(channel, opening));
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

  /** Resolving the host name blocks, so this runs off the event loop. */
  private void connectChannel(Channel channel, Connection opening) {
    // A replacement machine may have another address.
    Member current = requireNonNull(endpoint.findMember(member.name()));
    channel
        .connect(new InetSocketAddress(current.host(), current.port()))
        .addListener(
            attempt -> {
              if (attempt.isSuccess()) {
                var _ =
                    channel.writeAndFlush(
                        Unpooled.buffer(1).writeByte(pool.trafficClass.ordinal()));
                opening.startHandshake();
              } else {
                opening.closeWithCause(attempt.cause());
              }
            });
  }
}

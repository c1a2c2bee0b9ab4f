package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.runtime.Transport.TrafficClass;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Identity;
import io.netty.channel.IoEventLoop;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one traffic class on one event loop, confined to that loop unless a method
 * says otherwise. Messages to a node use the connection that its {@link Dialer} selects; messages
 * to a client use the one that the client opened.
 */
final class ConnectionPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);
  private static final long CHECK_INTERVAL_MS = 500;
  private static final int MAX_SILENT_CYCLE_CHECK_COUNT = 4;

  /** The peer's bulk loop has a low priority, so it gets more time. */
  private static final int MAX_SILENT_BULK_CHECK_COUNT = 8;

  /**
   * After a certificate rotation, all connections are replaced within about this many timeout
   * checks.
   */
  private static final int ROTATION_CHECK_COUNT = 60;

  private static final int MAX_CONNECTION_COUNT = 32_768;

  /** The count of messages waiting for a client loop at which its connections are not writable. */
  private static final int MAX_OUTGOING_COUNT = 32_768;

  private static final int MAX_LOGGED_FAILURES_PER_CHECK = 4;

  final TrafficClass trafficClass;
  final IoEventLoop eventLoop;
  final TlsSocket.Buffers buffers = new TlsSocket.Buffers();
  final EntriesCodec entriesCodec;
  final PoolGroup group;

  /** The messages from the main loop to this pool's connections. Confined to the main loop. */
  final MessageBatch outgoing;

  private final MessageBatch received;
  private final Endpoint endpoint;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Map<String, Dialer> dialersByName = new ConcurrentHashMap<>();
  private final List<Connection> unflushedConnections = new ArrayList<>();
  private final ByteSink sink = new ByteSink();
  private int loggedFailureCount;

  ConnectionPool(Endpoint endpoint, PoolGroup group, IoEventLoop eventLoop) {
    this.endpoint = endpoint;
    this.entriesCodec = new EntriesCodec(endpoint.codec);
    this.group = group;
    this.trafficClass = group.trafficClass;
    this.eventLoop = eventLoop;
    outgoing = new MessageBatch(eventLoop, this::sendHandedOver, this::flushConnections);
    received = new MessageBatch(endpoint.threads.cycleLoop(), Connection::deliverMessage, () -> {});
  }

  void startTimeoutChecks() {
    // The loop itself closes only the sockets that it is polling.
    eventLoop.terminationFuture().addListener(_ -> closeConnections());
    var _ =
        eventLoop.scheduleWithFixedDelay(
            this::checkTimeouts, CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  void sendMessage(String peer, Message message) {
    Dialer dialer = findDialer(peer);
    Connection connection =
        dialer != null ? dialer.selectConnection() : group.inbound.findConnection(peer);
    ConnectionPool owner = connection == null ? null : connection.getPool();
    if (equals(owner)) {
      requireNonNull(connection).sendMessage(message);
    } else if (owner != null) {
      owner.outgoing.addMessage(requireNonNull(connection), message);
    }
  }

  /** Passes {@code message} to the cycle loop, once this loop has read its ready sockets. */
  void queueReceived(Connection connection, Message message) {
    if (received.isEmpty()) {
      eventLoop.execute(received::flush);
    }
    received.addMessage(connection, message);
  }

  void flushConnections() {
    for (int index = 0; index < unflushedConnections.size(); index++) {
      unflushedConnections.get(index).flushFrames();
    }
    unflushedConnections.clear();
  }

  /** Any thread may call it. */
  boolean isWritable(String peer) {
    Dialer dialer = findDialer(peer);
    if (dialer != null) {
      return dialer.isWritable();
    }
    Connection connection = group.inbound.findConnection(peer);
    return connection != null
        && connection.hasShortQueue()
        && connection.getPool().outgoing.getPendingCount() < MAX_OUTGOING_COUNT;
  }

  /** Combines the {@link ProgressTracker} of both directions. Any thread may call it. */
  long getProgress(String peer) {
    Dialer dialer = dialersByName.get(peer);
    return Stream.of(
            dialer == null ? null : dialer.getConnection(), group.inbound.findConnection(peer))
        .mapToLong(connection -> connection == null ? 0 : connection.getProgress())
        .sum();
  }

  /** Returns the identity of a peer that is connected to this process. Any thread may call it. */
  @Nullable Identity findIdentity(String peer) {
    Connection connection = group.inbound.findConnection(peer);
    return connection == null ? null : connection.getPeer();
  }

  /** Returns the connection of this pool that {@code peer} has opened. Any thread may call it. */
  @Nullable Connection findInbound(String peer) {
    Connection connection = group.inbound.findConnection(peer);
    return connection != null && equals(connection.getPool()) ? connection : null;
  }

  /** Takes over a socket that a peer opened. */
  void acceptSocket(Socket socket) {
    Connection connection = addConnection(null);
    connection.accept(socket);
    if (group.connectionCount.get() > MAX_CONNECTION_COUNT) {
      connection.closeWithCause(
          new IOException("the limit of " + MAX_CONNECTION_COUNT + " connections is reached"));
    }
  }

  Connection addConnection(@Nullable Member dialedMember) {
    Connection connection = new Connection(this, endpoint, dialedMember);
    connections.add(connection);
    group.connectionCount.incrementAndGet();
    return connection;
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
    group.connectionCount.decrementAndGet();
    String name = connection.getPeerName();
    if (name != null) {
      group.inbound.removeConnection(name, connection);
    }
  }

  /** Finishes this loop's work on {@code connection}, which the main pool then adopts. */
  void releaseConnection(Connection connection) {
    received.flush();
    flushConnections();
    connections.remove(connection);
  }

  void adoptConnection(Connection connection) {
    connections.add(connection);
  }

  void addUnflushed(Connection connection) {
    unflushedConnections.add(connection);
  }

  ByteSink getEmptySink() {
    sink.clear();
    return sink;
  }

  /** Logging formats text and may block, so it runs off the event loop. */
  void logFailure(@Nullable Object peer, Throwable cause) {
    // Stopping the endpoint aborts pending connections, which is not a failure of the peer.
    if (!eventLoop.isShuttingDown() && loggedFailureCount++ < MAX_LOGGED_FAILURES_PER_CHECK) {
      endpoint
          .threads
          .connector()
          .execute(
              () ->
                  LOGGER.warn(
                      "Closed the {} connection with {}: {}",
                      trafficClass,
                      peer,
                      describeFailure(cause)));
    }
  }

  /** Includes the root cause, because TLS wraps a refused certificate in a generic exception. */
  static String describeFailure(Throwable failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    String description = failure.toString();
    return description.contains(String.valueOf(root.getMessage()))
        ? description
        : description + ": " + root;
  }

  @Nullable Dialer findDialer(String peer) {
    Dialer dialer = dialersByName.get(peer);
    Member member = dialer == null ? endpoint.findMember(peer) : null;
    return member == null
        ? dialer
        : dialersByName.computeIfAbsent(peer, _ -> new Dialer(this, endpoint, member));
  }

  /** A connection that has just moved to the main pool loses the message. */
  private void sendHandedOver(Connection connection, Message message) {
    if (equals(connection.getPool())) {
      connection.sendMessage(message);
    }
  }

  private void closeConnections() {
    for (Connection connection : List.copyOf(connections)) {
      connection.closeWithCause(new IOException("this process is stopping"));
    }
  }

  /** Closes only a few at a time, so that every message keeps its other paths. */
  private void closeOutdatedConnections() {
    int maxCount = 1 + connections.size() / ROTATION_CHECK_COUNT;
    List<Connection> outdated = new ArrayList<>();
    for (Connection connection : connections) {
      if (outdated.size() < maxCount && connection.findRenewalReason() != null) {
        outdated.add(connection);
      }
    }
    for (Connection connection : outdated) {
      connection.closeWithCause(new IOException(connection.findRenewalReason()));
    }
  }

  private void checkTimeouts() {
    loggedFailureCount = 0;
    closeOutdatedConnections();
    for (Connection connection : List.copyOf(connections)) {
      connection.recheckPeer();
      if (trafficClass == TrafficClass.BULK) {
        connection.checkBacklog();
      }
      connection.checkTimeouts(
          trafficClass == TrafficClass.CYCLE
              ? MAX_SILENT_CYCLE_CHECK_COUNT
              : MAX_SILENT_BULK_CHECK_COUNT);
    }
    flushConnections();
  }
}

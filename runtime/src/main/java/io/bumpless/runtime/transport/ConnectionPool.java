package io.bumpless.runtime.transport;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.runtime.Transport.TrafficClass;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Identity;
import io.netty.channel.IoEventLoop;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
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
 * The connections of one traffic class, confined to that class's event loop unless a method says
 * otherwise. Messages to a node use the connection that its {@link Dialer} selects; messages to a
 * client use the one that the client opened.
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
  private static final int MAX_CONNECTIONS_PER_SUBSTATION = 8;
  private static final int MAX_LOGGED_FAILURES_PER_CHECK = 4;

  final TrafficClass trafficClass;
  final IoEventLoop eventLoop;
  final TlsSocket.Buffers buffers = new TlsSocket.Buffers();
  final EntriesCodec entriesCodec;
  private final Endpoint endpoint;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Map<String, Dialer> dialersByName = new ConcurrentHashMap<>();
  private final Map<String, Connection> inboundByName = new ConcurrentHashMap<>();
  private final Map<String, Deque<Connection>> inboundBySubstation = new HashMap<>();
  private final List<Connection> unflushedConnections = new ArrayList<>();
  private final ByteSink sink = new ByteSink();
  private int loggedFailureCount;

  ConnectionPool(Endpoint endpoint, TrafficClass trafficClass, IoEventLoop eventLoop) {
    this.endpoint = endpoint;
    this.entriesCodec = new EntriesCodec(endpoint.codec);
    this.trafficClass = trafficClass;
    this.eventLoop = eventLoop;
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
    Connection connection = dialer != null ? dialer.selectConnection() : inboundByName.get(peer);
    if (connection != null) {
      connection.sendMessage(message);
    }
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
    Connection connection = inboundByName.get(peer);
    return connection != null && connection.hasShortQueue();
  }

  /** Combines the {@link ProgressTracker} of both directions. Any thread may call it. */
  long getProgress(String peer) {
    Dialer dialer = dialersByName.get(peer);
    return Stream.of(dialer == null ? null : dialer.getConnection(), inboundByName.get(peer))
        .mapToLong(connection -> connection == null ? 0 : connection.getProgress())
        .sum();
  }

  /** Returns the identity of a peer that is connected to this process. Any thread may call it. */
  @Nullable Identity findIdentity(String peer) {
    Connection connection = inboundByName.get(peer);
    return connection == null ? null : connection.getPeer();
  }

  /** Returns the connection that {@code peer} has opened. Any thread may call it. */
  @Nullable Connection findInbound(String peer) {
    return inboundByName.get(peer);
  }

  /** Takes over a socket that a peer opened. */
  void acceptSocket(Socket socket) {
    Connection connection = addConnection(null);
    connection.accept(socket);
    if (connections.size() > MAX_CONNECTION_COUNT) {
      connection.closeWithCause(
          new IOException("the limit of " + MAX_CONNECTION_COUNT + " connections is reached"));
    }
  }

  Connection addConnection(@Nullable Member dialedMember) {
    Connection connection = new Connection(this, endpoint, dialedMember);
    connections.add(connection);
    return connection;
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
    String name = connection.getPeerName();
    if (name != null) {
      inboundByName.remove(name, connection);
    }
  }

  /** Makes an authenticated inbound connection the only one of {@code name}. */
  void registerInbound(String name, Identity identity, Connection connection) {
    Connection previous = inboundByName.put(name, connection);
    if (previous != null) {
      previous.closeWithCause(new IOException("the peer has connected again"));
    }
    if (identity.kind() == Identity.Kind.SUBSTATION) {
      Deque<Connection> own =
          inboundBySubstation.computeIfAbsent(identity.name(), _ -> new ArrayDeque<>());
      own.removeIf(each -> !connections.contains(each));
      own.addLast(connection);
      if (own.size() > MAX_CONNECTIONS_PER_SUBSTATION) {
        own.removeFirst()
            .closeWithCause(
                new IOException(
                    "the substation has more than "
                        + MAX_CONNECTIONS_PER_SUBSTATION
                        + " connections"));
      }
    }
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

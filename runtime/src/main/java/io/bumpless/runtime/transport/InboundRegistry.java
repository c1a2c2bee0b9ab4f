package io.bumpless.runtime.transport;

import io.bumpless.runtime.security.Identity;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The authenticated connections of one traffic class that peers have opened. Thread-safe. */
final class InboundRegistry {
  private static final int MAX_CONNECTIONS_PER_SUBSTATION = 8;

  private final Map<String, Connection> connectionsByName = new ConcurrentHashMap<>();
  private final Map<String, Deque<Connection>> connectionsBySubstation = new ConcurrentHashMap<>();

  @Nullable Connection findConnection(String name) {
    return connectionsByName.get(name);
  }

  /** Makes {@code connection} the only one of {@code name}. */
  void addConnection(String name, Identity identity, Connection connection) {
    Connection previous = connectionsByName.put(name, connection);
    if (previous != null) {
      previous.closeLater("the peer has connected again");
    }
    if (identity.kind() == Identity.Kind.SUBSTATION) {
      connectionsBySubstation.compute(
          identity.name(),
          (_, known) -> {
            Deque<Connection> own = known == null ? new ArrayDeque<>() : known;
            own.removeIf(each -> !each.equals(connectionsByName.get(each.getPeerName())));
            own.addLast(connection);
            if (own.size() > MAX_CONNECTIONS_PER_SUBSTATION) {
              own.removeFirst()
                  .closeLater(
                      "the substation has more than "
                          + MAX_CONNECTIONS_PER_SUBSTATION
                          + " connections");
            }
            return own;
          });
    }
  }

  void removeConnection(String name, Connection connection) {
    connectionsByName.remove(name, connection);
  }
}

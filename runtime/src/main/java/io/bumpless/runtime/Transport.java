package io.bumpless.runtime;

import io.bumpless.protocol.Message;

/**
 * Sends messages to peers by name. Sending never blocks and connects on demand. A message may be
 * lost, delayed, duplicated or reordered, so every protocol retries and is idempotent.
 *
 * <p>A client has no address: it is reachable under its sender name while its connection lasts.
 */
public interface Transport {

  /**
   * Each class of traffic has its own connection, so that bulk data never queues ahead of a cycle.
   */
  enum TrafficClass {
    CYCLE,
    BULK
  }

  /** Queues {@code message}, which must not be modified afterwards. The peer may be this node. */
  void send(String peer, TrafficClass trafficClass, Message message);

  default void send(String peer, Message message) {
    send(peer, TrafficClass.CYCLE, message);
  }

  /**
   * Returns false while the queue to {@code peer} is long or its connection is known to be down.
   */
  boolean isWritable(String peer, TrafficClass trafficClass);

  /** Returns true if the connected client {@code peer} may send and receive for a substation. */
  default boolean mayActFor(String peer, String substation) {
    return false;
  }

  /** Returns true if the connected client {@code peer} may read every substation's results. */
  default boolean mayReadResults(String peer) {
    return false;
  }

  /** Returns the revision of the cluster file from which this transport knows its peers. */
  default long getClusterRevision() {
    return 0;
  }
}

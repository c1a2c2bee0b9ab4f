package io.bumpless.runtime;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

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

  /**
   * Checks the connection to {@code node} in the background, and returns true if it is established.
   * Repeated calls notice within seconds that the node has stopped or started answering.
   */
  default boolean probeNode(String node) {
    return isWritable(node, TrafficClass.CYCLE);
  }

  /**
   * Returns a number that changes while a bulk message to or from {@code peer} is under way on a
   * link that needs long for it. Any thread may call it.
   */
  default long getBulkProgress(String peer) {
    return 0;
  }

  /** Returns true if {@code node} is in another zone than this process. */
  default boolean isInOtherZone(String node) {
    return false;
  }

  /** Returns a sender of {@link StreamMessage.Entries} to the node {@code peer}. */
  default EntrySender getEntrySender(String peer) {
    return (batch, sizeBytes) -> {
      send(peer, new StreamMessage.Entries(Arrays.copyOf(batch, sizeBytes)));
      return isWritable(peer, TrafficClass.CYCLE);
    };
  }

  /** Returns true if the connected client {@code peer} may send and receive for a substation. */
  default boolean mayActFor(String peer, String substation) {
    return false;
  }

  /** Multiplies the frames per second that a client may send by {@code factor}. */
  default void scaleClientFrameRate(int factor) {}

  /** Multiplies the bytes per second that a client may send by {@code factor}. */
  default void scaleClientByteRate(int factor) {}

  /** Returns true if the connected client {@code peer} may read every substation's results. */
  default boolean mayReadResults(String peer) {
    return false;
  }

  /**
   * Names both protocol versions if the last connection with {@code node} was refused for its
   * version.
   */
  default Optional<String> findVersionMismatch(String node) {
    return Optional.empty();
  }

  /** Returns the sorted names of the nodes that have {@code role}. */
  default List<String> getNodeNames(NodeRole role) {
    return List.of();
  }

  /** Returns the revision of the cluster file from which this transport knows its peers. */
  default long getClusterRevision() {
    return 0;
  }
}

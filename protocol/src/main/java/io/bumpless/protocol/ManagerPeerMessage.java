package io.bumpless.protocol;

import org.jspecify.annotations.Nullable;

/** Between managers, outside the Raft protocol: how a restarted one catches up before it votes. */
public sealed interface ManagerPeerMessage extends Message {

  /** Asks for the receiver's {@link Position}. */
  record Recover(long requestId) implements ManagerPeerMessage {}

  /**
   * The sender's Raft term and the end of its log.
   *
   * @param leader the leader of {@code term}, if the sender knows one
   * @param lastIndex -1 for an empty log
   */
  record Position(long requestId, long term, @Nullable String leader, long lastTerm, long lastIndex)
      implements ManagerPeerMessage {}

  /** Asks for the {@link ImageChunk} at {@code offset}. */
  record FetchImage(long requestId, int offset) implements ManagerPeerMessage {}

  /** Part of the sender's snapshot and log, as captured once for {@code requestId}. */
  record ImageChunk(long requestId, int totalBytes, int offset, byte[] bytes)
      implements ManagerPeerMessage {}
}

package io.bumpless.protocol;

/** Between managers, outside the Raft protocol. */
public sealed interface ManagerPeerMessage extends Message {
  /** Announces a restarted manager, and asks for the receiver's term and log position. */
  record Recover(long incarnation) implements ManagerPeerMessage {}
}

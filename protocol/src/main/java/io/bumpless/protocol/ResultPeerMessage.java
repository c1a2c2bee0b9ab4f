package io.bumpless.protocol;

/** Between gateways: repair of the result log. */
public sealed interface ResultPeerMessage extends Message {
  /** Asks for a group's results from {@code firstTick} on. */
  record FetchResults(int groupId, long firstTick) implements ResultPeerMessage {}
}

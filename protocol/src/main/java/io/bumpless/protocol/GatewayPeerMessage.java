package io.bumpless.protocol;

import java.util.List;

/**
 * Between gateways. A gateway process has a random incarnation, and accepts a peer's messages only
 * with the token that it last issued to that peer. Only a live process can echo a new token, so
 * nothing that a crashed incarnation left in flight counts once its successor has been heard.
 */
public sealed interface GatewayPeerMessage extends Message {

  /** Issues {@code token} to the receiver, if that is still {@code receiverIncarnation}. */
  record IssueToken(long receiverIncarnation, long token) implements GatewayPeerMessage {}

  /**
   * One turn's messages for all groups.
   *
   * @param maxGroupId the highest group identifier that the sender knows
   * @param sentUs the sender's monotonic clock
   * @param echoUs the {@code sentUs} of the receiver's last batch plus the time since it arrived,
   *     or 0. The receiver's clock is one round trip ahead of it
   */
  record Batch(
      long incarnation,
      long token,
      int maxGroupId,
      long sentUs,
      long echoUs,
      List<Addressed> messages)
      implements GatewayPeerMessage {}

  /** A message for the receiver's member of the group {@code groupId}. */
  record Addressed(int groupId, GroupMessage message) {}
}

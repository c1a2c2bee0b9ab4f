package io.bumpless.protocol;

import java.util.List;

/** Between gateways: repair of the result log. */
public sealed interface ResultPeerMessage extends Message {

  /** Asks for the oldest results of a group from {@code firstTick} until before {@code endTick}. */
  record FetchResults(int groupId, long firstTick, long endTick) implements ResultPeerMessage {}

  /**
   * The answer to a {@link FetchResults}, whose range it repeats.
   *
   * @param blocks ascending; empty only if the sender has no tick of the range
   */
  record FetchedResults(int groupId, long firstTick, long endTick, List<ResultBlock> blocks)
      implements ResultPeerMessage {}
}

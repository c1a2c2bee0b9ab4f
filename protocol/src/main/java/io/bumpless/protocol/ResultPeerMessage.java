package io.bumpless.protocol;

import java.util.List;

/** Between gateways: repair of the result log, and cycle counts. */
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

  /**
   * Asks for the oldest results and inputs of several groups, up to about {@code maxBytes} of each
   * kind.
   */
  record FetchHistory(long requestId, List<FetchResults> ranges, int maxBytes)
      implements ResultPeerMessage {}

  /**
   * The answer to a {@link FetchHistory}.
   *
   * @param firstInputTick the oldest tick whose inputs the sender retains
   * @param groups omits the ranges that did not fit
   * @param readNs how long the sender took to read the page
   */
  record FetchedHistory(long requestId, long firstInputTick, List<GroupHistory> groups, long readNs)
      implements ResultPeerMessage {}

  /** Results, and the retained seal records of their ticks. */
  record GroupHistory(FetchedResults results, List<SealRecord> records) {}

  /** A count of cycles, which includes none from {@code endTick} on. */
  record TickCount(long endTick, long count) {}

  /** What a gateway knows of the {@link GatewayReport.CycleStatistics} counts of one group. */
  record GroupCounts(int groupId, TickCount failed, long lateCount) {}

  /** The sender's counts for the groups that it shares with the receiver. */
  record CycleCounts(List<GroupCounts> groups) implements ResultPeerMessage {}
}

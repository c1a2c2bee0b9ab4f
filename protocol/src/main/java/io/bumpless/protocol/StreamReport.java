package io.bumpless.protocol;

import java.util.List;

/**
 * What a node's subscriptions have seen of their publishers.
 *
 * @param disputes the ticks for which enough publishers have sent frames, but no quorum agrees, or
 *     whose frame does not continue the delivered history
 * @param deliveries the last values of stopped streams that this gateway has passed on
 * @param suspects the publishers whose latest compared frame differed from a quorum's
 * @param silentPublishers the publishers that do not answer this node
 */
public record StreamReport(
    List<Position> disputes,
    List<Delivery> deliveries,
    List<String> suspects,
    List<String> silentPublishers) {
  public static final StreamReport EMPTY =
      new StreamReport(List.of(), List.of(), List.of(), List.of());

  /** A tick of one stream. */
  public record Position(int streamId, long tick) {}

  /**
   * The value of a stream at {@code tick}.
   *
   * @param groupId the group whose command it is, or {@link #DELAYED_INPUT}
   * @param historyHash the low 32 bits of its history hash
   */
  public record Delivery(int groupId, int streamId, long tick, int historyHash) {
    public static final int DELAYED_INPUT = 0;
  }
}

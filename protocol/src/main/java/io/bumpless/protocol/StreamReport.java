package io.bumpless.protocol;

import java.util.List;

/**
 * What a node's subscriptions have seen of their publishers.
 *
 * @param disputes the ticks for which enough publishers have sent frames, but no quorum agrees
 * @param fencedEnds for each fenced stream, the tick after the last one that this node may have
 *     accepted; a stream may have several, of which the highest counts
 * @param commandEnds for each fenced command stream, the tick after the last command that this
 *     gateway has received or logged. Unlike {@code fencedEnds}, a restart does not raise it
 * @param linkEnds for each fenced stream, the tick after the last present output that a delayed
 *     input has sealed or may still seal. A delayed input can skip the ticks before it
 * @param suspects the publishers whose latest compared frame differed from a quorum's
 * @param silentPublishers the publishers that do not answer this node
 */
public record StreamReport(
    List<Position> disputes,
    List<Position> fencedEnds,
    List<Position> commandEnds,
    List<Position> linkEnds,
    List<String> suspects,
    List<String> silentPublishers) {
  public static final StreamReport EMPTY =
      new StreamReport(List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

  /** A tick of one stream. */
  public record Position(int streamId, long tick) {}
}

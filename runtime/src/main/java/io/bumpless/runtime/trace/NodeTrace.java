package io.bumpless.runtime.trace;

import io.bumpless.protocol.trace.TraceBlock;
import java.util.ArrayList;
import java.util.List;

/**
 * Events of one node in the order in which they were recorded, and the bound on its clock's error.
 */
public record NodeTrace(List<TraceEvent> events, long clockErrorUs) {
  public static final NodeTrace EMPTY = new NodeTrace(List.of(), 0);

  public static NodeTrace decodeBlock(String node, TraceBlock block) {
    List<TraceEvent> events = new ArrayList<>();
    TraceBlockBuilder.readBlock(
        block,
        (kind, id, tick, peer, unixUs) ->
            events.add(new TraceEvent(node, kind, id, tick, peer, unixUs)));
    return new NodeTrace(events, block.clockErrorUs());
  }
}

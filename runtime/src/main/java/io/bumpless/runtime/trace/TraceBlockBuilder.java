package io.bumpless.runtime.trace;

import io.bumpless.model.Timing;
import io.bumpless.protocol.trace.TraceBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Object2IntHashMap;

/** Converts events to a {@link TraceBlock}, and back. */
public final class TraceBlockBuilder implements EventVisitor {
  private static final EventKind[] KINDS = EventKind.values();

  private final List<String> peers = new ArrayList<>();
  private final Object2IntHashMap<String> indexesByPeer = new Object2IntHashMap<>(-1);
  private byte[] kinds = {};
  private int[] ids = {};
  private int[] peerIndexes = {};
  private long[] tickDeltas = {};
  private long[] timeDeltasUs = {};
  private int eventCount;
  private long lastTick;
  private long lastUnixUs;

  public TraceBlockBuilder(int expectedEventCount) {
    resizeColumns(expectedEventCount);
  }

  public static void readBlock(TraceBlock block, EventVisitor visitor) {
    long tick = 0;
    long unixUs = 0;
    for (int index = 0; index < block.kinds().length; index++) {
      tick += block.tickDeltas()[index];
      unixUs += block.timeDeltasUs()[index];
      String peer = block.peers().get(block.peerIndexes()[index]);
      visitor.visitEvent(KINDS[block.kinds()[index]], block.ids()[index], tick, peer, unixUs);
    }
  }

  @Override
  public void visitEvent(EventKind kind, int id, long tick, String peer, long unixUs) {
    if (eventCount == kinds.length) {
      resizeColumns(2 * eventCount + 16);
    }
    int peerIndex = indexesByPeer.getValue(peer);
    if (peerIndex < 0) {
      peerIndex = peers.size();
      peers.add(peer);
      indexesByPeer.put(peer, peerIndex);
    }
    kinds[eventCount] = (byte) kind.ordinal();
    ids[eventCount] = id;
    peerIndexes[eventCount] = peerIndex;
    tickDeltas[eventCount] = tick - lastTick;
    timeDeltasUs[eventCount] = unixUs - lastUnixUs;
    eventCount++;
    lastTick = tick;
    lastUnixUs = unixUs;
  }

  int getEventCount() {
    return eventCount;
  }

  /** Ends the use of this builder. */
  public TraceBlock buildBlock(Timing timing, long clockErrorUs) {
    if (eventCount != kinds.length) {
      resizeColumns(eventCount);
    }
    return new TraceBlock(
        timing, clockErrorUs, peers, kinds, ids, peerIndexes, tickDeltas, timeDeltasUs);
  }

  private void resizeColumns(int length) {
    kinds = Arrays.copyOf(kinds, length);
    ids = Arrays.copyOf(ids, length);
    peerIndexes = Arrays.copyOf(peerIndexes, length);
    tickDeltas = Arrays.copyOf(tickDeltas, length);
    timeDeltasUs = Arrays.copyOf(timeDeltasUs, length);
  }
}

package io.bumpless.runtime.trace;

import io.bumpless.model.Timing;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.protocol.codec.ByteSource;
import io.bumpless.protocol.trace.TraceBlock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Object2IntHashMap;

/**
 * Converts events to a {@link TraceBlock}, and back.
 *
 * <p>An event is three or four varints: a header with its kind, whether its tick differs from the
 * previous event's, and its peer's index; that difference, if any; the difference of its id from
 * the last one in the same {@link #getIdSlot slot}; and the microseconds since the previous event.
 */
public final class TraceBlockBuilder implements EventVisitor {
  private static final EventKind[] KINDS = EventKind.values();
  private static final int KIND_MASK = 0x1F;
  private static final int NEW_TICK_FLAG = 0x20;
  private static final int PEER_SHIFT = 6;
  private static final int ID_SLOT_COUNT = 256;

  private final ByteSink sink = new ByteSink();
  private final List<String> peers = new ArrayList<>();
  private final Object2IntHashMap<String> indexesByPeer = new Object2IntHashMap<>(-1);
  private final int[] lastIds = new int[ID_SLOT_COUNT];
  private int eventCount;
  private long lastTick;
  private long lastUnixUs;

  public static void readBlock(TraceBlock block, EventVisitor visitor) {
    ByteBuffer source = ByteBuffer.wrap(block.events());
    int[] ids = new int[ID_SLOT_COUNT];
    long tick = 0;
    long unixUs = 0;
    while (source.hasRemaining()) {
      int header = ByteSource.readInt(source);
      EventKind kind = KINDS[header & KIND_MASK];
      int peerNumber = header >>> PEER_SHIFT;
      int slot = getIdSlot(kind, peerNumber);
      tick += (header & NEW_TICK_FLAG) == 0 ? 0 : ByteSource.readLong(source);
      ids[slot] += ByteSource.readInt(source);
      unixUs += ByteSource.readLong(source);
      visitor.visitEvent(
          kind,
          ids[slot],
          tick,
          peerNumber == 0 ? Tracer.NO_PEER : block.peers().get(peerNumber - 1),
          unixUs);
    }
  }

  @Override
  public void visitEvent(EventKind kind, int id, long tick, String peer, long unixUs) {
    int peerNumber = peer.isEmpty() ? 0 : findPeerIndex(peer) + 1;
    int slot = getIdSlot(kind, peerNumber);
    sink.writeLong(
        kind.ordinal() | (tick == lastTick ? 0 : NEW_TICK_FLAG) | (peerNumber << PEER_SHIFT));
    if (tick != lastTick) {
      sink.writeLong(tick - lastTick);
    }
    sink.writeInt(id - lastIds[slot]);
    sink.writeLong(unixUs - lastUnixUs);
    eventCount++;
    lastIds[slot] = id;
    lastTick = tick;
    lastUnixUs = unixUs;
  }

  int getEventCount() {
    return eventCount;
  }

  /** Returns the events so far, and starts the next block in the same buffer. */
  public TraceBlock takeBlock(Timing timing, long clockErrorUs) {
    byte[] events = new byte[sink.toByteBuffer().remaining()];
    sink.copyTo(ByteBuffer.wrap(events));
    var block = new TraceBlock(timing, clockErrorUs, List.copyOf(peers), eventCount, events);
    clear();
    return block;
  }

  void clear() {
    sink.clear();
    peers.clear();
    indexesByPeer.clear();
    Arrays.fill(lastIds, 0);
    eventCount = 0;
    lastTick = 0;
    lastUnixUs = 0;
  }

  private int findPeerIndex(String peer) {
    int index = indexesByPeer.getValue(peer);
    if (index < 0) {
      index = peers.size();
      peers.add(peer);
      indexesByPeer.put(peer, index);
    }
    return index;
  }

  /**
   * Each subscriber numbers its subscriptions from a random start, so its ids have their own slot.
   */
  private static int getIdSlot(EventKind kind, int peerNumber) {
    return kind == EventKind.FRAME_SENT
        ? (2 + peerNumber) % ID_SLOT_COUNT
        : kind == EventKind.FRAME_ACCEPTED ? 1 : 0;
  }
}

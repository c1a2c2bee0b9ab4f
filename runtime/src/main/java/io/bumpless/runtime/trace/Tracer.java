package io.bumpless.runtime.trace;

import io.bumpless.runtime.Clock;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * A ring buffer of the times at which ticks passed each phase on this node. Recording neither
 * allocates nor blocks. Only the event loop may record.
 */
public final class Tracer {
  /** The peer of an event that has none. */
  public static final String NO_PEER = "";

  /** A longer range of ticks is a recovery, and only its newest ticks can be in time. */
  private static final int MAX_RANGE_TICKS = 8;

  private static final int WORDS_PER_EVENT = 3;
  private static final EventKind[] KINDS = EventKind.values();

  /** Takes events in the order in which they were recorded. */
  @FunctionalInterface
  public interface Visitor {
    void visitEvent(EventKind kind, int id, long tick, String peer, long monotonicNs);
  }

  private final Clock clock;
  private final int slotMask;

  /**
   * For each event: its kind and id, its tick, and its time. One array keeps them in one cache
   * line.
   */
  private final long[] words;

  private final String[] peers;
  private boolean isInBatch;

  /** The last time that was read in the current batch, or 0. */
  private long batchTimeNs;

  private long endIndex;

  /** The events before this index may have been read, so they no longer change. */
  private long publishedEndIndex;

  /** Creates a buffer of the newest {@code capacity} events, which must be a power of two. */
  public Tracer(Clock clock, int capacity) {
    if (Integer.bitCount(capacity) != 1) {
      throw new IllegalArgumentException("capacity=" + capacity + " is not a power of two");
    }
    this.clock = clock;
    slotMask = capacity - 1;
    words = new long[WORDS_PER_EVENT * capacity];
    peers = new String[capacity];

    Arrays.fill(peers, NO_PEER);
  }

  public void recordEvent(EventKind kind, int id, long tick) {
    recordEvent(kind, id, tick, NO_PEER);
  }

  public void recordEvent(EventKind kind, int id, long tick, String peer) {
    int slot = (int) endIndex++ & slotMask;
    long timeNs = batchTimeNs != 0 && kind.sharesTime() ? batchTimeNs : clock.getMonotonicNs();
    batchTimeNs = isInBatch ? timeNs : 0;
    words[WORDS_PER_EVENT * slot] = packHeader(kind, id);
    words[WORDS_PER_EVENT * slot + 1] = tick;
    words[WORDS_PER_EVENT * slot + 2] = timeNs;
    peers[slot] = peer;
  }

  /** Records one event for each of the newest ticks in [{@code firstTick}, {@code endTick}). */
  public void recordRange(EventKind kind, int id, long firstTick, long endTick, String peer) {
    for (long tick = Math.max(firstTick, endTick - MAX_RANGE_TICKS); tick < endTick; tick++) {
      recordEvent(kind, id, tick, peer);
    }
  }

  /** Records an event, in place of the previous one if that has the same kind, id and tick. */
  public void recordLatest(EventKind kind, int id, long tick, String peer) {
    int slot = (int) (endIndex - 1) & slotMask;
    if (endIndex > publishedEndIndex
        && words[WORDS_PER_EVENT * slot] == packHeader(kind, id)
        && words[WORDS_PER_EVENT * slot + 1] == tick) {
      endIndex--;
    }
    recordEvent(kind, id, tick, peer);
  }

  public int getCapacity() {
    return peers.length;
  }

  /** Returns the index of the first retained event from {@code monotonicNs} on, or the end. */
  public long findIndex(long monotonicNs) {
    long lowIndex = getFirstIndex();
    for (long highIndex = endIndex; lowIndex < highIndex; ) {
      long middleIndex = (lowIndex + highIndex) >>> 1;
      if (words[WORDS_PER_EVENT * ((int) middleIndex & slotMask) + 2] < monotonicNs) {
        lowIndex = middleIndex + 1;
      } else {
        highIndex = middleIndex;
      }
    }
    return lowIndex;
  }

  /** Returns the index of the oldest event that has not been overwritten. */
  public long getFirstIndex() {
    return Math.max(0, endIndex - peers.length);
  }

  /** Makes all recorded events immutable, and returns the index after the last one. */
  public long publishEvents() {
    publishedEndIndex = endIndex;
    return endIndex;
  }

  /**
   * Passes the published events in [{@code fromIndex}, {@code toIndex}) to {@code visitor}. An
   * executor may call it.
   *
   * @return false if the event loop has overwritten some of them, which makes all invalid
   */
  public boolean readEvents(long fromIndex, long toIndex, Visitor visitor) {
    for (long index = fromIndex; index < toIndex; index++) {
      int slot = (int) index & slotMask;
      int offset = WORDS_PER_EVENT * slot;
      visitor.visitEvent(
          KINDS[(int) (words[offset] >>> 32)],
          (int) words[offset],
          words[offset + 1],
          peers[slot],
          words[offset + 2]);
    }
    VarHandle.acquireFence();
    return getFirstIndex() <= fromIndex;
  }

  /**
   * Starts one uninterrupted piece of work, in which events may {@link EventKind#sharesTime share a
   * time}.
   */
  void startBatch() {
    isInBatch = true;
    batchTimeNs = 0;
  }

  void finishBatch() {
    isInBatch = false;
    batchTimeNs = 0;
  }

  private static long packHeader(EventKind kind, int id) {
    return ((long) kind.ordinal() << 32) | Integer.toUnsignedLong(id);
  }
}

package io.bumpless.stream;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of one stream on one node. Each subscriber has a cursor into the source, so a
 * slow subscriber blocks nobody and needs no queue of its own.
 */
public final class Publication {
  /**
   * Entries that one cursor sends before the next has its turn, so that streams catch up together.
   */
  private static final int BACKLOG_ENTRIES_PER_TURN = 32;

  /** Sweeps for which subscriptions to a stream that this node does not publish are remembered. */
  private static final int MAX_UNATTACHED_SWEEPS = 1;

  /** The lane of a stream that is never relayed; see {@link RelayRouter}. */
  private static final int NO_LANE = -1;

  private final int streamId;
  private final StreamHub hub;
  private Cursor[] cursors = {};
  private @Nullable StreamSource source;
  private int unattachedSweepCount;
  private boolean hasNewSubscriber;
  private int stage;
  private int lane = NO_LANE;

  Publication(int streamId, StreamHub hub) {
    this.streamId = streamId;
    this.hub = hub;
  }

  /** Sends {@code entry}, which the source has just gained, to every subscriber. */
  public void publish(Entry entry) {
    for (Cursor cursor : cursors) {
      if (cursor.nextTick == entry.tick() && cursor.peer.isWritable()) {
        cursor.sendLiveEntry(entry);
      } else {
        cursor.enqueueBacklog();
      }
    }
  }

  /**
   * Continues sending after the source gained or loaded entries that were not published one by one.
   */
  public void resume() {
    for (Cursor cursor : cursors) {
      cursor.enqueueBacklog();
    }
  }

  /** Returns true if two subscribers, or the only one, take no entries. */
  public boolean mayHaveLostConsumer() {
    if (!hub.hasUnflushedPeers()) {
      return false;
    }
    int unwritableCount = 0;
    for (Cursor cursor : cursors) {
      unwritableCount += cursor.peer.isWritable() ? 0 : 1;
    }
    return unwritableCount >= Math.clamp(cursors.length, 1, 2);
  }

  /** Sets the length of the longest path from a sealed input. It only guides batching. */
  public void setStage(int stage) {
    this.stage = Math.min(stage, EntryBatch.MAX_STAGE);
  }

  /** Sets this node's index among the stream's {@code publisherCount} publishers. */
  public void setReplicaIndex(int index, int publisherCount) {
    lane =
        publisherCount >= RelayRouter.LANE_COUNT && index < RelayRouter.LANE_COUNT
            ? index
            : NO_LANE;
  }

  /** Stops publishing. */
  public void close() {
    source = null;
  }

  /** Returns the first tick of the source, or 0 if that is unknown. */
  long getFirstTick() {
    return source == null ? 0 : source.getFirstTick();
  }

  void attach(StreamSource source) {
    this.source = source;
    resume();
  }

  void addSubscriber(PeerOutbox peer, long tick) {
    unattachedSweepCount = 0;
    Cursor cursor = findCursor(peer);
    if (cursor == null) {
      cursor = new Cursor(peer);
      peer.subscriptionCount++;
      hasNewSubscriber = true;
      cursors = Arrays.copyOf(cursors, cursors.length + 1);
      cursors[cursors.length - 1] = cursor;
    }
    cursor.nextTick = tick;
    cursor.hasSkippedTicks = false;
    cursor.enqueueBacklog();
    if (source != null && isPending(tick, source.getEndTick())) {
      peer.addPending(streamId, tick);
    }
  }

  /** Entries that are only delayed must not be sent again, or an overload would feed itself. */
  void renewSubscriber(PeerOutbox peer, long tick) {
    Cursor cursor = findCursor(peer);
    if (cursor == null
        || cursor.hasSkippedTicks
        || source == null
        || tick < source.getFirstTick()) {
      addSubscriber(peer, tick);
    } else {
      addSubscriber(peer, Math.max(tick, Math.min(cursor.nextTick, source.getEndTick()) - 1));
    }
  }

  void removeSubscriber(PeerOutbox peer) {
    peer.subscriptionCount -= findCursor(peer) == null ? 0 : 1;
    cursors = Arrays.stream(cursors).filter(cursor -> cursor.peer != peer).toArray(Cursor[]::new);
  }

  /** Counts one sweep. Returns true if neither a source nor a subscriber needs this any more. */
  boolean sweep() {
    if (source != null || ++unattachedSweepCount <= MAX_UNATTACHED_SWEEPS) {
      return false;
    }
    for (Cursor cursor : cursors) {
      cursor.peer.subscriptionCount--;
    }
    return true;
  }

  /** Adds the objects that {@link #publish} uses to {@code objects}. */
  public void collectWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, cursors);
    objects.addAll(Arrays.asList(cursors));
  }

  /** Returns true once after a subscriber was added, which changes the working set. */
  public boolean takeSubscriberChange() {
    boolean hadNewSubscriber = hasNewSubscriber;
    hasNewSubscriber = false;
    return hadNewSubscriber;
  }

  /** Returns true if voters should wait for this copy. One that only catches up is not awaited. */
  private boolean isPending(long tick, long endTick) {
    boolean isMissing = tick < getFirstTick() || (tick > endTick && tick != StreamReader.LATEST);
    return tick == endTick || (isMissing && hub.isRecomputing(streamId));
  }

  private @Nullable Cursor findCursor(PeerOutbox peer) {
    for (Cursor cursor : cursors) {
      if (cursor.peer == peer) {
        return cursor;
      }
    }
    return null;
  }

  /** The next tick to send to one subscriber. */
  final class Cursor {
    private final PeerOutbox peer;
    private long nextTick;
    private boolean isEnqueued;

    /** Whether ticks had expired since the last request. A replay can bring them back. */
    private boolean hasSkippedTicks;

    private Cursor(PeerOutbox peer) {
      this.peer = peer;
    }

    void sendBacklog() {
      isEnqueued = false;
      if (source == null || source.getEndTick() == 0 || findCursor(peer) != this) {
        return;
      }
      boolean isExpired = nextTick < source.getFirstTick();
      if (isExpired) {
        hasSkippedTicks = true;
        peer.addExpired(streamId, source.getFirstTick());
      }
      if (isExpired || nextTick == StreamReader.LATEST) {
        nextTick = Math.max(source.getFirstTick(), source.getEndTick() - Subscription.RECENT_TICKS);
      }
      Entry entry = hub.getBacklogEntry();
      for (int count = 0; nextTick < source.getEndTick() && source.read(nextTick, entry); count++) {
        if (count == BACKLOG_ENTRIES_PER_TURN || !peer.hasRoomForBacklog()) {
          enqueueBacklog();
          return;
        }
        sendEntry(entry);
      }
    }

    private void sendLiveEntry(Entry entry) {
      if (peer.isLocal()) {
        sendEntry(entry);
      } else {
        nextTick++;
        PeerOutbox nextHop = lane == NO_LANE ? peer : peer.nextHops[lane];
        if (nextHop != peer && nextHop.isWritable()) {
          nextHop.addEntryForRelay(streamId, stage, peer, entry);
        } else {
          peer.addLiveEntry(streamId, stage, entry);
        }
      }
    }

    private void sendEntry(Entry entry) {
      nextTick++;
      if (peer.isLocal()) {
        hub.deliverEntry(peer, streamId, stage, entry);
      } else {
        peer.addBacklogEntry(streamId, stage, entry);
      }
    }

    private void enqueueBacklog() {
      if (!isEnqueued) {
        isEnqueued = true;
        peer.addBacklog(this);
      }
    }
  }
}

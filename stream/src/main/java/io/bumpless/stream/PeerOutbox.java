package io.bumpless.stream;

import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.IntHashSet;

/**
 * Collects one turn's stream traffic to one peer, because each message costs far more than its
 * bytes.
 */
final class PeerOutbox {
  /** Backlog sent per turn, so that a peer that catches up delays no live entry for long. */
  private static final int BACKLOG_BYTES_PER_TURN = 64 * 1024;

  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final String name;
  private final Transport transport;
  private final boolean isLocal;
  private final Queue<PeerOutbox> unflushedOutboxes;
  private final EntryBatch batch = new EntryBatch();
  private final Deque<Publication.Cursor> backlog = new ArrayDeque<>();
  private final List<StreamMessage.Position> subscribePositions = new ArrayList<>();
  private final List<StreamMessage.Position> renewPositions = new ArrayList<>();
  private final List<StreamMessage.Position> expiredPositions = new ArrayList<>();
  private final List<StreamMessage.Position> pendingPositions = new ArrayList<>();
  private final IntHashSet unsubscribeIds = new IntHashSet();
  private boolean isWritable = true;
  private boolean isFlushRequested;

  PeerOutbox(String name, Environment environment, Queue<PeerOutbox> unflushedOutboxes) {
    this.unflushedOutboxes = unflushedOutboxes;
    this.name = name;
    this.transport = environment.transport();
    this.isLocal = name.equals(environment.nodeName());
  }

  /** Returns true if the peer is this node. */
  boolean isLocal() {
    return isLocal;
  }

  /** Returns whether the connection took more data at the last flush. */
  boolean isWritable() {
    return isWritable;
  }

  void addEntry(int streamId, Entry entry) {
    requestFlush();
    batch.addEntry(streamId, entry);
    if (batch.getSizeBytes() >= MAX_BATCH_BYTES) {
      sendBatch();
    }
  }

  void addBacklog(Publication.Cursor cursor) {
    requestFlush();
    backlog.add(cursor);
  }

  void addSubscribe(int streamId, long tick) {
    requestFlush();
    unsubscribeIds.remove(streamId);
    subscribePositions.add(new StreamMessage.Position(streamId, tick));
  }

  void addRenew(int streamId, long tick) {
    requestFlush();
    unsubscribeIds.remove(streamId);
    renewPositions.add(new StreamMessage.Position(streamId, tick));
  }

  void addUnsubscribe(int streamId) {
    requestFlush();
    unsubscribeIds.add(streamId);
  }

  void addExpired(int streamId, long firstTick) {
    requestFlush();
    expiredPositions.add(new StreamMessage.Position(streamId, firstTick));
  }

  void addPending(int streamId, long tick) {
    requestFlush();
    pendingPositions.add(new StreamMessage.Position(streamId, tick));
  }

  void send(StreamMessage message) {
    transport.send(name, message);
  }

  boolean hasRoomForBacklog() {
    return isWritable && batch.getSizeBytes() < BACKLOG_BYTES_PER_TURN;
  }

  /** Sends what was collected, with some backlog. Returns true if more backlog can be sent now. */
  boolean flush() {
    if (!isWritable) {
      isWritable = transport.isWritable(name, Transport.TrafficClass.CYCLE);
    }
    for (int count = backlog.size(); count > 0 && hasRoomForBacklog(); count--) {
      backlog.remove().sendBacklog();
    }
    if (!renewPositions.isEmpty()) {
      send(new StreamMessage.Renew(List.copyOf(renewPositions)));
      renewPositions.clear();
    }
    if (!subscribePositions.isEmpty()) {
      send(new StreamMessage.Subscribe(List.copyOf(subscribePositions)));
      subscribePositions.clear();
    }
    if (!unsubscribeIds.isEmpty()) {
      send(new StreamMessage.Unsubscribe(takeUnsubscribeIds()));
    }
    if (!expiredPositions.isEmpty()) {
      send(new StreamMessage.Expired(List.copyOf(expiredPositions)));
      expiredPositions.clear();
    }
    if (!pendingPositions.isEmpty()) {
      send(new StreamMessage.Pending(List.copyOf(pendingPositions)));
      pendingPositions.clear();
    }
    if (batch.getSizeBytes() > 0) {
      sendBatch();
    }
    isFlushRequested = false;
    if (!isWritable || !backlog.isEmpty()) {
      requestFlush();
    }
    return isWritable && !backlog.isEmpty();
  }

  private void requestFlush() {
    if (!isFlushRequested) {
      isFlushRequested = true;
      unflushedOutboxes.add(this);
    }
  }

  private int[] takeUnsubscribeIds() {
    int[] streamIds = new int[unsubscribeIds.size()];
    int index = 0;
    for (int streamId : unsubscribeIds) {
      streamIds[index++] = streamId;
    }
    unsubscribeIds.clear();
    return streamIds;
  }

  private void sendBatch() {
    send(new StreamMessage.Entries(batch.takeBytes()));
    isWritable = transport.isWritable(name, Transport.TrafficClass.CYCLE);
  }
}

package io.bumpless.stream;

import io.bumpless.model.Prefetcher;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.EntrySender;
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
final class PeerOutbox extends Prefetcher.Target {
  static final long NOT_HELD = Long.MAX_VALUE;

  /** Backlog sent per turn, so that a peer that catches up delays no live entry for long. */
  private static final int BACKLOG_BYTES_PER_TURN = 64 * 1024;

  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** Fits one TLS record, which the transport sends and receives without an allocation. */
  private static final int MAX_RELAYED_BATCH_BYTES = 16_200;

  final int address;

  /** For each lane, the outbox of a relay to this peer, or this outbox. */
  final PeerOutbox[] nextHops = {this, this, this};

  /** The count of this node's streams that the peer subscribes to. */
  int subscriptionCount;

  private final String name;
  private final Transport transport;
  private final EntrySender entrySender;
  private final boolean isLocal;
  private final Queue<PeerOutbox> unflushedOutboxes;
  private final BatchingPolicy policy;
  private final StageCounter stageCounter = new StageCounter();
  private final EntryBatch batch = new EntryBatch();
  private final Deque<Publication.Cursor> backlog = new ArrayDeque<>();
  private final List<StreamMessage.Position> subscribePositions = new ArrayList<>();
  private final List<StreamMessage.Position> renewPositions = new ArrayList<>();
  private final List<StreamMessage.Position> expiredPositions = new ArrayList<>();
  private final List<StreamMessage.Position> pendingPositions = new ArrayList<>();
  private final IntHashSet unsubscribeIds = new IntHashSet();
  private boolean isWritable = true;
  private boolean isFlushRequested;
  private long releaseNs = NOT_HELD;
  private int timeoutDoublingCount;

  /** Whether there is a backlog or a control message. It saves a cache miss per collection. */
  private boolean hasRequests;

  PeerOutbox(
      String name,
      Environment environment,
      Queue<PeerOutbox> unflushedOutboxes,
      BatchingPolicy policy) {
    this.policy = policy;
    this.unflushedOutboxes = unflushedOutboxes;
    this.name = name;
    this.address = RelayRouter.getAddress(name);
    this.transport = environment.transport();
    this.entrySender = transport.getEntrySender(name);
    this.isLocal = name.equals(environment.nodeName());
  }

  /** Returns true if the peer is this node. */
  boolean isLocal() {
    return isLocal;
  }

  /** Returns true if the peer is another node of this machine. */
  boolean isColocated() {
    return !isLocal && transport.isColocated(name);
  }

  /** Returns whether the connection took more data at the last flush. */
  boolean isWritable() {
    return isWritable;
  }

  /** Returns the time until which the batch waits for more entries, or {@link #NOT_HELD}. */
  long getReleaseNs() {
    return releaseNs;
  }

  @Override
  protected void collectWorkingSet(List<Object> objects) {
    objects.add(batch);
    entrySender.collectWorkingSet(objects);
  }

  @Override
  protected int prefetchFields() {
    return 0;
  }

  @Override
  protected int prefetchData() {
    return 0;
  }

  /** Adds a new entry. It goes with this turn, or with the last one of its stage. */
  void addLiveEntry(int streamId, int stage, Entry entry) {
    scheduleEntry(stage, entry, MAX_BATCH_BYTES);
    batch.addEntry(streamId, stage, EntryBatch.NO_ADDRESS, entry);
  }

  /** Adds a new entry that the peer, a gateway, forwards to {@code destination}. */
  void addEntryForRelay(int streamId, int stage, PeerOutbox destination, Entry entry) {
    scheduleEntry(stage, entry, MAX_RELAYED_BATCH_BYTES);
    batch.addEntryForRelay(streamId, stage, destination.address, entry);
  }

  /** Adds a new entry that this node, a gateway, has received from {@code publisher}. */
  void addForwardedEntry(int streamId, int stage, PeerOutbox publisher, Entry entry) {
    scheduleEntry(stage, entry, MAX_RELAYED_BATCH_BYTES);
    batch.addEntry(streamId, stage, publisher.address, entry);
  }

  void sweep() {
    stageCounter.sweep();
  }

  /** Call it during {@link #flush}. */
  void addBacklogEntry(int streamId, int stage, Entry entry) {
    batch.addEntry(streamId, stage, EntryBatch.NO_ADDRESS, entry);
  }

  void addBacklog(Publication.Cursor cursor) {
    scheduleRequests();
    backlog.add(cursor);
  }

  void addSubscribe(int streamId, long tick) {
    scheduleRequests();
    unsubscribeIds.remove(streamId);
    subscribePositions.add(new StreamMessage.Position(streamId, tick));
  }

  void addRenew(int streamId, long tick) {
    scheduleRequests();
    unsubscribeIds.remove(streamId);
    renewPositions.add(new StreamMessage.Position(streamId, tick));
  }

  void addUnsubscribe(int streamId) {
    scheduleRequests();
    unsubscribeIds.add(streamId);
  }

  void addExpired(int streamId, long firstTick) {
    scheduleRequests();
    expiredPositions.add(new StreamMessage.Position(streamId, firstTick));
  }

  void addPending(int streamId, long tick) {
    scheduleRequests();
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
    if (hasRequests) {
      sendRequests();
    }
    if (batch.getSizeBytes() > 0) {
      sendBatch();
    }
    isFlushRequested = false;
    releaseNs = NOT_HELD;
    if (!isWritable || hasRequests) {
      requestFlush();
    }
    return isWritable && hasRequests;
  }

  void requestFlush() {
    if (!isFlushRequested) {
      isFlushRequested = true;
      unflushedOutboxes.add(this);
    }
  }

  private void scheduleEntry(int stage, Entry entry, int maxBatchBytes) {
    if (batch.getSizeBytes() > 0 && batch.getSizeBytes() + entry.value().length() > maxBatchBytes) {
      sendBatch();
    }
    if (policy.isHoldingBatches() && !stageCounter.countEntry(stage, entry.tick())) {
      holdBatch(policy.getTimeoutDoublings(stage, entry.tick()));
    } else {
      requestFlush();
    }
  }

  private void holdBatch(int doublingCount) {
    if (!policy.isHoldingBatches() || isLocal) {
      requestFlush();
    } else if (releaseNs == NOT_HELD || doublingCount < timeoutDoublingCount) {
      timeoutDoublingCount = doublingCount;
      releaseNs = Math.min(releaseNs, policy.startTimeout(this, doublingCount));
    }
  }

  private void scheduleRequests() {
    hasRequests = true;
    holdBatch(BatchingPolicy.MAX_TIMEOUT_DOUBLINGS);
  }

  private void sendRequests() {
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
    hasRequests = !backlog.isEmpty();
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
    isWritable = batch.sendTo(entrySender);
  }
}

package io.bumpless.stream;

import io.bumpless.model.Prefetcher;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Passes the entries of received batches to their subscriptions, or to the {@link RelayRouter}. */
final class BatchReceiver {
  private final Int2ObjectHashMap<Subscription> subscriptions;
  private final StreamListener listener;
  private final RelayRouter router;
  private final Entry entry = new Entry();
  private final Prefetcher prefetcher = new Prefetcher();
  private final int[] endOffsets = new int[Prefetcher.MAX_TARGET_COUNT];
  private final int[] streamIds = new int[endOffsets.length];
  private final @Nullable Subscription[] receivers = new Subscription[endOffsets.length];
  private final @Nullable Subscription[] prefetchTargets = new Subscription[endOffsets.length];
  private long newestTick;

  BatchReceiver(
      Int2ObjectHashMap<Subscription> subscriptions, StreamListener listener, RelayRouter router) {
    this.subscriptions = subscriptions;
    this.listener = listener;
    this.router = router;
  }

  static void deliverEntry(
      PeerOutbox peer, int streamId, int stage, Entry entry, @Nullable Subscription subscription) {
    if (subscription == null || !subscription.handleEntry(peer, stage, entry)) {
      peer.addUnsubscribe(streamId);
    }
  }

  long getNewestTick() {
    return newestTick;
  }

  /** Returns the likely tick of the entries that are about to be delivered. */
  long getPrefetchTick() {
    return entry.tick();
  }

  void handleBatch(PeerOutbox peer, byte[] batch, int sizeBytes) {
    for (int offset = 0; offset < sizeBytes; ) {
      offset =
          isForwarded(batch, offset)
              ? forwardEntry(peer, batch, offset, sizeBytes)
              : deliverEntries(peer, batch, offset, prefetchEntries(batch, offset, sizeBytes));
    }
  }

  private boolean isForwarded(byte[] batch, int offset) {
    return router.isGateway() && EntryBatch.hasAddress(batch, offset);
  }

  /** Forwards one entry to each of its destinations, and returns the offset of the next entry. */
  private int forwardEntry(PeerOutbox peer, byte[] batch, int offset, int sizeBytes) {
    int streamId = EntryBatch.readStreamId(batch, offset);
    int stage = EntryBatch.readStage(batch, offset);
    int endOffset = EntryBatch.skipEntry(batch, offset);
    EntryBatch.readEntry(batch, offset, endOffset, entry);
    while (true) {
      router.forwardEntry(peer, EntryBatch.readAddress(batch, endOffset), streamId, stage, entry);
      if (endOffset >= sizeBytes || !EntryBatch.isDestination(batch, endOffset)) {
        return endOffset;
      }
      endOffset += EntryBatch.DESTINATION_BYTES;
    }
  }

  private boolean isSurplusCopy(@Nullable Subscription subscription) {
    return subscription != null && subscription.isSettled(entry.tick());
  }

  /** Delivers the prefetched entries, and returns the offset of the next one. */
  private int deliverEntries(PeerOutbox peer, byte[] batch, int firstOffset, int entryCount) {
    long epoch = -1;
    int offset = firstOffset;
    for (int index = 0; index < entryCount; offset = endOffsets[index++]) {
      EntryBatch.readEntry(batch, offset, endOffsets[index], entry);
      if (isSurplusCopy(receivers[index])) {
        continue;
      }
      newestTick = Math.max(newestTick, entry.tick());
      if (entry.epoch() != epoch) {
        epoch = entry.epoch();
        listener.handleEpoch(epoch, entry.activationTick());
      }
      PeerOutbox publisher =
          EntryBatch.hasAddress(batch, offset)
              ? router.findPublisher(peer, EntryBatch.readAddress(batch, endOffsets[index]))
              : peer;
      if (publisher != null) {
        int stage = EntryBatch.readStage(batch, offset);
        deliverEntry(publisher, streamIds[index], stage, entry, receivers[index]);
      }
    }
    return offset;
  }

  /**
   * Finds the next entries of {@code batch} and their subscriptions. Returns their count. Each loop
   * is short, so that the cache misses of several iterations overlap.
   */
  private int prefetchEntries(byte[] batch, int firstOffset, int sizeBytes) {
    int entryCount = 0;
    for (int offset = firstOffset;
        offset < sizeBytes && entryCount < endOffsets.length && !isForwarded(batch, offset); ) {
      streamIds[entryCount] = EntryBatch.readStreamId(batch, offset);
      offset = EntryBatch.skipEntry(batch, offset);
      endOffsets[entryCount++] = offset;
    }
    for (int index = 0; index < entryCount; index++) {
      receivers[index] = subscriptions.get(streamIds[index]);
    }
    EntryBatch.readEntry(batch, firstOffset, endOffsets[0], entry);
    for (int index = 0; index < entryCount; index++) {
      prefetchTargets[index] = isSurplusCopy(receivers[index]) ? null : receivers[index];
    }
    prefetcher.prefetch(prefetchTargets, entryCount);
    return entryCount;
  }
}

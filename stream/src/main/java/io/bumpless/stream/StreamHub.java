package io.bumpless.stream;

import io.bumpless.model.Prefetcher;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All streams that one node publishes or subscribes to. Its role passes on every {@link
 * StreamMessage} and calls {@link #flush} at the end of each turn.
 */
public final class StreamHub {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamHub.class);
  private static final long SWEEP_INTERVAL_NS = 200_000_000;
  private static final long PUBLICATION_SWEEP_INTERVAL_NS = 1_600_000_000;
  private static final int WARM_UP_SWEEPS = 10;

  /** An older request is from a node with a bad link, which wrongly takes its peers for dead. */
  private static final long MAX_REPLAY_REQUEST_AGE_TICKS = 6;

  private final Environment environment;
  private final StreamListener listener;
  private final Int2ObjectHashMap<Publication> publications = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<Subscription> subscriptions = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<StreamRoute> routes = new Int2ObjectHashMap<>();
  private final Map<String, PeerOutbox> outboxesByName = new HashMap<>();
  private final Queue<PeerOutbox> unflushedOutboxes = new ArrayDeque<>();
  private final BatchingPolicy batchingPolicy;
  private final BatchReceiver receiver;
  private final Entry comparisonEntry = new Entry();
  private final Entry backlogEntry = new Entry();
  private final SlotPool slotPool = new SlotPool();
  private final Prefetcher prefetcher = new Prefetcher();
  private PeerOutbox[] flushTargets = {};
  private long activeSweepCount;
  private long divergenceCount;

  public StreamHub(Environment environment, StreamListener listener) {
    this.environment = environment;
    this.listener = listener;
    RelayRouter router = new RelayRouter(environment, this::getOutbox);
    this.batchingPolicy = new BatchingPolicy(environment, router);
    this.receiver = new BatchReceiver(subscriptions, listener, router);
  }

  /** Starts the periodic renewal of subscriptions. */
  public void start() {
    environment.scheduler().scheduleRepeating(SWEEP_INTERVAL_NS, this::sweep);
    environment
        .scheduler()
        .scheduleRepeating(PUBLICATION_SWEEP_INTERVAL_NS, this::sweepPublications);
  }

  /** Lets batches wait for a small part of {@code deadlineUs}; see {@link BatchingPolicy}. */
  public void setDeadlineUs(long deadlineUs) {
    batchingPolicy.setDeadlineUs(deadlineUs);
  }

  /** Replaces the publishers of the streams that this node reads. */
  public void setRoutes(List<StreamRoute> newRoutes) {
    routes.clear();
    for (StreamRoute route : newRoutes) {
      for (int streamId : route.streamIds()) {
        routes.put(streamId, route);
        Subscription subscription = subscriptions.get(streamId);
        if (subscription != null) {
          subscription.setRoute(route);
        }
      }
    }
  }

  /** Returns the publishers of a stream that this node reads. */
  public List<String> getPublishers(int streamId) {
    StreamRoute route = routes.get(streamId);
    return route == null ? List.of() : route.publishers();
  }

  /** Returns a buffer that starts with {@code usualCapacity} entries, a power of two. */
  public StreamBuffer createBuffer(int usualCapacity) {
    return new StreamBuffer(slotPool, usualCapacity);
  }

  /** Starts serving {@code source}, also to subscribers whose requests came earlier. */
  public Publication publish(int streamId, StreamSource source) {
    Publication publication = getPublication(streamId);
    publication.attach(source);
    return publication;
  }

  /** Adds {@code reader} to this node's subscription to a stream. The route may be set later. */
  public Subscription subscribe(int streamId, StreamReader reader) {
    Subscription subscription = subscriptions.get(streamId);
    if (subscription == null) {
      subscription = new Subscription(streamId, this);
      subscriptions.put(streamId, subscription);
    }
    subscription.addReader(reader);
    StreamRoute route = routes.get(streamId);
    if (route != null) {
      subscription.setRoute(route);
    }
    return subscription;
  }

  public void handleMessage(String sender, StreamMessage message) {
    PeerOutbox peer = getOutbox(sender);
    switch (message) {
      case StreamMessage.Entries(byte[] batch, int sizeBytes) ->
          receiver.handleBatch(peer, batch, sizeBytes);
      case StreamMessage.Subscribe(var positions) -> {
        for (StreamMessage.Position position : positions) {
          getPublication(position.streamId()).addSubscriber(peer, position.tick());
        }
      }
      case StreamMessage.Renew(var positions) -> {
        for (StreamMessage.Position position : positions) {
          getPublication(position.streamId()).renewSubscriber(peer, position.tick());
        }
      }
      case StreamMessage.Unsubscribe(int[] streamIds) -> {
        for (int streamId : streamIds) {
          getPublication(streamId).removeSubscriber(peer);
        }
      }
      case StreamMessage.Expired(var positions) -> {
        for (StreamMessage.Position position : positions) {
          Subscription subscription = subscriptions.get(position.streamId());
          if (subscription != null) {
            subscription.handleExpired(peer, position.tick());
          }
        }
      }
      case StreamMessage.Pending(var positions) -> {
        for (StreamMessage.Position position : positions) {
          Subscription subscription = subscriptions.get(position.streamId());
          if (subscription != null) {
            subscription.handlePending(peer, position.tick());
          }
        }
      }
      case StreamMessage.Replay(var position, long sendersNewestTick) -> {
        int streamId = position.streamId();
        long firstTick =
            listener.getFirstReplayableTick(streamId, getPublication(streamId).getFirstTick());
        if (position.tick() < firstTick) {
          peer.send(new StreamMessage.Retired(new StreamMessage.Position(streamId, firstTick)));
        } else if (getNewestTick() - sendersNewestTick <= MAX_REPLAY_REQUEST_AGE_TICKS) {
          listener.handleReplay(streamId, position.tick());
        }
      }
      case StreamMessage.Retired(var position) -> {
        Subscription subscription = subscriptions.get(position.streamId());
        if (subscription != null) {
          subscription.handleRetired(position.tick());
        }
      }
      case StreamMessage.Outvoted(var position) ->
          listener.handleOutvoted(position.streamId(), position.tick());
      case StreamMessage.Disputed(var position) ->
          listener.handleDisputed(position.streamId(), position.tick());
    }
  }

  /**
   * Sends one batch to each peer that has any. Returns true if a backlog can be sent right away.
   */
  public boolean flush() {
    boolean hasBacklog = false;
    prefetchOutboxes();
    for (int count = unflushedOutboxes.size(); count > 0; count--) {
      PeerOutbox outbox = unflushedOutboxes.remove();
      int waitingCount = unflushedOutboxes.size();
      hasBacklog |= outbox.flush();
      // A local delivery can add requests to outboxes that this turn has passed.
      hasBacklog |= outbox.isLocal() && unflushedOutboxes.size() > waitingCount;
    }
    return hasBacklog;
  }

  /** Returns the highest tick received from any peer: the cluster's time, without a local clock. */
  public long getNewestTick() {
    return receiver.getNewestTick();
  }

  /** Returns true once entries have arrived for two seconds. */
  public boolean isWarm() {
    return activeSweepCount >= WARM_UP_SWEEPS;
  }

  /** Returns true if this hub limits its rate of messages itself, however often it is flushed. */
  public boolean isHoldingBatches() {
    return batchingPolicy.isHoldingBatches();
  }

  /** Returns the count of copies that differed from the first copy. */
  public long getDivergenceCount() {
    return divergenceCount;
  }

  /** Returns true if a subscription has recently stopped at copies that have no majority. */
  public boolean hasOpenDispute() {
    return divergenceCount > 0
        && subscriptions.values().stream().anyMatch(Subscription::hasOpenDispute);
  }

  void deliverEntry(PeerOutbox peer, int streamId, int stage, Entry entry) {
    BatchReceiver.deliverEntry(peer, streamId, stage, entry, subscriptions.get(streamId));
  }

  boolean isRecomputing(int streamId) {
    return listener.isRecomputing(streamId);
  }

  boolean isUsingRelays() {
    return batchingPolicy.isUsingRelays();
  }

  void reportDivergence(int streamId, long tick) {
    if (Long.bitCount(++divergenceCount) == 1) {
      LOGGER.error(
          "Replicas diverged: streamId={} tick={} count={}", streamId, tick, divergenceCount);
    }
  }

  /** Returns false if every peer is writable, without reading any of them. */
  boolean hasUnflushedPeers() {
    return !unflushedOutboxes.isEmpty();
  }

  void removeSubscription(int streamId) {
    subscriptions.remove(streamId);
  }

  PeerOutbox getOutbox(String peerName) {
    PeerOutbox outbox = outboxesByName.get(peerName);
    if (outbox == null) {
      outbox = new PeerOutbox(peerName, environment, unflushedOutboxes, batchingPolicy);
      batchingPolicy.addOutbox(outbox);
      outboxesByName.put(peerName, outbox);
    }
    return outbox;
  }

  /** Returns the likely tick of the entries that are about to be delivered. */
  long getPrefetchTick() {
    return receiver.getPrefetchTick();
  }

  Entry getComparisonEntry() {
    return comparisonEntry;
  }

  Entry getBacklogEntry() {
    return backlogEntry;
  }

  long getMonotonicNs() {
    return environment.clock().getMonotonicNs();
  }

  private void prefetchOutboxes() {
    if (!unflushedOutboxes.isEmpty()) {
      flushTargets = unflushedOutboxes.toArray(flushTargets);
      prefetcher.prefetch(flushTargets, unflushedOutboxes.size());
    }
  }

  /** An outbox's working set has its connection, which may have been replaced. */
  private void sweepPublications() {
    publications.values().removeIf(Publication::sweep);
    outboxesByName.values().forEach(PeerOutbox::invalidateWorkingSet);
  }

  private Publication getPublication(int streamId) {
    Publication publication = publications.get(streamId);
    if (publication == null) {
      publication = new Publication(streamId, this);
      publications.put(streamId, publication);
    }
    return publication;
  }

  private void sweep() {
    batchingPolicy.sweep();
    activeSweepCount += getNewestTick() == 0 ? 0 : 1;
    subscriptions.values().forEach(Subscription::sweep);
  }
}

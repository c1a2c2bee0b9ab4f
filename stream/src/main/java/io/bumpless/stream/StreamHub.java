package io.bumpless.stream;

import io.bumpless.model.Timing;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.trace.Tracer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that one node publishes or subscribes to. Its role passes on every {@link
 * StreamMessage}, and calls {@link #flush} at the end of each turn.
 */
public final class StreamHub {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamHub.class);
  private static final long CHECK_INTERVAL_NS = 200_000_000;
  private static final int CHECKS_PER_RENEWAL = 8;
  private static final int WARM_UP_CHECKS = 10;

  /**
   * Limits the accepted frames that this node's readers have not consumed yet. While a buffer
   * grows, it needs three times its content on the heap.
   */
  private static final long MAX_BUFFERED_BYTES =
      Math.min(128L << 20, Runtime.getRuntime().maxMemory() / 16);

  private static final StreamRoute NO_ROUTE = StreamRoute.createUnvoted(List.of(), List.of());

  final FrameViews frameViews = new FrameViews();

  private final FrameBufferPool bufferPool = new FrameBufferPool();
  private final Environment environment;
  private final @Nullable StreamListener listener;
  private final PublicationIndex publications = new PublicationIndex();
  private final Int2ObjectHashMap<Subscription> subscriptions = new Int2ObjectHashMap<>();
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private final Queue<Peer> unflushedPeers = new ArrayDeque<>();

  /** Those in other zones come last, because a copy from their own zone usually arrives first. */
  private final Queue<Peer> unflushedDistantPeers = new ArrayDeque<>();

  private final Frame receivedFrame = new Frame();
  private final FrameBatch.Receiver frameReceiver = this::handleFrame;
  private final Peer localPeer;
  private RouteIndex routes = new RouteIndex(List.of());
  private StreamReport report = StreamReport.EMPTY;
  private int nextSubscriptionId;
  private Timing timing = Timing.NONE;
  private long checkCount;
  private long activeCheckCount;
  private long divergenceCount;
  private boolean hasReceivedFrames;
  private boolean hasDelayedBatch;

  /** The total at the last timeout check, and what has been accepted since. */
  private long bufferedBytes;

  /** {@code listener} is null for a gateway, which computes nothing and is trusted. */
  public StreamHub(Environment environment, @Nullable StreamListener listener) {
    this.environment = environment;
    this.listener = listener;
    localPeer = getPeer(environment.nodeName());
    // Frames for the previous process of this node must not match a subscription of this one.
    nextSubscriptionId = environment.random().nextInt();
  }

  /** Starts the timer that repeats requests. */
  public void start() {
    environment.scheduler().scheduleRepeating(CHECK_INTERVAL_NS, this::checkTimeouts);
  }

  /**
   * Sets the routes of the streams that this node reads or computes. Each reader then updates its
   * subscriptions.
   */
  public void setRoutes(RouteIndex newRoutes) {
    if (newRoutes.equals(routes)) {
      return;
    }
    routes = newRoutes;
    report = new StreamReport(List.of(), List.of(), report.suspects(), report.silentPublishers());
    for (Peer peer : peers.values()) {
      peer.subscribers.values().forEach(subscriber -> subscriber.updateRoute(this));
    }
  }

  /**
   * Returns the route of a stream, without its list of streams. An unknown stream has no
   * publishers.
   */
  public StreamRoute getRoute(int streamId) {
    return Objects.requireNonNullElse(routes.findRoute(streamId), NO_ROUTE);
  }

  /**
   * Serves {@code source}, whose slots are {@code streamIds}, also to subscribers that asked
   * earlier.
   */
  public Publication publish(int[] streamIds, FrameSource source) {
    return publications.addPublication(streamIds, source);
  }

  /**
   * Subscribes to one stream, outside any pipeline. {@link SubscriptionSet} subscribes to several.
   */
  public Subscription subscribe(int streamId, Subscription.Start start, Runnable onFrames) {
    return subscribe(
        List.of(streamId), getRoute(streamId), start, StreamRoute.NO_PIPELINE, onFrames);
  }

  /** Subscribes to the streams of {@code route}, which this node's assignment need not name. */
  public Subscription subscribe(StreamRoute route, Subscription.Start start, Runnable onFrames) {
    return subscribe(route.streamIds(), route, start, StreamRoute.NO_PIPELINE, onFrames);
  }

  Subscription subscribe(
      List<Integer> streamIds,
      StreamRoute route,
      Subscription.Start start,
      int pipeline,
      Runnable onFrames) {
    int[] ids = streamIds.stream().mapToInt(Integer::intValue).toArray();
    return new Subscription(this, ids, route, start, pipeline, onFrames);
  }

  public void handleMessage(String sender, StreamMessage message) {
    handleMessage(getPeer(sender), message);
  }

  void handleMessage(Peer sender, StreamMessage message) {
    switch (message) {
      case StreamMessage.Entries entries -> {
        hasReceivedFrames = true;
        sender.recordAnswer();
        FrameBatch.readFrames(sender, entries, receivedFrame, frameReceiver);
      }
      case StreamMessage.Controls(var controls, _) ->
          controls.forEach(control -> handleControl(sender, control));
    }
  }

  /** Passes the frames that were published so far to this node's own subscriptions. */
  public void deliverLocalFrames() {
    localPeer.sendFrames();
  }

  /** Sends one batch to each peer that has any. Returns true if more can be sent right away. */
  public boolean flush() {
    return flush(false);
  }

  /**
   * Like {@link #flush()}. If {@code mayDelay}, the role has further steps to run, and batches may
   * wait for their frames. It must then call this again before any step that is longer than {@link
   * #getMaxStepNs}.
   */
  public boolean flush(boolean mayDelay) {
    hasDelayedBatch = false;
    if (unflushedPeers.isEmpty() && unflushedDistantPeers.isEmpty()) {
      return false;
    }
    long nowUs = getUnixUs();
    boolean hasMore = flushPeers(unflushedPeers, mayDelay, nowUs);
    return flushPeers(unflushedDistantPeers, mayDelay, nowUs) || hasMore;
  }

  private boolean flushPeers(Queue<Peer> queue, boolean mayDelay, long nowUs) {
    boolean hasMore = false;
    for (int count = queue.size(); count > 0; count--) {
      Peer peer = queue.remove();
      if (mayDelay && peer.mayDelayFlush(nowUs)) {
        queue.add(peer);
        hasDelayedBatch = true;
        continue;
      }
      int waitingCount = queue.size();
      hasMore |= peer.flush(nowUs);
      // A local delivery can add messages for peers that this turn has passed.
      hasMore |= peer.isLocal && queue.size() > waitingCount;
    }
    return hasMore;
  }

  /** Returns the longest step that may run before the next flush. */
  public long getMaxStepNs() {
    return hasDelayedBatch ? 1000 * CoalescingPolicy.getIntervalUs(timing) : Long.MAX_VALUE;
  }

  /** Returns true once frames have arrived for two seconds. */
  public boolean isWarm() {
    return activeCheckCount >= WARM_UP_CHECKS;
  }

  /** Returns the count of frames that differed from the accepted one. */
  public long getDivergenceCount() {
    return divergenceCount;
  }

  /** Returns the buffers for the frames that this node builds. */
  public FrameBufferPool getBufferPool() {
    return bufferPool;
  }

  /** Returns recent facts about the publishers. */
  public StreamReport getReport() {
    return report;
  }

  Peer getPeer(String name) {
    Peer peer = peers.get(name);
    if (peer == null) {
      peer = new Peer(name, environment, this);
      peers.put(name, peer);
    }
    return peer;
  }

  void requestFlush(Peer peer) {
    (peer.isInOtherZone ? unflushedDistantPeers : unflushedPeers).add(peer);
  }

  /** Returns the identifier of {@code subscription}. */
  int addSubscription(Subscription subscription) {
    subscriptions.put(++nextSubscriptionId, subscription);
    return nextSubscriptionId;
  }

  void removeSubscription(int id) {
    subscriptions.remove(id);
  }

  void recordDivergence(String publisher, int streamId, long tick) {
    if (Long.bitCount(++divergenceCount) == 1) {
      LOGGER.error(
          "Replicas diverged: publisher={} streamId={} tick={} count={}",
          publisher,
          streamId,
          tick,
          divergenceCount);
    }
  }

  boolean isTrusted() {
    return listener == null;
  }

  /** Returns true while subscriptions with large buffers wait for their readers. */
  public boolean isOverMemoryLimit() {
    return bufferedBytes > MAX_BUFFERED_BYTES;
  }

  void addBufferedBytes(int byteCount) {
    bufferedBytes += byteCount;
  }

  /** Sets the timing, from which subscriptions know when a frame is overdue. */
  public void setTiming(Timing newTiming) {
    timing = newTiming;
  }

  Timing getTiming() {
    return timing;
  }

  Scheduler getScheduler() {
    return environment.scheduler();
  }

  Tracer getTracer() {
    return environment.tracer();
  }

  String getNodeName() {
    return environment.nodeName();
  }

  long getUnixUs() {
    return environment.clock().getUnixUs();
  }

  long getMonotonicNs() {
    return environment.clock().getMonotonicNs();
  }

  private void handleFrame(Peer sender, int subscriptionId, int pipeline, Frame frame) {
    Subscription subscription = subscriptions.get(subscriptionId);
    if (subscription != null) {
      subscription.handleFrame(sender, pipeline, frame);
    }
  }

  private void handleControl(Peer sender, StreamMessage.Control control) {
    switch (control) {
      case StreamMessage.Subscribe request -> handleSubscribe(sender, request);
      case StreamMessage.Renew renewal -> {
        Subscriber subscriber = sender.subscribers.get(renewal.id());
        if (subscriber != null) {
          subscriber.renew(renewal, getMonotonicNs());
        }
      }
      case StreamMessage.Unsubscribe(int id) -> {
        Subscriber subscriber = sender.subscribers.remove(id);
        if (subscriber != null) {
          subscriber.close();
        }
      }
      case StreamMessage.Unavailable(int id, boolean isExpired) -> {
        sender.recordAnswer();
        Subscription subscription = subscriptions.get(id);
        if (subscription != null) {
          subscription.handleUnavailable(sender, isExpired);
        }
      }
      case StreamMessage.Outvoted verdict -> {
        if (listener != null) {
          listener.handleOutvoted(sender.name, verdict);
        }
      }
    }
  }

  private void handleSubscribe(Peer sender, StreamMessage.Subscribe request) {
    if (request.streamIds().length == 0) {
      return; // A faulty subscriber must not crash its publishers.
    }
    Subscriber subscriber = sender.subscribers.get(request.id());
    if (subscriber == null) {
      subscriber = new Subscriber(sender, request, publications);
      subscriber.updateRoute(this);
      sender.subscribers.put(request.id(), subscriber);
    }
    if (request.isProbe()
        && subscriber.answerProbe(request.firstTick(), request.windowEndTick(), getMonotonicNs())) {
      return;
    }
    boolean isExpired =
        subscriber.restartAt(request.firstTick(), request.windowEndTick(), getMonotonicNs());
    if (isExpired && request.isReplay() && listener != null) {
      listener.handleReplay(request.streamIds(), request.firstTick());
    }
  }

  private void checkTimeouts() {
    long nowNs = getMonotonicNs();
    if (checkCount % CHECKS_PER_RENEWAL == 0) {
      peers.values().forEach(Peer::flushDeferredControls);
    }
    boolean isRenewalDue = ++checkCount % CHECKS_PER_RENEWAL == 0;
    activeCheckCount += hasReceivedFrames ? 1 : 0;
    long totalBytes = 0;
    report = new StreamReport(new ArrayList<>(), List.of(), new ArrayList<>(), new ArrayList<>());
    for (Subscription subscription : subscriptions.values()) {
      subscription.checkTimeouts(nowNs, isRenewalDue);
      subscription.addToReport(report, nowNs);
      totalBytes += subscription.getBufferedBytes();
    }
    bufferedBytes = totalBytes;
    if (isRenewalDue) {
      peers.values().forEach(peer -> closeTimedOutSubscribers(peer, nowNs));
    }
  }

  private static void closeTimedOutSubscribers(Peer peer, long nowNs) {
    for (Iterator<Subscriber> iterator = peer.subscribers.values().iterator();
        iterator.hasNext(); ) {
      Subscriber subscriber = iterator.next();
      if (subscriber.hasTimedOut(nowNs)) {
        subscriber.close();
        iterator.remove();
      }
    }
  }
}

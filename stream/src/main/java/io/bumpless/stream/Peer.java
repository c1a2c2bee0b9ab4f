package io.bumpless.stream;

import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.EntrySender;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Collects one turn's traffic to one node, because each message costs far more than its bytes.
 * Traffic to this node itself does not use the transport.
 */
final class Peer {
  /**
   * A subscriber that catches up gets this much per turn, so that it delays no live frame for long.
   */
  private static final int BACKLOG_BYTES_PER_TURN = 64 << 10;

  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final long ANSWER_TIMEOUT_NS = 500_000_000;
  private static final long NO_REQUEST = Long.MAX_VALUE;

  final String name;
  final boolean isLocal;
  final boolean isInOtherZone;

  /** The subscriptions of that node to this one, by their identifier. */
  final Int2ObjectHashMap<Subscriber> subscribers = new Int2ObjectHashMap<>();

  private final Transport transport;
  private final Clock clock;
  private final Tracer tracer;
  private final StreamHub hub;
  private final EntrySender batchSender;
  private final FrameBatch batch = new FrameBatch();
  private final Queue<Subscriber> backlog = new ArrayDeque<>();
  private final List<StreamMessage.Control> controls = new ArrayList<>();
  private boolean isWritable = true;
  private boolean isFlushRequested;
  private boolean hasUrgentControl;
  private long lastFlushUs;
  private boolean hasEverAnswered;
  private long unansweredSinceNs = NO_REQUEST;

  Peer(String name, Environment environment, StreamHub hub) {
    this.name = name;
    this.hub = hub;
    transport = environment.transport();
    clock = environment.clock();
    tracer = environment.tracer();
    isLocal = name.equals(environment.nodeName());
    isInOtherZone = transport.isInOtherZone(name);
    batchSender = isLocal ? this::deliverLocally : transport.getEntrySender(name);
  }

  /** Returns true if the next frame of a subscriber may be added in this turn. */
  boolean hasCapacity(boolean isBacklog) {
    return isWritable
        && batch.getSizeBytes() < (isBacklog ? BACKLOG_BYTES_PER_TURN : MAX_BATCH_BYTES);
  }

  void addFrame(int subscriptionId, int pipeline, Frame frame) {
    tracer.recordRange(EventKind.FRAME_SENT, subscriptionId, frame.tick, frame.endTick, name);
    batch.addFrame(subscriptionId, pipeline, frame);
    requestFlush();
  }

  void addControl(StreamMessage.Control control) {
    controls.add(control);
    hasUrgentControl = true;
    requestFlush();
  }

  /** Lets {@code control} share the next packet, or leave at {@link #flushDeferredControls}. */
  void addDeferredControl(StreamMessage.Control control) {
    controls.add(control);
  }

  void flushDeferredControls() {
    if (!controls.isEmpty()) {
      hasUrgentControl = true;
      requestFlush();
    }
  }

  /** Resumes {@code subscriber} once there is capacity. */
  void addBacklog(Subscriber subscriber) {
    backlog.add(subscriber);
    requestFlush();
  }

  void recordRequest(long nowNs) {
    unansweredSinceNs = Math.min(unansweredSinceNs, nowNs);
  }

  void recordAnswer() {
    hasEverAnswered = true;
    unansweredSinceNs = NO_REQUEST;
  }

  boolean isSilent(long nowNs) {
    return unansweredSinceNs != NO_REQUEST
        && (!hasEverAnswered || nowNs - unansweredSinceNs > ANSWER_TIMEOUT_NS);
  }

  /** Returns true if there are only frames to send, and they may wait for further ones. */
  boolean mayDelayFlush(long nowUs) {
    return !isLocal
        && isWritable
        && !hasUrgentControl
        && backlog.isEmpty()
        && CoalescingPolicy.mayDelayBatch(batch, hub.getTiming(), lastFlushUs, nowUs);
  }

  /** Sends what was collected, with some backlog. Returns true if more backlog can be sent now. */
  boolean flush(long nowUs) {
    lastFlushUs = nowUs;
    if (!isWritable) {
      isWritable = transport.isWritable(name, Transport.TrafficClass.CYCLE);
    }
    if (!controls.isEmpty()) {
      sendControls();
    }
    for (int count = backlog.size(), index = 0; index < count && hasCapacity(index > 0); index++) {
      backlog.remove().resume();
    }
    sendFrames();
    isFlushRequested = false;
    if (!isWritable || !backlog.isEmpty() || hasUrgentControl) {
      requestFlush();
    }
    return isWritable && isFlushRequested;
  }

  void sendFrames() {
    if (batch.getSizeBytes() > 0) {
      isWritable = batch.sendTo(batchSender);
    }
  }

  private void sendControls() {
    StreamMessage.Controls message =
        new StreamMessage.Controls(List.copyOf(controls), clock.getUnixUs());
    controls.clear();
    hasUrgentControl = false;
    if (isLocal) {
      hub.handleMessage(this, message);
    } else {
      transport.send(name, message);
    }
  }

  private boolean deliverLocally(byte[] bytes, int sizeBytes) {
    hub.handleMessage(this, new StreamMessage.Entries(bytes, sizeBytes));
    return true;
  }

  private void requestFlush() {
    if (!isFlushRequested) {
      isFlushRequested = true;
      hub.requestFlush(this);
    }
  }
}

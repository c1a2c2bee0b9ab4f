package io.bumpless.stream;

import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;

/** The publisher's side of a subscription: a cursor. A slow subscriber causes no queue. */
final class Subscriber {
  private static final long RENEWAL_TIMEOUT_NS = 5_000_000_000L;

  private final Peer peer;
  private final int id;
  private final PublicationIndex index;
  private final StreamMessage.Subscribe request;
  private final PublishedStream[] streams;
  private final FrameAssembler assembler;
  private long nextTick;
  private long windowEndTick;
  private long renewedNs;
  private long offeredEndTick;
  private int pipeline = StreamRoute.NO_PIPELINE;
  private boolean followsNewest;

  /** Whether the subscriber and this node have different generations of a stream. */
  private boolean isFenced;

  private boolean isInBacklog;

  Subscriber(Peer peer, StreamMessage.Subscribe request, PublicationIndex index) {
    this.peer = peer;
    this.id = request.id();
    this.request = request;
    this.index = index;
    streams = index.addSubscriber(this, request.streamIds());
    assembler = new FrameAssembler(streams, index.builder);
  }

  long getNextTick() {
    return nextTick;
  }

  /** Takes this node's own view of the route, which may be older or newer than the subscriber's. */
  void updateRoute(StreamHub hub) {
    pipeline = hub.getRoute(request.streamIds()[0]).getPipeline(hub.getNodeName());
    isFenced = false;
    for (int streamId : request.streamIds()) {
      isFenced |= request.generation() != hub.getRoute(streamId).generation();
    }
  }

  /**
   * Answers with frames, or with the reason for their absence. Returns true if they have expired.
   */
  boolean restartAt(long firstTick, long newWindowEndTick, long nowNs) {
    nextTick = firstTick;
    followsNewest = firstTick == StreamMessage.NEWEST_TICK;
    windowEndTick = newWindowEndTick;
    renewedNs = nowNs;
    sendFrames();
    if (nextTick != firstTick) {
      return false;
    }
    boolean isExpired = !followsNewest && !isFenced && assembler.isExpired(nextTick);
    peer.addControl(new StreamMessage.Unavailable(id, isExpired));
    return isExpired;
  }

  /**
   * Answers with the last frame that was sent, if that is from {@code firstTick} on, and returns
   * true. If earlier ones were lost, the subscriber sees the gap and asks for them.
   */
  boolean answerProbe(long firstTick, long newWindowEndTick, long nowNs) {
    Frame last =
        followsNewest || isFenced || nextTick <= firstTick
            ? null
            : assembler.assembleFrame(nextTick - 1);
    if (last != null) {
      peer.addFrame(id, pipeline, last);
      windowEndTick = newWindowEndTick;
      renewedNs = nowNs;
      sendFrames();
    }
    return last != null;
  }

  void renew(StreamMessage.Renew renewal, long nowNs) {
    nextTick = Math.max(nextTick, renewal.firstTick());
    windowEndTick = renewal.windowEndTick();
    renewedNs = nowNs;
    sendFrames();
  }

  boolean hasTimedOut(long nowNs) {
    return nowNs - renewedNs > RENEWAL_TIMEOUT_NS;
  }

  void close() {
    windowEndTick = 0;
    followsNewest = false;
    index.removeSubscriber(this, streams);
  }

  /** Lets a new publication take precedence over those that have served so far. */
  void forgetSources() {
    assembler.forgetSources();
  }

  void resume() {
    isInBacklog = false;
    sendFrames();
  }

  void sendFrames() {
    if (isInBacklog || isFenced) {
      return;
    }
    if (followsNewest && !hasNextTick()) {
      nextTick = assembler.findNewestTick(0, request.firstEpoch());
    }
    for (boolean isBacklog = false; nextTick < windowEndTick; isBacklog = true) {
      if (!assembler.hasArrived(nextTick)) {
        if (assembler.isAwaitedValueExpired()) {
          offerNewestFrame();
        }
        return;
      }
      if (!peer.hasCapacity(isBacklog)) {
        isInBacklog = true;
        peer.addBacklog(this);
        return;
      }
      Frame frame = assembler.assembleFrame(nextTick);
      if (frame == null) {
        return;
      }
      peer.addFrame(id, pipeline, frame);
      nextTick = frame.endTick;
    }
  }

  /** Returns true if the cursor is at a tick that is or will be available. */
  private boolean hasNextTick() {
    return nextTick != StreamMessage.NEWEST_TICK
        && (assembler.hasArrived(nextTick) || !assembler.isAwaitedValueExpired());
  }

  /**
   * The subscriber has usually got the expired ticks elsewhere. So a replica that has just loaded a
   * state votes from its first step on, while the cursor waits for a replay or a renewal.
   */
  private void offerNewestFrame() {
    long tick = assembler.findNewestTick(offeredEndTick, request.firstEpoch());
    Frame frame = tick < windowEndTick ? assembler.assembleFrame(tick) : null;
    if (frame != null) {
      peer.addFrame(id, pipeline, frame);
      offeredEndTick = frame.endTick;
    }
  }
}

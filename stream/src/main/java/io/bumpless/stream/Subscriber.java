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
  private final PublicationIndex.Entry[] streams;
  private long nextTick;
  private long windowEndTick;
  private long renewedNs;
  private long offeredEndTick;
  private int pipeline = StreamRoute.NO_PIPELINE;
  private boolean followsNewest;
  private boolean isOutdated;
  private boolean isInBacklog;

  Subscriber(Peer peer, StreamMessage.Subscribe request, PublicationIndex index) {
    this.peer = peer;
    this.id = request.id();
    this.request = request;
    this.index = index;
    streams = index.addSubscriber(this, request.streamIds());
  }

  long getNextTick() {
    return nextTick;
  }

  /** Takes this node's own view of the route, which may be older or newer than the subscriber's. */
  void updateRoute(StreamHub hub) {
    StreamRoute route = hub.findRoute(request.streamIds()[0]);
    pipeline = route == null ? StreamRoute.NO_PIPELINE : route.getPipeline(hub.getNodeName());
    isOutdated = request.generation() > (route == null ? 0 : route.generation());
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
    boolean isExpired = !followsNewest && !isOutdated && isExpired();
    peer.addControl(new StreamMessage.Unavailable(id, isExpired));
    return isExpired;
  }

  /**
   * Answers with the last frame that was sent, if that is from {@code firstTick} on, and returns
   * true. If earlier ones were lost, the subscriber sees the gap and asks for them.
   */
  boolean answerProbe(long firstTick, long newWindowEndTick, long nowNs) {
    Frame last =
        followsNewest || isOutdated || nextTick <= firstTick
            ? null
            : index.assembleFrame(streams, nextTick - 1);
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

  void resume() {
    isInBacklog = false;
    sendFrames();
  }

  void sendFrames() {
    if (isInBacklog || isOutdated) {
      return;
    }
    if (followsNewest && (nextTick == StreamMessage.NEWEST_TICK || isExpired())) {
      nextTick = findNewestTick();
    }
    long endTick = Math.min(windowEndTick, streams[streams.length - 1].getEndTick());
    for (boolean isBacklog = false; nextTick < endTick; isBacklog = true) {
      if (!peer.hasCapacity(isBacklog)) {
        isInBacklog = true;
        peer.addBacklog(this);
        return;
      }
      Frame frame = index.assembleFrame(streams, nextTick);
      if (frame == null) {
        if (isExpired()) {
          offerNewestFrame();
        }
        return;
      }
      peer.addFrame(id, pipeline, frame);
      nextTick = frame.endTick;
    }
  }

  /**
   * The subscriber has usually got the expired ticks elsewhere. So a replica that has just loaded a
   * state votes from its first step on, while the cursor waits for a replay or a renewal.
   */
  private void offerNewestFrame() {
    long tick = findNewestTick();
    Frame frame =
        tick >= offeredEndTick && tick < windowEndTick ? index.assembleFrame(streams, tick) : null;
    if (frame != null) {
      peer.addFrame(id, pipeline, frame);
      offeredEndTick = frame.endTick;
    }
  }

  private long findNewestTick() {
    long endTick = Long.MAX_VALUE;
    for (PublicationIndex.Entry stream : streams) {
      endTick = Math.min(endTick, stream.getEndTick());
    }
    Frame newest = index.assembleFrame(streams, endTick - 1);
    return newest != null && newest.epoch >= request.firstEpoch()
        ? newest.tick
        : StreamMessage.NEWEST_TICK;
  }

  private boolean isExpired() {
    for (PublicationIndex.Entry stream : streams) {
      if (stream.isExpired(nextTick)) {
        return true;
      }
    }
    return false;
  }
}

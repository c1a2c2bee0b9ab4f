package io.bumpless.stream;

import io.bumpless.protocol.StreamMessage;

/** Sends the control messages of one {@link Subscription} to its publishers. */
final class RequestSender {
  private static final long GAP_RETRY_NS = 20_000_000;

  private final StreamHub hub;
  private final int[] streamIds;
  private final long firstEpoch;
  private final FrameVoter voter;
  private final ReceiveWindow window;
  private int subscriptionId;
  private long generation;

  RequestSender(
      StreamHub hub, int[] streamIds, long firstEpoch, FrameVoter voter, ReceiveWindow window) {
    this.hub = hub;
    this.streamIds = streamIds;
    this.firstEpoch = firstEpoch;
    this.voter = voter;
    this.window = window;
  }

  int getSubscriptionId() {
    return subscriptionId;
  }

  /** Each generation has its own identifier, which fences the older frames that are in flight. */
  void startGeneration(int newSubscriptionId, long newGeneration) {
    subscriptionId = newSubscriptionId;
    generation = newGeneration;
  }

  void sendSubscribe(Publisher publisher, boolean isReplay) {
    publisher.nextRequestNs = hub.getMonotonicNs() + GAP_RETRY_NS;
    sendRequest(publisher, isReplay, false);
  }

  void sendProbe(Publisher publisher) {
    sendRequest(publisher, false, true);
  }

  /** Asks for the frames that {@code publisher} has skipped, unless that was just done. */
  void requestMissingFrames(Publisher publisher) {
    long nowNs = hub.getMonotonicNs();
    if (publisher.isSubscribed && nowNs >= publisher.nextRequestNs) {
      sendSubscribe(publisher, false);
    }
    publisher.nextRequestNs = Math.min(publisher.nextRequestNs, nowNs + GAP_RETRY_NS);
  }

  /** If {@code mayDefer}, the renewal waits for a packet to share, until the next timeout check. */
  void sendRenew(Publisher publisher, boolean mayDefer) {
    if (!publisher.isSubscribed) {
      return;
    }
    long firstTick = voter.accepted.getEndTick() - Subscription.COMPARED_TICKS;
    var renewal = new StreamMessage.Renew(subscriptionId, firstTick, window.getEndTick());
    if (mayDefer) {
      publisher.peer.addDeferredControl(renewal);
    } else {
      publisher.peer.addControl(renewal);
    }
  }

  void sendUnsubscribe(Publisher publisher) {
    if (publisher.isSubscribed) {
      publisher.isSubscribed = false;
      publisher.isExpired = false;
      publisher.isSuspect = false;
      publisher.peer.addControl(new StreamMessage.Unsubscribe(subscriptionId));
    }
  }

  private void sendRequest(Publisher publisher, boolean isReplay, boolean isProbe) {
    publisher.isSubscribed = true;
    publisher.peer.recordRequest(hub.getMonotonicNs());
    long firstTick =
        voter.isOrdered() ? voter.getMissingTick(publisher) : StreamMessage.NEWEST_TICK;
    publisher.peer.addControl(
        new StreamMessage.Subscribe(
            subscriptionId,
            streamIds,
            firstTick,
            firstEpoch,
            window.grantEndTick(),
            generation,
            isReplay,
            isProbe));
  }
}

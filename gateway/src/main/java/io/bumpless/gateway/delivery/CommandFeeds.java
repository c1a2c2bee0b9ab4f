package io.bumpless.gateway.delivery;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.stream.Entry;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.StreamReader;
import io.bumpless.stream.Subscription;

/**
 * The subscriptions to the command streams of one revision of a group. They open when the revision
 * is prepared, so that its first tick costs no round trip.
 */
final class CommandFeeds {

  /** The group that the commands are for. */
  interface Receiver {

    /** Returns the first tick whose commands are still needed. */
    long getFirstPendingTick();

    /** Takes the command of the substation at {@code index}, once per tick and in tick order. */
    void handleCommand(int index, Entry entry);

    /** Reports that a subscription has gained entries. */
    void requestTurn();
  }

  final long epoch;
  private final Receiver receiver;
  private final Feed[] feeds;
  private final Entry entry = new Entry();

  /** The ticks that this gateway has seen sealed under the revision; empty before the first. */
  private long firstTick;

  private long endTick;

  CommandFeeds(StreamHub hub, GatewayAssignment.GroupRevision revision, Receiver receiver) {
    this.epoch = revision.epoch().number();
    this.receiver = receiver;
    this.feeds = new Feed[revision.substations().size()];
    for (int index = 0; index < feeds.length; index++) {
      feeds[index] = new Feed(hub, index, revision.substations().get(index).commandStreamId());
    }
  }

  boolean isStarted() {
    return endTick > firstTick;
  }

  /** Lets the commands of {@code tick} through, now that it is sealed. */
  void admitTick(long tick) {
    boolean isFirst = !isStarted();
    firstTick = isFirst ? tick : firstTick;
    endTick = tick + 1;
    for (Feed feed : feeds) {
      if (isFirst) {
        feed.subscription.refresh();
      }
      feed.deliverCommands();
    }
  }

  /**
   * Makes {@code target} a view of a pending tick's command. Returns false if it has not arrived.
   */
  boolean readCommand(int index, long tick, Entry target) {
    return feeds[index].subscription.read(tick, target);
  }

  /** Asks for the recomputation of the commands at {@code tick} that no publisher retains. */
  void requestReplay(long tick) {
    for (Feed feed : feeds) {
      if (feed.subscription.isExpired(tick)) {
        feed.subscription.requestReplay(true);
      }
    }
  }

  void unsubscribeAll() {
    for (Feed feed : feeds) {
      feed.subscription.unsubscribe(feed);
    }
  }

  /** One substation's commands. They stay in the subscription until their tick is logged. */
  private final class Feed implements StreamReader {
    private final int index;
    private final Subscription subscription;
    private long nextTick;

    Feed(StreamHub hub, int index, int streamId) {
      this.index = index;
      this.subscription = hub.subscribe(streamId, this);
    }

    @Override
    public long getRequiredTick(Subscription source) {
      return isStarted() ? Math.max(firstTick, receiver.getFirstPendingTick()) : LATEST;
    }

    @Override
    public void handleEntries(Subscription source) {
      if (isStarted()) {
        deliverCommands();
        receiver.requestTurn();
      }
    }

    void deliverCommands() {
      nextTick = Math.max(nextTick, getRequiredTick(subscription));
      while (nextTick < endTick && subscription.read(nextTick, entry)) {
        nextTick++;
        receiver.handleCommand(index, entry);
      }
    }
  }
}

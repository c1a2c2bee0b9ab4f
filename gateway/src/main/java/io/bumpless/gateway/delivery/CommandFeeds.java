package io.bumpless.gateway.delivery;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.stream.Frame;
import io.bumpless.stream.Subscription;
import io.bumpless.stream.SubscriptionSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions to the command streams of one revision of a group. They open when the revision
 * is prepared, so that its first tick costs no round trip.
 */
final class CommandFeeds {
  /** The group that the commands are for. */
  interface Receiver {
    /** Returns the first tick whose commands are still needed. */
    long getFirstPendingTick();

    /** Returns the first tick whose commands it can take. The pending ones before are evicted. */
    long getFirstRetainedTick();

    /**
     * Reports, in tick order, that the substation at {@code index} has its command.
     *
     * @return the next tick to report, which skips the rest of a range of equal commands
     */
    long handleCommand(int index, long tick);

    /** Reports that a subscription has gained frames. */
    void requestTurn();
  }

  final long epoch;
  private final DeliveryContext context;
  private final int groupId;
  private final Receiver receiver;
  private final CommandFeed[] feeds;
  private final Int2IntHashMap indexesByStream = new Int2IntHashMap(-1);
  private final Frame frame = new Frame();
  private final Value value = new Value();
  private SubscriptionSet subscriptions;

  /** The ticks that this gateway has seen sealed under the revision; empty before the first. */
  private long firstTick;

  private long endTick;

  /** No feed needs a frame before this tick from the subscription with the same index. */
  private long[] resumeTicks = {};

  CommandFeeds(
      DeliveryContext context,
      int groupId,
      GatewayAssignment.GroupRevision revision,
      Receiver receiver) {
    this.context = context;
    this.groupId = groupId;
    this.receiver = receiver;
    epoch = revision.epoch().number();
    feeds =
        revision.substations().stream()
            .map(substation -> new CommandFeed(substation.commandStreamId()))
            .toArray(CommandFeed[]::new);
    for (int index = 0; index < feeds.length; index++) {
      indexesByStream.put(feeds[index].streamId, index);
      applyResolutions(feeds[index]);
    }
    subscriptions = subscribe(null);
  }

  boolean isStarted() {
    return endTick > firstTick;
  }

  /** Returns the last command of each substation that came from the workers. */
  List<StreamReport.Delivery> listDeliveries() {
    return Arrays.stream(feeds)
        .filter(feed -> feed.getHashedTick() != 0)
        .map(
            feed ->
                new StreamReport.Delivery(
                    groupId, feed.streamId, feed.getHashedTick(), feed.getHistoryHash()))
        .toList();
  }

  /**
   * Returns the first pending tick of each feed whose frames do not continue the delivered ones.
   */
  List<StreamReport.Position> listForks() {
    return Arrays.stream(feeds)
        .filter(CommandFeed::isForked)
        .map(feed -> new StreamReport.Position(feed.streamId, Math.max(feed.nextTick, firstTick)))
        .toList();
  }

  /** Follows the hub's routes and the gaps. A delivered command stays as it is. */
  void updateRoutes() {
    boolean isOutdated = !subscriptions.hasCurrentRoutes(StreamRoute.NO_PIPELINE);
    for (CommandFeed feed : feeds) {
      if (applyResolutions(feed)) {
        subscriptions.closeSubscription(feed.streamId);
        isOutdated = true;
      }
    }
    if (isOutdated) {
      subscriptions = subscribe(subscriptions);
      releaseLoggedTicks();
      handleFrames();
    }
  }

  /** Returns true if no pending tick before {@code tick} lacks the command of {@code streamId}. */
  boolean isDeliveredBefore(int streamId, long tick) {
    int index = indexesByStream.get(streamId);
    long pendingTick = Math.max(firstTick, receiver.getFirstPendingTick());
    return index < 0 || Math.max(pendingTick, feeds[index].nextTick) >= Math.min(endTick, tick);
  }

  boolean containsTick(long tick) {
    return tick >= firstTick && tick < endTick;
  }

  long getBufferedBytes() {
    return subscriptions.getSubscriptions().stream()
        .mapToLong(Subscription::getBufferedBytes)
        .sum();
  }

  /** Returns true if every substation has been sent its command of {@code tick}. */
  boolean isDelivered(long tick) {
    for (CommandFeed feed : feeds) {
      if (feed.nextTick <= tick) {
        return false;
      }
    }
    return true;
  }

  /** Lets the commands of a range of ticks through, now that it is sealed. */
  void admitTicks(long tick, long rangeEndTick) {
    if (!isStarted()) {
      firstTick = tick;
    }
    endTick = rangeEndTick;
    releaseLoggedTicks();
    deliverCommands();
  }

  /**
   * Adds a pending tick's command to {@code target}, if it is delivered.
   *
   * @return the end of the ticks that have this command; {@code tick} if it is not delivered
   */
  long readCommand(int index, long tick, CycleRecord target) {
    CommandFeed feed = feeds[index];
    if (tick >= feed.nextTick) {
      return tick;
    }
    CommandFeed.Source source = feed.readFrame(tick, frame);
    if (source != null) {
      frame.readValue(source.slot(), value);
      target.setCommand(frame.getEpoch(), frame.getProvenance(source.slot()), value);
      return Math.clamp(
          Math.min(source.subscription().getEndTick(), source.endTick()),
          tick + 1,
          frame.getEndTick());
    }
    long gapEndTick = feed.findGapEndTick(tick);
    if (gapEndTick > tick) {
      value.setMarker(ValueKind.ABSENT);
      target.setCommand(epoch, 0, value);
    }
    return gapEndTick;
  }

  /**
   * Asks for the recomputation of the commands at {@code tick} that too few publishers retain. No
   * peer has its result, so those that no worker can compute again become absent.
   */
  void requestReplay(long tick) {
    for (Subscription subscription : subscriptions.getSubscriptions()) {
      if (subscription.getEndTick() <= tick && subscription.isExpired()) {
        subscription.requestReplay();
      }
    }
    for (CommandFeed feed : feeds) {
      if (feed.nextTick <= tick) {
        feed.abandonTicks(tick);
      }
    }
    handleFrames();
  }

  void unsubscribeAll() {
    subscriptions.close();
  }

  /**
   * Frees the commands before the first pending tick, and stops waiting for them. It skips no other
   * command, but frees those of evicted ticks once they are delivered.
   */
  void releaseLoggedTicks() {
    if (!isStarted()) {
      return;
    }
    firstTick = Math.max(firstTick, Math.min(receiver.getFirstPendingTick(), endTick));
    long retainedTick = Math.min(receiver.getFirstRetainedTick(), endTick);
    long[] keptTicks =
        retainedTick <= firstTick
            ? resumeTicks
            : findMinTicks(
                subscriptions,
                feed -> Math.max(feed.getResumeTick(), Math.min(feed.nextTick, retainedTick)));
    for (int index = 0; index < keptTicks.length; index++) {
      subscriptions.getSubscriptions().get(index).seek(Math.max(firstTick, keptTicks[index]));
    }
  }

  private boolean applyResolutions(CommandFeed feed) {
    return feed.applyResolutions(
        context.hub().getRoute(feed.streamId).generation(),
        context.gaps().listGaps(groupId, feed.streamId));
  }

  private SubscriptionSet subscribe(@Nullable SubscriptionSet previous) {
    Subscription.Start start =
        new Subscription.Start(isStarted() ? firstTick : StreamMessage.NEWEST_TICK, epoch, false);
    List<Integer> streamIds = Arrays.stream(feeds).map(feed -> feed.streamId).toList();
    SubscriptionSet set =
        new SubscriptionSet(
            context.hub(), streamIds, start, StreamRoute.NO_PIPELINE, this::handleFrames, previous);
    for (CommandFeed feed : feeds) {
      SubscriptionSet.Location location = set.locateStream(feed.streamId);
      feed.setSource(
          set.getSubscriptions().get(location.subscriptionIndex()), location.slot(), firstTick);
    }
    resumeTicks = findMinTicks(set, CommandFeed::getResumeTick);
    return set;
  }

  /** Returns the lowest tick among the feeds of each subscription of {@code set}. */
  private long[] findMinTicks(SubscriptionSet set, ToLongFunction<CommandFeed> getTick) {
    long[] ticks = new long[set.getSubscriptions().size()];
    Arrays.fill(ticks, Long.MAX_VALUE);
    for (CommandFeed feed : feeds) {
      int index = set.locateStream(feed.streamId).subscriptionIndex();
      ticks[index] = Math.min(ticks[index], getTick.applyAsLong(feed));
    }
    return ticks;
  }

  private void handleFrames() {
    if (isStarted()) {
      deliverCommands();
      receiver.requestTurn();
    }
  }

  private void deliverCommands() {
    long pendingTick = Math.max(firstTick, receiver.getFirstPendingTick());
    for (int index = 0; index < feeds.length; index++) {
      CommandFeed feed = feeds[index];
      long availableEndTick =
          Math.min(
              endTick,
              Math.max(
                  feed.getResumeTick(),
                  requireNonNull(feed.getSource()).subscription().getEndTick()));
      long evictedEndTick = Math.min(availableEndTick, receiver.getFirstRetainedTick());
      if (evictedEndTick > Math.max(feed.nextTick, pendingTick)) {
        // Clients read these from the result log.
        feed.nextTick = evictedEndTick;
      }
      long tick = Math.max(feed.nextTick, pendingTick);
      while (tick < availableEndTick && deliverCommand(index, tick)) {
        tick = feed.nextTick;
      }
    }
  }

  /** Returns false if the command must come from a peer or a resolution. */
  private boolean deliverCommand(int index, long tick) {
    CommandFeed feed = feeds[index];
    CommandFeed.Source source = feed.readFrame(tick, frame);
    if (source == null
        ? feed.findGapEndTick(tick) == tick
        : !feed.checkContinuity(frame, source.slot())) {
      return false;
    }
    long historyHash = source == null ? 0 : frame.getHistoryHash(source.slot());
    // This lets the receiver read the command.
    feed.nextTick = tick + 1;
    feed.nextTick = receiver.handleCommand(index, tick);
    if (source != null) {
      feed.recordDelivery(feed.nextTick - 1, historyHash);
    }
    return true;
  }
}

package io.bumpless.gateway.delivery;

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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions to one list of command streams. Consecutive revisions of a group with equal
 * lists share them, so that most changes cost no message.
 */
final class CommandFeeds {
  /** The group that the commands are for. */
  interface Receiver {
    /** Returns the first tick whose commands are still needed. */
    long getFirstPendingTick();

    /** Returns the first tick whose commands it can take. The pending ones before are evicted. */
    long getFirstRetainedTick();

    /**
     * Reports, in tick order, that the substation at {@code index} has its command at {@code
     * unixUs}.
     *
     * @return the next tick to report, which skips the rest of a range of equal commands
     */
    long handleCommand(int index, long tick, long unixUs);

    /** Reports that a subscription has gained frames. */
    void requestTurn();
  }

  /** That of the first revision. */
  final long firstEpoch;

  private final DeliveryContext context;
  private final int groupId;
  private final Receiver receiver;
  private final CommandFeed[] feeds;
  private final Int2IntHashMap indexesByStream = new Int2IntHashMap(-1);
  private final Frame frame = new Frame();
  private final Value value = new Value();
  private SubscriptionSet subscriptions;

  private List<FeedGroup> feedGroups = List.of();

  /** The ticks that this gateway has seen sealed under the revisions; empty before the first. */
  private long firstTick;

  private long endTick;

  /** The group that last kept {@link #isDelivered} from returning true. */
  private int laggingGroupIndex;

  /** The tick after the last one that a resolution has left without frames, for any feed. */
  private long maxResumeTick;

  CommandFeeds(
      DeliveryContext context,
      int groupId,
      GatewayAssignment.GroupRevision revision,
      Receiver receiver) {
    this.context = context;
    this.groupId = groupId;
    this.receiver = receiver;
    firstEpoch = revision.epoch().number();
    feeds = new CommandFeed[revision.substations().size()];
    for (int index = 0; index < feeds.length; index++) {
      feeds[index] = new CommandFeed(index, revision.substations().get(index).commandStreamId());
      indexesByStream.put(feeds[index].streamId, index);
      applyResolutions(feeds[index]);
      context
          .counts()
          .findLoadedMark(groupId, feeds[index].streamId)
          .ifPresent(feeds[index]::restoreMark);
    }
    subscriptions = subscribe(null);
  }

  /** Returns true if the substations of {@code revision} take their commands from these feeds. */
  boolean canServe(GatewayAssignment.GroupRevision revision) {
    List<GatewayAssignment.SubstationPlan> substations = revision.substations();
    boolean isEqual = substations.size() == feeds.length;
    for (int index = 0; isEqual && index < feeds.length; index++) {
      isEqual = substations.get(index).commandStreamId() == feeds[index].streamId;
    }
    return isEqual;
  }

  /** Returns the tick after the last admitted one. */
  long getEndTick() {
    return endTick;
  }

  private boolean isStarted() {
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

  /** Adds the mark of each feed that has delivered a command. */
  void collectMarks(List<HistoryMark> marks) {
    long tick = receiver.getFirstPendingTick();
    for (CommandFeed feed : feeds) {
      feed.createMark(groupId, tick, frame).ifPresent(marks::add);
    }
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
      feedGroups.forEach(this::handleFrames);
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
    return feedGroups.stream().mapToLong(group -> group.subscription.getBufferedBytes()).sum();
  }

  /** Returns true if every substation has been sent its command of {@code tick}. */
  boolean isDelivered(long tick) {
    for (int count = feedGroups.size(); count > 0; count--) {
      if (feedGroups.get(laggingGroupIndex).deliveredEndTick <= tick) {
        return false;
      }
      laggingGroupIndex = (laggingGroupIndex + 1) % feedGroups.size();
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
    feedGroups.forEach(this::deliverCommands);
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
      target.setCommand(0, 0, value);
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
    feedGroups.forEach(this::handleFrames);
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
    for (FeedGroup group : feedGroups) {
      long keptTick =
          retainedTick <= firstTick
              ? group.minResumeTick
              : group.findMinTick(
                  feed -> Math.max(feed.getResumeTick(), Math.min(feed.nextTick, retainedTick)));
      group.subscription.seek(Math.max(firstTick, keptTick));
    }
  }

  private boolean applyResolutions(CommandFeed feed) {
    boolean isInvalidated =
        feed.applyResolutions(
            context.hub().getRoute(feed.streamId).generation(),
            context.gaps().listGaps(groupId, feed.streamId));
    maxResumeTick = Math.max(maxResumeTick, feed.getResumeTick());
    return isInvalidated;
  }

  private SubscriptionSet subscribe(@Nullable SubscriptionSet previous) {
    Subscription.Start start =
        new Subscription.Start(
            isStarted() ? firstTick : StreamMessage.NEWEST_TICK, firstEpoch, false);
    List<Integer> streamIds = Arrays.stream(feeds).map(feed -> feed.streamId).toList();
    SubscriptionSet set =
        new SubscriptionSet(
            context.hub(), streamIds, start, StreamRoute.NO_PIPELINE, () -> {}, previous);
    Map<Subscription, List<CommandFeed>> feedsBySubscription = new LinkedHashMap<>();
    for (CommandFeed feed : feeds) {
      SubscriptionSet.Location location = set.locateStream(feed.streamId);
      Subscription subscription = set.getSubscriptions().get(location.subscriptionIndex());
      feed.setSource(subscription, location.slot(), firstTick);
      feedsBySubscription.computeIfAbsent(subscription, _ -> new ArrayList<>()).add(feed);
    }
    feedGroups = new ArrayList<>();
    laggingGroupIndex = 0;
    feedsBySubscription.forEach(
        (subscription, supplied) -> {
          FeedGroup group = new FeedGroup(subscription, supplied.toArray(CommandFeed[]::new));
          subscription.setListener(() -> handleFrames(group));
          feedGroups.add(group);
        });
    return set;
  }

  private void handleFrames(FeedGroup group) {
    if (isStarted()) {
      deliverCommands(group);
      receiver.requestTurn();
    }
  }

  private void deliverCommands(FeedGroup group) {
    long pendingTick = Math.max(firstTick, receiver.getFirstPendingTick());
    long receivedEndTick = group.subscription.getEndTick();
    if (Math.max(receivedEndTick, maxResumeTick) <= Math.max(group.deliveredEndTick, pendingTick)) {
      return;
    }
    long unixUs = context.environment().clock().getUnixUs();
    long deliveredEndTick = Long.MAX_VALUE;
    for (CommandFeed feed : group.feeds) {
      long availableEndTick = Math.min(endTick, Math.max(feed.getResumeTick(), receivedEndTick));
      long evictedEndTick = Math.min(availableEndTick, receiver.getFirstRetainedTick());
      if (evictedEndTick > Math.max(feed.nextTick, pendingTick)) {
        // Clients read these from the result log.
        feed.nextTick = evictedEndTick;
      }
      long tick = Math.max(feed.nextTick, pendingTick);
      while (tick < availableEndTick && deliverCommand(feed, tick, unixUs)) {
        tick = feed.nextTick;
      }
      deliveredEndTick = Math.min(deliveredEndTick, feed.nextTick);
    }
    group.deliveredEndTick = deliveredEndTick;
  }

  /** Returns false if the command must come from a peer or a resolution. */
  private boolean deliverCommand(CommandFeed feed, long tick, long unixUs) {
    CommandFeed.Source source = feed.readFrame(tick, frame);
    if (source == null
        ? feed.findGapEndTick(tick) == tick
        : !feed.checkContinuity(frame, source.slot())) {
      return false;
    }
    long historyHash = source == null ? 0 : frame.getHistoryHash(source.slot());
    long epoch = frame.getEpoch();
    // This lets the receiver read the command.
    feed.nextTick = tick + 1;
    feed.nextTick = receiver.handleCommand(feed.index, tick, unixUs);
    if (source != null) {
      feed.recordDelivery(feed.nextTick - 1, epoch, historyHash);
    }
    return true;
  }
}

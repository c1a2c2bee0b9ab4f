package io.bumpless.gateway.delivery;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.StreamReader;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.stream.Frame;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import io.bumpless.stream.SubscriptionSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions to the command streams of one revision of a group. They open when the revision
 * is prepared, so that its first tick costs no round trip.
 *
 * <p>A substation's commands are withheld until the {@link EpochBarriers} release them.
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

    /** Returns false while a failed command of {@code tick} must be withheld. */
    boolean confirmFailure(long tick);

    /** Reports that a subscription has gained frames. */
    void requestTurn();
  }

  /**
   * Where one substation's commands are, from the tick on at which its {@code previous} source
   * ends.
   */
  private record Source(Subscription subscription, int slot, @Nullable Source previous) {}

  final long epoch;

  private final StreamHub hub;
  private final EpochBarriers barriers;
  private final int groupId;
  private final Runnable retry;
  private final Int2IntHashMap indexesByStream = new Int2IntHashMap(-1);
  private final BitSet withheldIndexes = new BitSet();
  private final Receiver receiver;
  private final List<Integer> streamIds;
  private final Source[] sources;
  private final long[] nextTicks;
  private final Frame frame = new Frame();
  private final Value value = new Value();
  private SubscriptionSet subscriptions;

  /** The ticks that this gateway has seen sealed under the revision; empty before the first. */
  private long firstTick;

  private long endTick;

  /** The first tick that was admitted, which {@link #firstTick} moves on from. */
  private long startTick;

  private List<Long> generations;

  CommandFeeds(
      DeliveryContext context,
      int groupId,
      GatewayAssignment.GroupRevision revision,
      Receiver receiver) {
    hub = context.hub();
    barriers = context.barriers();
    this.groupId = groupId;
    retry = receiver::requestTurn;
    this.receiver = receiver;
    epoch = revision.epoch().number();
    streamIds =
        revision.substations().stream()
            .map(GatewayAssignment.SubstationPlan::commandStreamId)
            .toList();
    sources = new Source[streamIds.size()];
    nextTicks = new long[streamIds.size()];
    withheldIndexes.set(0, sources.length);
    for (int index = 0; index < sources.length; index++) {
      indexesByStream.put((int) streamIds.get(index), index);
    }
    generations = listGenerations();
    subscriptions = subscribe(null);
  }

  boolean isStarted() {
    return endTick > firstTick;
  }

  /**
   * Returns the tick after the last accepted command of each substation, on whichever route it
   * came, or 0.
   */
  List<StreamReport.Position> listAcceptedEnds() {
    List<StreamReport.Position> ends = new ArrayList<>();
    for (int index = withheldIndexes.nextClearBit(0);
        index < sources.length;
        index = withheldIndexes.nextClearBit(index + 1)) {
      long acceptedEndTick = nextTicks[index];
      for (Source source = sources[index]; source != null; source = source.previous()) {
        Subscription subscription = source.subscription();
        if (subscription.getEndTick() > subscription.getFirstTick()) {
          acceptedEndTick = Math.max(acceptedEndTick, subscription.getEndTick());
        }
      }
      ends.add(new StreamReport.Position(streamIds.get(index), acceptedEndTick));
    }
    return ends;
  }

  /**
   * Follows the hub's routes. A command of an earlier route stays as it is, unless it is withheld.
   */
  void updateRoutes() {
    if (!subscriptions.hasCurrentRoutes(StreamRoute.NO_PIPELINE)) {
      subscriptions = subscribe(subscriptions);
      if (!generations.equals(listGenerations())) {
        generations = listGenerations();
        discardCommands(withheldIndexes);
      }
      releaseLoggedTicks();
      handleFrames();
    }
  }

  /** Starts to deliver the commands of the substations whose barriers are passed. */
  void releaseWithheldCommands() {
    if (withheldIndexes.isEmpty() || !isStarted()) {
      return;
    }
    BitSet releasedIndexes = new BitSet();
    BitSet staleIndexes = new BitSet();
    for (int index : withheldIndexes.stream().toArray()) {
      StreamReader reader = new StreamReader(groupId, streamIds.get(index), false);
      EpochBarriers.Verdict verdict =
          barriers.checkBarriers(reader, epoch, epoch, startTick, retry);
      releasedIndexes.set(index, verdict != EpochBarriers.Verdict.PENDING);
      staleIndexes.set(index, verdict == EpochBarriers.Verdict.FINAL_AFTER_RESUBSCRIBE);
    }
    if (!releasedIndexes.isEmpty()) {
      discardCommands(staleIndexes);
      withheldIndexes.andNot(releasedIndexes);
      handleFrames();
    }
  }

  /** Returns true if no pending tick before {@code tick} lacks the command of {@code streamId}. */
  boolean isDeliveredBefore(int streamId, long tick) {
    int index = indexesByStream.get(streamId);
    long pendingTick = Math.max(firstTick, receiver.getFirstPendingTick());
    return index < 0 || Math.max(pendingTick, nextTicks[index]) >= Math.min(endTick, tick);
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
    for (long nextTick : nextTicks) {
      if (nextTick <= tick) {
        return false;
      }
    }
    return true;
  }

  /** Lets the commands of a range of ticks through, now that it is sealed. */
  void admitTicks(long tick, long rangeEndTick) {
    if (!isStarted()) {
      startTick = tick;
      firstTick = tick;
    }
    endTick = rangeEndTick;
    releaseLoggedTicks();
    deliverCommands();
  }

  /**
   * Adds a pending tick's command to {@code target}, if it has arrived and is not withheld.
   *
   * @return the end of the ticks that have this command; {@code tick} if it has not arrived
   */
  long readCommand(int index, long tick, CycleRecord target) {
    Source source = withheldIndexes.get(index) ? null : findSource(sources[index], tick);
    if (source != null && (tick < nextTicks[index] || !isFailure(source))) {
      frame.readValue(source.slot(), value);
      target.setCommand(frame.getEpoch(), frame.getProvenance(source.slot()), value);
      return Math.clamp(source.subscription().getEndTick(), tick + 1, frame.getEndTick());
    }
    return tick;
  }

  /** Asks for the recomputation of the commands at {@code tick} that too few publishers retain. */
  void requestReplay(long tick) {
    for (Subscription subscription : subscriptions.getSubscriptions()) {
      if (subscription.getEndTick() <= tick && subscription.isExpired()) {
        subscription.requestReplay();
      }
    }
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
    if (retainedTick <= firstTick) {
      for (Subscription subscription : subscriptions.getSubscriptions()) {
        subscription.seek(firstTick);
      }
      return;
    }
    Map<Subscription, Long> keptTicks = new LinkedHashMap<>();
    for (int index = 0; index < sources.length; index++) {
      keptTicks.merge(
          sources[index].subscription(),
          Math.clamp(nextTicks[index], firstTick, retainedTick),
          Math::min);
    }
    keptTicks.forEach(Subscription::seek);
  }

  private SubscriptionSet subscribe(@Nullable SubscriptionSet previous) {
    Subscription.Start start =
        new Subscription.Start(isStarted() ? firstTick : StreamMessage.NEWEST_TICK, epoch, false);
    SubscriptionSet set =
        new SubscriptionSet(
            hub, streamIds, start, StreamRoute.NO_PIPELINE, this::handleFrames, previous);
    for (int index = 0; index < sources.length; index++) {
      SubscriptionSet.Location location = set.locateStream(streamIds.get(index));
      Subscription subscription = set.getSubscriptions().get(location.subscriptionIndex());
      if (previous == null || sources[index].subscription() != subscription) {
        sources[index] =
            new Source(
                subscription,
                location.slot(),
                nextTicks[index] > firstTick ? sources[index] : null);
      }
    }
    return set;
  }

  /** Requests withheld commands again, because a resolution may have invalidated them. */
  private void discardCommands(BitSet indexes) {
    if (!indexes.isEmpty()) {
      indexes.stream().forEach(index -> subscriptions.closeSubscription(streamIds.get(index)));
      subscriptions = subscribe(subscriptions);
    }
  }

  /** Delivers the commands that have arrived and are no longer withheld. */
  void handleFrames() {
    if (isStarted()) {
      deliverCommands();
      receiver.requestTurn();
    }
  }

  private List<Long> listGenerations() {
    return streamIds.stream().map(streamId -> hub.getRoute(streamId).generation()).toList();
  }

  private void deliverCommands() {
    long pendingTick = Math.max(firstTick, receiver.getFirstPendingTick());
    for (int index = withheldIndexes.nextClearBit(0);
        index < sources.length;
        index = withheldIndexes.nextClearBit(index + 1)) {
      long availableEndTick = Math.min(endTick, sources[index].subscription().getEndTick());
      long evictedEndTick = Math.min(availableEndTick, receiver.getFirstRetainedTick());
      if (evictedEndTick > Math.max(nextTicks[index], pendingTick)) {
        // Clients read these from the result log.
        nextTicks[index] = evictedEndTick;
      }
      for (long tick = Math.max(nextTicks[index], pendingTick);
          tick < availableEndTick;
          tick = nextTicks[index]) {
        Source source = findSource(sources[index], tick);
        if (source != null && isFailure(source) && !receiver.confirmFailure(tick)) {
          break;
        }
        // This lets the receiver read a failure.
        nextTicks[index] = tick + 1;
        nextTicks[index] = receiver.handleCommand(index, tick);
      }
    }
  }

  /** {@code source} must be the last result of {@link #findSource}. */
  private boolean isFailure(Source source) {
    return frame.getKind(source.slot()) == ValueKind.FAILED;
  }

  /** Returns the oldest source that has {@code tick}, and reads its frame. */
  private @Nullable Source findSource(Source source, long tick) {
    Source older = source.previous() == null ? null : findSource(source.previous(), tick);
    return older != null ? older : source.subscription().readFrame(tick, frame) ? source : null;
  }
}

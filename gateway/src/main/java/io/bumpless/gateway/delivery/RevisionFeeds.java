package io.bumpless.gateway.delivery;

import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.StreamReport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link CommandFeeds} of the revisions of one group that may still need commands. */
final class RevisionFeeds {
  private final DeliveryContext context;
  private final int groupId;
  private final CommandFeeds.Receiver receiver;

  /** Those that have admitted ticks, oldest first. */
  private final List<CommandFeeds> startedFeeds = new ArrayList<>();

  private final List<StreamReport.Delivery> closedDeliveries = new ArrayList<>();

  /** Those of later revisions, by epoch. They are open so that a first tick costs no round trip. */
  private List<CommandFeeds> preparedFeeds = new ArrayList<>();

  /** The epoch of the newest admitted tick. */
  private long admittedEpoch = -1;

  RevisionFeeds(DeliveryContext context, int groupId, CommandFeeds.Receiver receiver) {
    this.context = context;
    this.groupId = groupId;
    this.receiver = receiver;
  }

  /** Subscribes for revisions with new streams, and unsubscribes for rolled-back ones. */
  void applyPlan(GroupPlan plan) {
    closedDeliveries.removeIf(last -> last.tick() <= plan.cutTick());
    List<CommandFeeds> unplanned = preparedFeeds;
    preparedFeeds = new ArrayList<>();
    CommandFeeds previous = startedFeeds.isEmpty() ? null : startedFeeds.getLast();
    for (GroupRevision revision : plan.revisions()) {
      if (revision.epoch().number() > admittedEpoch
          && (previous == null || !previous.canServe(revision))) {
        previous = takeOrOpenFeeds(unplanned, revision);
        preparedFeeds.add(previous);
      }
    }
    unplanned.forEach(CommandFeeds::unsubscribeAll);
    updateRoutes();
  }

  long getAdmittedEpoch() {
    return admittedEpoch;
  }

  void updateRoutes() {
    streamOpenFeeds().forEach(CommandFeeds::updateRoutes);
  }

  /** Returns the feeds for the next tick to admit, which has {@code revision}. */
  CommandFeeds selectFeeds(GroupRevision revision) {
    long epoch = revision.epoch().number();
    if (epoch != admittedEpoch) {
      admittedEpoch = epoch;
      if (startedFeeds.isEmpty() || !startedFeeds.getLast().canServe(revision)) {
        startedFeeds.add(takeOrOpenFeeds(preparedFeeds, revision));
      }
      // The results of these revisions have come from a peer.
      while (!preparedFeeds.isEmpty() && preparedFeeds.getFirst().firstEpoch <= epoch) {
        preparedFeeds.removeFirst().unsubscribeAll();
      }
    }
    return startedFeeds.getLast();
  }

  /** Returns the feeds of a pending {@code tick}, or null if no revision has admitted it. */
  @Nullable CommandFeeds findFeeds(long tick) {
    return startedFeeds.stream().filter(feeds -> feeds.containsTick(tick)).findFirst().orElse(null);
  }

  /** See {@link CommandFeeds#releaseLoggedTicks}. */
  void releaseLoggedTicks() {
    startedFeeds.forEach(CommandFeeds::releaseLoggedTicks);
  }

  long getBufferedBytes() {
    return streamOpenFeeds().mapToLong(CommandFeeds::getBufferedBytes).sum();
  }

  /** Returns true if no pending tick before {@code tick} lacks the command of {@code streamId}. */
  boolean isDeliveredBefore(int streamId, long tick) {
    return startedFeeds.stream().allMatch(feeds -> feeds.isDeliveredBefore(streamId, tick));
  }

  /** Closes the feeds that others have replaced before {@code tick}. */
  void closeFeedsBefore(long tick) {
    while (startedFeeds.size() > 1 && startedFeeds.getFirst().getEndTick() <= tick) {
      CommandFeeds feeds = startedFeeds.removeFirst();
      closedDeliveries.addAll(feeds.listDeliveries());
      feeds.unsubscribeAll();
    }
  }

  void close() {
    streamOpenFeeds().forEach(CommandFeeds::unsubscribeAll);
  }

  /** Returns the last delivered command of each stream, and possibly earlier ones. */
  List<StreamReport.Delivery> listDeliveries() {
    List<StreamReport.Delivery> deliveries = new ArrayList<>(closedDeliveries);
    startedFeeds.forEach(feeds -> deliveries.addAll(feeds.listDeliveries()));
    return deliveries;
  }

  void collectMarks(List<HistoryMark> marks) {
    streamOpenFeeds().forEach(feeds -> feeds.collectMarks(marks));
  }

  List<StreamReport.Position> listForks() {
    return startedFeeds.stream().flatMap(feeds -> feeds.listForks().stream()).toList();
  }

  private CommandFeeds takeOrOpenFeeds(List<CommandFeeds> candidates, GroupRevision revision) {
    for (int index = 0; index < candidates.size(); index++) {
      CommandFeeds feeds = candidates.get(index);
      if (feeds.firstEpoch <= revision.epoch().number() && feeds.canServe(revision)) {
        return candidates.remove(index);
      }
    }
    return new CommandFeeds(context, groupId, revision, receiver);
  }

  private Stream<CommandFeeds> streamOpenFeeds() {
    return Stream.concat(startedFeeds.stream(), preparedFeeds.stream());
  }
}

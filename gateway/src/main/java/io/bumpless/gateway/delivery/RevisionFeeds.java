package io.bumpless.gateway.delivery;

import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.StreamReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link CommandFeeds} of each revision of one group that may still need commands. */
final class RevisionFeeds {
  private final DeliveryContext context;
  private final int groupId;
  private final CommandFeeds.Receiver receiver;
  private final List<CommandFeeds> openFeeds = new ArrayList<>();
  private final List<StreamReport.Delivery> closedDeliveries = new ArrayList<>();

  /** The revisions before this epoch have all their ticks in the result log. */
  private long firstEpoch;

  RevisionFeeds(DeliveryContext context, int groupId, CommandFeeds.Receiver receiver) {
    this.context = context;
    this.groupId = groupId;
    this.receiver = receiver;
  }

  /** Subscribes for new revisions, and unsubscribes for those that were rolled back. */
  void applyPlan(GroupPlan plan) {
    closedDeliveries.removeIf(last -> last.tick() <= plan.cutTick());
    List<CommandFeeds> unplanned = new ArrayList<>(openFeeds);
    for (GroupRevision revision : plan.revisions()) {
      if (revision.epoch().number() >= firstEpoch) {
        unplanned.remove(getFeeds(revision));
      }
    }
    for (CommandFeeds feeds : unplanned) {
      if (!feeds.isStarted()) {
        closeFeeds(feeds);
      }
    }
    updateRoutes();
  }

  void updateRoutes() {
    openFeeds.forEach(CommandFeeds::updateRoutes);
  }

  /** Returns the feeds of a pending {@code tick}, or null if no revision has admitted it. */
  @Nullable CommandFeeds findFeeds(long tick) {
    return openFeeds.stream().filter(feeds -> feeds.containsTick(tick)).findFirst().orElse(null);
  }

  /** See {@link CommandFeeds#releaseLoggedTicks}. */
  void releaseLoggedTicks() {
    openFeeds.forEach(CommandFeeds::releaseLoggedTicks);
  }

  long getBufferedBytes() {
    return openFeeds.stream().mapToLong(CommandFeeds::getBufferedBytes).sum();
  }

  /** Returns the feeds of {@code revision}, and opens them if necessary. */
  CommandFeeds getFeeds(GroupRevision revision) {
    for (int index = 0; index < openFeeds.size(); index++) {
      if (openFeeds.get(index).epoch == revision.epoch().number()) {
        return openFeeds.get(index);
      }
    }
    openFeeds.add(new CommandFeeds(context, groupId, revision, receiver));
    return openFeeds.getLast();
  }

  /** Returns true if no pending tick before {@code tick} lacks the command of {@code streamId}. */
  boolean isDeliveredBefore(int streamId, long tick) {
    return openFeeds.stream().allMatch(feeds -> feeds.isDeliveredBefore(streamId, tick));
  }

  void closeFeedsBefore(long epoch) {
    firstEpoch = epoch;
    for (int index = openFeeds.size() - 1; index >= 0; index--) {
      if (openFeeds.get(index).epoch < epoch) {
        closeFeeds(openFeeds.get(index));
      }
    }
  }

  /** Returns the last delivered command of each stream and revision. */
  List<StreamReport.Delivery> listDeliveries() {
    List<StreamReport.Delivery> deliveries = new ArrayList<>(closedDeliveries);
    openFeeds.forEach(feeds -> deliveries.addAll(feeds.listDeliveries()));
    return deliveries;
  }

  List<StreamReport.Position> listForks() {
    return openFeeds.stream().flatMap(feeds -> feeds.listForks().stream()).toList();
  }

  private void closeFeeds(CommandFeeds feeds) {
    closedDeliveries.addAll(feeds.listDeliveries());
    feeds.unsubscribeAll();
    openFeeds.remove(feeds);
  }
}

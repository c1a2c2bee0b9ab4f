package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GroupConfiguration;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.SealRecord;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The configuration of each tick of one group. A change in the record of tick t takes effect at t +
 * {@link #getWindowTicks}, so that many ticks can be in flight with known members and senders.
 */
final class GroupConfigurations {

  private final long windowTicks;
  private final GroupConfiguration initial;
  private final NavigableMap<Long, GroupConfiguration> configurationsByFirstTick = new TreeMap<>();
  private GroupConfiguration newest;

  GroupConfigurations(GatewayAssignment.GroupPlan plan) {
    // The rate is fixed for a cluster's life.
    windowTicks = plan.revisions().getFirst().timing().countSealingWindowTicks();
    initial =
        new GroupConfiguration(
            Long.MIN_VALUE, new Membership(0, plan.initialGateways()), new int[0], new long[0]);
    newest = initial;
  }

  long getWindowTicks() {
    return windowTicks;
  }

  /** The result is final if {@code tick} is less than one window after the decided ticks. */
  GroupConfiguration getAt(long tick) {
    return tick >= newest.firstTick()
        ? newest
        : requireNonNull(configurationsByFirstTick.floorEntry(tick)).getValue();
  }

  GroupConfiguration getNewest() {
    return newest;
  }

  /** Returns the configuration of {@code tick} and all later ones. */
  Collection<GroupConfiguration> listFrom(long tick) {
    return configurationsByFirstTick.tailMap(getAt(tick).firstTick()).values();
  }

  /** Returns those of {@link #listFrom} that follow from the records before {@code tick}. */
  List<GroupConfiguration> listBase(long tick) {
    return List.copyOf(
        configurationsByFirstTick.subMap(getAt(tick).firstTick(), tick + windowTicks).values());
  }

  /** Continues from a {@link #listBase}, or from the group's start if that is empty. */
  void restartFrom(List<GroupConfiguration> base) {
    configurationsByFirstTick.clear();
    (base.isEmpty() ? List.of(initial) : base).forEach(this::addConfiguration);
  }

  void discardBefore(long tick) {
    configurationsByFirstTick.headMap(getAt(tick).firstTick()).clear();
  }

  /**
   * Applies the next decided record. Members that are not newer than the known ones are ignored.
   */
  void applyRecord(SealRecord sealed) {
    GroupConfiguration.Change change = sealed.change();
    if (change == null) {
      return;
    }
    Membership proposed = change.membership();
    Membership membership =
        proposed != null && proposed.version() > newest.membership().version()
            ? proposed
            : newest.membership();
    SortedMap<Integer, Long> senders =
        SealRecords.indexSenders(newest.streamIds(), newest.senders());
    senders.putAll(SealRecords.indexSenders(change.streamIds(), change.senders()));
    senders.values().removeIf(sender -> sender == GroupConfiguration.NO_SENDER);
    GroupConfiguration.Change all = SealRecords.createChange(membership, senders);
    if (membership.version() > newest.membership().version()
        || !Arrays.equals(all.streamIds(), newest.streamIds())
        || !Arrays.equals(all.senders(), newest.senders())) {
      addConfiguration(
          new GroupConfiguration(
              sealed.tick() + windowTicks, membership, all.streamIds(), all.senders()));
    }
  }

  private void addConfiguration(GroupConfiguration configuration) {
    configurationsByFirstTick.put(configuration.firstTick(), configuration);
    newest = configuration;
  }
}

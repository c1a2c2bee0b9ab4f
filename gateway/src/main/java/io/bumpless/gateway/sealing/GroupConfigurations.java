package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GroupConfiguration;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.SealRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of each tick of one group. A change in the record of tick t takes effect at t +
 * {@link #getWindowTicks}, so that many ticks can be in flight with known quorums.
 */
final class GroupConfigurations {

  private final long windowTicks;
  private final GroupConfiguration initial;
  private final NavigableMap<Long, GroupConfiguration> configurationsByFirstTick = new TreeMap<>();
  private GroupConfiguration newest;

  GroupConfigurations(GatewayAssignment.GroupPlan plan) {
    // The rate is fixed for a cluster's life.
    windowTicks = plan.revisions().getFirst().timing().countSealingWindowTicks();
    Membership membership = new Membership(0, plan.initialGateways());
    initial =
        new GroupConfiguration(
            Long.MIN_VALUE, membership, selectFastQuorum(membership, List.of(), null));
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
    List<String> fastQuorum =
        selectFastQuorum(membership, newest.fastQuorum(), change.slowMember());
    if (membership.version() > newest.membership().version()
        || !fastQuorum.equals(newest.fastQuorum())) {
      addConfiguration(new GroupConfiguration(sealed.tick() + windowTicks, membership, fastQuorum));
    }
  }

  /** Returns a majority that keeps {@code previous} and avoids {@code slowMember}, if it can. */
  private static List<String> selectFastQuorum(
      Membership membership, List<String> previous, @Nullable String slowMember) {
    return membership.gateways().stream()
        .sorted(
            Comparator.<String, Boolean>comparing(gateway -> gateway.equals(slowMember))
                .thenComparing(gateway -> !previous.contains(gateway)))
        .limit(membership.gateways().size() / 2 + 1)
        .sorted()
        .toList();
  }

  private void addConfiguration(GroupConfiguration configuration) {
    configurationsByFirstTick.put(configuration.firstTick(), configuration);
    newest = configuration;
  }
}

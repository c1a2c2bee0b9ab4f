package io.bumpless.manager.assignment;

import io.bumpless.manager.assignment.EntryTable.Contribution;
import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.CommandGap;
import io.bumpless.protocol.GatewayAssignment.GroupLocation;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.assignment.AssignmentEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.RouteEntry;
import io.bumpless.protocol.assignment.EntryKey.Kind;
import io.bumpless.protocol.assignment.GatewayAssembler;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps the assignments of the gateways in an {@link EntryTable}. */
final class GatewayEntries {
  private final EntryTable table = new EntryTable();
  private final List<String> gateways;
  private final NavigableMap<Integer, List<CommandGap>> gapsByStream = new TreeMap<>();
  private final Set<Integer> stoppedStreamIds = new TreeSet<>();

  GatewayEntries(List<String> gateways) {
    this.gateways = gateways;
  }

  EntryTable getTable() {
    return table;
  }

  /** Returns true if a group reads {@code streamId} as a command or a delayed input. */
  boolean isSubscribed(int streamId) {
    return table.hasSubscribers(Kind.ROUTE.createKey(streamId));
  }

  /** Takes the previous and the newest plan of a group. Null stands for its absence. */
  void updatePlan(int groupId, @Nullable GroupPlan old, @Nullable GroupPlan group) {
    table.setContribution(
        Kind.GROUP.createKey(groupId),
        group == null
            ? Contribution.NONE
            : Contribution.createFor(
                group.gateways(), GatewayAssembler.createGroupEntries(group), List.of()));
    int sameCount = old == null || group == null ? 0 : countSameRevisions(old, group);
    for (int index = sameCount; old != null && index < old.revisions().size(); index++) {
      table.setContribution(
          GatewayAssembler.createRevisionEntry(old, index).getKey(), Contribution.NONE);
    }
    for (int index = sameCount; group != null && index < group.revisions().size(); index++) {
      AssignmentEntry entry = GatewayAssembler.createRevisionEntry(group, index);
      table.setContribution(
          entry.getKey(), Contribution.createFor(group.gateways(), List.of(entry), List.of()));
    }
    table.setContribution(
        Kind.LOCATION.createKey(groupId),
        group == null
            ? Contribution.NONE
            : Contribution.createFor(
                gateways,
                List.of(new AssignmentEntry.LocationEntry(locateGroup(group))),
                List.of()));
  }

  /** Subscribes the hosts of a group to the routes of {@code streamIds}. */
  void updateSubscriptions(int groupId, List<String> hosts, Set<Integer> streamIds) {
    table.setContribution(
        Kind.ROUTE.createKey(groupId),
        new Contribution(List.of(), hosts, streamIds.stream().map(Kind.ROUTE::createKey).toList()));
  }

  /** A fenced component has no publishers for the gateways. */
  void updateComponent(DeployedComponent component, StreamRoute route) {
    int streamId = component.streamId();
    boolean isFenced = component.trust().dispute() instanceof Dispute.Fenced;
    table.setContribution(
        Kind.COMPONENT.createKey(streamId),
        isSubscribed(streamId)
            ? Contribution.createUnsubscribed(
                List.of(new RouteEntry(streamId, isFenced ? route.withoutPublishers() : route)))
            : Contribution.NONE);
    List<CommandGap> gaps = component.trust().disputes().gaps();
    gapsByStream.compute(streamId, (_, _) -> gaps.isEmpty() ? null : gaps);
    if (component.trust().dispute() instanceof Dispute.Stopped) {
      stoppedStreamIds.add(streamId);
    } else {
      stoppedStreamIds.remove(streamId);
    }
  }

  void removeComponent(int streamId) {
    table.setContribution(Kind.COMPONENT.createKey(streamId), Contribution.NONE);
    gapsByStream.remove(streamId);
    stoppedStreamIds.remove(streamId);
  }

  void updatePrivateEntries(DesiredState desired) {
    List<CommandGap> gaps =
        gapsByStream.values().stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingInt(CommandGap::groupId))
            .toList();
    for (String gateway : gateways) {
      List<CommandGap> hostedGaps =
          gaps.stream()
              .filter(gap -> table.isSubscribed(gateway, Kind.GROUP.createKey(gap.groupId())))
              .toList();
      List<Integer> stoppedInputIds =
          stoppedStreamIds.stream()
              .filter(streamId -> table.isSubscribed(gateway, Kind.ROUTE.createKey(streamId)))
              .toList();
      table.setPrivateEntries(
          gateway,
          List.of(
              new AssignmentEntry.GatewaySettings(desired.lastEpoch(), hostedGaps, stoppedInputIds),
              new AssignmentEntry.EndedGroupsEntry(
                  desired.endedGroups().stream()
                      .filter(group -> group.gateways().contains(gateway))
                      .toList())));
    }
  }

  /** Returns the count of the first revisions whose entries and gateways stay. */
  private static int countSameRevisions(GroupPlan old, GroupPlan group) {
    return old.gateways().equals(group.gateways())
        ? EntryTable.countCommonPrefix(old.revisions(), group.revisions())
        : 0;
  }

  /** Lists the substations of the running revision and of the prepared ones. */
  private static GroupLocation locateGroup(GroupPlan group) {
    Set<String> substations = new LinkedHashSet<>();
    for (GroupRevision revision : group.revisions().reversed()) {
      revision.substations().forEach(substation -> substations.add(substation.name()));
      if (revision.epoch().activationTick() != Epoch.NOT_ACTIVATED) {
        break;
      }
    }
    return new GroupLocation(group.groupId(), group.gateways(), List.copyOf(substations));
  }
}

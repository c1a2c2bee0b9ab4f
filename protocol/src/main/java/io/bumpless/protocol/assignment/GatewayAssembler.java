package io.bumpless.protocol.assignment;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.GroupLocation;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.assignment.AssignmentEntry.CutEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.EndedGroupsEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.GatewaySettings;
import io.bumpless.protocol.assignment.AssignmentEntry.GroupEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.GroupRevisionEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.LocationEntry;
import io.bumpless.protocol.assignment.AssignmentEntry.RouteEntry;
import io.bumpless.protocol.assignment.EntryKey.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins the entries of a gateway. Successive revisions of a group with equal substations and links
 * share those lists.
 */
public final class GatewayAssembler extends Assembler<GatewayAssignment> {
  private final SortedValues<GroupPlan> groups = new SortedValues<>();
  private final SortedValues<GroupLocation> directory = new SortedValues<>();
  private final RouteTable routes = new RouteTable();
  private final Map<Integer, SortedValues<GroupRevisionEntry>> revisionEntriesByGroup =
      new HashMap<>();

  /** It lacks the groups whose revisions have changed. */
  private final Map<Integer, List<GroupRevision>> revisionsByGroup = new HashMap<>();

  private final Set<Integer> changedGroupIds = new HashSet<>();

  /** Returns entries that join to {@code assignment}, but for the order of its lists. */
  public static List<AssignmentEntry> splitAssignment(GatewayAssignment assignment) {
    List<AssignmentEntry> entries = new ArrayList<>();
    entries.add(
        new GatewaySettings(
            assignment.latestEpoch(), assignment.gaps(), assignment.stoppedStreamIds()));
    entries.add(new EndedGroupsEntry(assignment.endedGroups()));
    for (GroupPlan group : assignment.groups()) {
      entries.addAll(createGroupEntries(group));
      for (int index = 0; index < group.revisions().size(); index++) {
        entries.add(createRevisionEntry(group, index));
      }
    }
    assignment.directory().forEach(location -> entries.add(new LocationEntry(location)));
    entries.addAll(RouteTable.splitRoutes(assignment.routes()));
    return entries;
  }

  /** Returns the entries of {@code group}, but for those of its revisions. */
  public static List<AssignmentEntry> createGroupEntries(GroupPlan group) {
    return List.of(
        new GroupEntry(group.withRevisions(group.name(), 0, List.of())),
        new CutEntry(group.groupId(), group.cutTick(), null));
  }

  public static AssignmentEntry createRevisionEntry(GroupPlan group, int index) {
    GroupRevision revision = group.revisions().get(index);
    boolean isRepeated = index > 0 && revision.hasSameContent(group.revisions().get(index - 1));
    return new GroupRevisionEntry(group.groupId(), revision.epoch(), isRepeated ? null : revision);
  }

  @Override
  public GatewayAssignment buildAssignment() {
    for (int groupId : changedGroupIds) {
      groups.setValue(Kind.GROUP.createKey(groupId), joinGroup(groupId));
    }
    changedGroupIds.clear();
    GatewaySettings settings =
        requireNonNull(findEntry(GatewaySettings.class, Kind.GATEWAY_SETTINGS.createKey(0)));
    return new GatewayAssignment(
        settings.latestEpoch(),
        groups.getValues(),
        requireNonNull(findEntry(EndedGroupsEntry.class, Kind.ENDED_GROUPS.createKey(0))).groups(),
        directory.getValues(),
        routes.getAllRoutes(),
        settings.gaps(),
        settings.stoppedStreamIds());
  }

  @Override
  void indexEntry(AssignmentEntry entry, boolean isAdded) {
    EntryKey key = entry.getKey();
    switch (entry) {
      case GatewaySettings _, EndedGroupsEntry _ -> {}
      case LocationEntry(var location) -> directory.setValue(key, isAdded ? location : null);
      case RouteEntry route -> routes.indexEntry(route, isAdded);
      case GroupEntry _, CutEntry _ -> changedGroupIds.add(key.id());
      case GroupRevisionEntry revision -> {
        changedGroupIds.add(key.id());
        revisionsByGroup.remove(key.id());
        revisionEntriesByGroup
            .computeIfAbsent(key.id(), _ -> new SortedValues<>())
            .setValue(key, isAdded ? revision : null);
      }
      default -> throw new IllegalArgumentException("a gateway has no entry with key=" + key);
    }
  }

  private @Nullable GroupPlan joinGroup(int groupId) {
    GroupEntry group = findEntry(GroupEntry.class, Kind.GROUP.createKey(groupId));
    if (group == null) {
      revisionEntriesByGroup.remove(groupId);
      return null;
    }
    return group
        .plan()
        .withRevisions(
            group.plan().name(),
            requireNonNull(findEntry(CutEntry.class, Kind.CUT.createKey(groupId))).tick(),
            revisionsByGroup.computeIfAbsent(groupId, this::joinRevisions));
  }

  private List<GroupRevision> joinRevisions(int groupId) {
    List<GroupRevision> revisions = new ArrayList<>();
    for (GroupRevisionEntry entry :
        requireNonNull(revisionEntriesByGroup.get(groupId)).getValues()) {
      GroupRevision revision = entry.revision();
      revisions.add(revision != null ? revision : revisions.getLast().withEpoch(entry.epoch()));
    }
    return List.copyOf(revisions);
  }
}

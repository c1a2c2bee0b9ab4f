package io.bumpless.manager.state;

import io.bumpless.manager.state.LogEntry.MemberEdit.Step;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Applies a {@link LogEntry.ChangeMembers}. */
final class GroupMembers {
  private GroupMembers() {}

  /** Ignores each edit that was planned for other members than the group's. */
  static DesiredState applyEdits(
      long index,
      DesiredState desired,
      LogEntry.ChangeMembers entry,
      AdministrationLog administration) {
    SortedMap<Integer, GroupPlan> groups = new TreeMap<>(desired.deployment().groups());
    List<String> descriptions = new ArrayList<>();
    boolean hasChanged = false;
    for (LogEntry.MemberEdit edit : entry.edits()) {
      if (edit.step() == Step.MOVE_HISTORY) {
        desired = desired.withEndedGroupHosts(index, edit.groupId(), edit.target().gateways());
      }
      GroupPlan group = groups.get(edit.groupId());
      if (group != null && isApplicable(edit, group)) {
        Membership target = edit.target();
        Stream<String> keptHosts =
            edit.step() == Step.FINISH ? Stream.empty() : group.gateways().stream();
        List<String> hosts =
            Stream.concat(keptHosts, target.gateways().stream()).distinct().toList();
        groups.put(group.groupId(), group.withMembers(hosts, target));
        hasChanged = true;
        if (edit.step() == Step.START) {
          descriptions.add(group.name() + " to " + String.join(", ", target.gateways()));
        }
      }
    }
    if (!descriptions.isEmpty()) {
      administration.addAction(
          entry.origin(),
          "changed the gateways of group " + String.join("; of ", descriptions),
          "");
    }
    return hasChanged
        ? desired.withDeployment(index, desired.deployment().withGroups(groups))
        : desired;
  }

  private static boolean isApplicable(LogEntry.MemberEdit edit, GroupPlan group) {
    long version = group.targetMembership().version();
    return switch (edit.step()) {
      case START -> edit.target().version() == version + 1;
      case FINISH -> edit.target().version() == version && group.isChangingMembers();
      case MOVE_HISTORY -> false;
    };
  }
}

package io.bumpless.manager.membership;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.membership.GatewayAvailability.State;
import io.bumpless.manager.relocation.SlowNodeDetector.SlowNode;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry.MemberEdit;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.Membership;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans the next step in the members of each input group. It replaces lost and drained gateways,
 * removes a lost one that has no replacement, leaves slow ones, and evens out zones and load.
 *
 * <p>A change has two steps. The first names the new members, and makes them host the group beside
 * the old ones. The group then decides the change in its own seal log. The second step releases the
 * former members.
 */
final class MembershipPlanner {
  /** A gateway takes groups from a slow one up to this share of the mean count. */
  private static final int MAX_LOAD_PERCENT = 150;

  /** It may always have this many more than the mean, so that few groups can share the fastest. */
  private static final int MIN_EXTRA_GROUP_COUNT = 3;

  private final DesiredState desired;
  private final Observation observation;
  private final GatewayPool pool;

  MembershipPlanner(DesiredState desired, Observation observation, GatewayPool pool) {
    this.desired = desired;
    this.observation = observation;
    this.pool = pool;
  }

  List<MemberEdit> planEdits(SlowGateways slowGateways) {
    List<MemberEdit> edits = new ArrayList<>();
    for (GroupPlan group : listGroups()) {
      repairMembers(group).or(() -> finishChange(group)).ifPresent(edits::add);
    }
    if (edits.isEmpty()) {
      edits.addAll(leaveSlowGateways(slowGateways));
    }
    // Balancing copies a group's history, so it moves one member at a time in a quiet cluster.
    if (edits.isEmpty()
        && desired.transitions().isEmpty()
        && listGroups().stream().noneMatch(GroupPlan::isChangingMembers)) {
      listGroups().stream().flatMap(this::listBalancingEdits).findFirst().ifPresent(edits::add);
    }
    return edits;
  }

  private Optional<MemberEdit> repairMembers(GroupPlan group) {
    List<String> current = group.targetMembership().gateways();
    List<String> members = new ArrayList<>(current);
    members.removeIf(gateway -> pool.getState(gateway).isLost());
    if (!group.targetMembership().isMajority(members.size())) {
      return Optional.empty();
    }
    if (members.size() < GroupPlan.MEMBER_COUNT) {
      pool.findSpare(members, members)
          .filter(spare -> pool.mayJoin(spare, members))
          .or(() -> pool.findDrainedSpare(members))
          .ifPresent(members::add);
    } else {
      // A drained member stays until another can take its place, because it still masks a fault.
      for (String drained : current.stream().filter(pool::isDrained).toList()) {
        List<String> others = members.stream().filter(other -> !other.equals(drained)).toList();
        Optional<String> spare = pool.findSpare(others, members);
        if (spare.isPresent() && !group.isChangingMembers()) {
          members.set(members.indexOf(drained), spare.get());
          break;
        }
      }
    }
    // The group decides on new members only while all of them are up.
    boolean isPossible = members.stream().allMatch(gateway -> pool.getState(gateway).isUp());
    return isPossible && !members.equals(current)
        ? Optional.of(startChange(group, members))
        : Optional.empty();
  }

  /** Takes one group from each slow gateway, first one that has a second slow member. */
  private Collection<MemberEdit> leaveSlowGateways(SlowGateways slowGateways) {
    Map<Integer, MemberEdit> editsByGroup = new LinkedHashMap<>();
    for (SlowNode slow : slowGateways.listWorthLeaving(observation)) {
      List<GroupPlan> groups =
          listGroups().stream()
              .filter(group -> group.gateways().contains(slow.name()))
              .filter(group -> !group.isChangingMembers())
              .filter(group -> !editsByGroup.containsKey(group.groupId()))
              .sorted(
                  Comparator.comparingLong(
                      group -> -group.gateways().stream().filter(slowGateways::isSlow).count()))
              .toList();
      for (GroupPlan group : groups) {
        Optional<List<String>> members =
            replaceMember(group, slow.name(), spare -> canRelieve(spare, slow, slowGateways));
        if (members.isPresent()) {
          editsByGroup.put(group.groupId(), startChange(group, members.get()));
          break;
        }
      }
    }
    return editsByGroup.values();
  }

  private boolean canRelieve(String spare, SlowNode slow, SlowGateways slowGateways) {
    int memberCount = pool.countMembers();
    int maxGroupCount =
        Math.max(
            Math.ceilDiv(memberCount * MAX_LOAD_PERCENT, 100 * pool.getGatewayCount()),
            memberCount / pool.getGatewayCount() + MIN_EXTRA_GROUP_COUNT);
    return slowGateways.isWorthJoining(spare, slow) && pool.getGroupCount(spare) < maxGroupCount;
  }

  /**
   * Returns the members with the least loaded of the spares that {@code isSuitable} accepts in
   * place of {@code leaving}. They keep as many zones.
   */
  private Optional<List<String>> replaceMember(
      GroupPlan group, String leaving, Predicate<String> isSuitable) {
    List<String> current = group.targetMembership().gateways();
    if (observation.getVoters(group).size() < current.size() || !keepsClients(group, leaving)) {
      return Optional.empty();
    }
    return pool.listSpares(current)
        .filter(isSuitable)
        .sorted(Comparator.comparing(pool::getGroupCount))
        .map(
            spare ->
                current.stream().map(member -> member.equals(leaving) ? spare : member).toList())
        .filter(members -> pool.countZones(members) >= pool.countZones(current))
        .findFirst();
  }

  /**
   * A client may lack the address of a spare, so the clients must be attached to all members that
   * stay. They know the first members, even while none of them runs.
   */
  private boolean keepsClients(GroupPlan group, String leaving) {
    Map<String, Integer> bindingCounts = new HashMap<>();
    observation
        .getMembers(group)
        .forEach((member, status) -> bindingCounts.put(member, status.cycles().bindingCount()));
    int requiredCount = bindingCounts.values().stream().reduce(1, Math::max);
    return group.targetMembership().gateways().stream()
        .filter(member -> !member.equals(leaving) && !group.initialGateways().contains(member))
        .allMatch(member -> bindingCounts.getOrDefault(member, 0) >= requiredCount);
  }

  /** Former members that are up stay until the new ones have copied the history. */
  private Optional<MemberEdit> finishChange(GroupPlan group) {
    if (!group.isChangingMembers()) {
      return Optional.empty();
    }
    Membership target = group.targetMembership();
    Map<String, GatewayReport.GroupStatus> reports = observation.getMembers(group);
    boolean isHistoryAwaited =
        group.gateways().stream()
            .anyMatch(host -> !target.gateways().contains(host) && !pool.getState(host).isLost());
    for (String member : target.gateways()) {
      GatewayReport.GroupStatus report = reports.get(member);
      if (report == null
          || !report.isVoter()
          || report.membershipVersion() != target.version()
          || (isHistoryAwaited && hasMissingHistory(member))) {
        return Optional.empty();
      }
    }
    return Optional.of(new MemberEdit(group.groupId(), target, MemberEdit.Step.FINISH));
  }

  /**
   * Lists the replacements of one member that add a zone, or that even out the counts of groups.
   */
  private Stream<MemberEdit> listBalancingEdits(GroupPlan group) {
    List<String> current = group.targetMembership().gateways();
    if (!current.stream().allMatch(gateway -> pool.getState(gateway) == State.STABLE)) {
      return Stream.empty();
    }
    return current.stream()
        .sorted(Comparator.comparing(pool::getGroupCount).reversed())
        .flatMap(leaving -> findBalancedMembers(group, leaving).stream())
        .map(members -> startChange(group, members));
  }

  private Optional<List<String>> findBalancedMembers(GroupPlan group, String leaving) {
    List<String> current = group.targetMembership().gateways();
    List<String> members = new ArrayList<>(current);
    members.remove(leaving);
    String spare = pool.findSpare(members, current).orElse(null);
    if (spare == null || pool.getState(spare) != State.STABLE) {
      return Optional.empty();
    }
    members.add(spare);
    long addedZoneCount = pool.countZones(members) - pool.countZones(current);
    boolean isMoreEven =
        pool.getGroupCount(leaving) > pool.getGroupCount(spare) + 1 && keepsClients(group, leaving);
    return addedZoneCount > 0 || (addedZoneCount == 0 && isMoreEven)
        ? Optional.of(members)
        : Optional.empty();
  }

  private MemberEdit startChange(GroupPlan group, List<String> members) {
    pool.moveGroup(group.targetMembership().gateways(), members);
    Membership target =
        new Membership(group.targetMembership().version() + 1, List.copyOf(members));
    return new MemberEdit(group.groupId(), target, MemberEdit.Step.START);
  }

  private boolean hasMissingHistory(String gateway) {
    return requireNonNull(observation.gateways().get(gateway)).missingHistoryTickCount() > 0;
  }

  private Collection<GroupPlan> listGroups() {
    return desired.deployment().groups().values();
  }
}
